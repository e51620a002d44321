"""What this worker is running at the moment, in addition to the current task, which the extension tracks."""

from __future__ import annotations

from contextvars import ContextVar
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from treadle._native import Task


class Actor(NamedTuple):
    """The actor that this worker hosts."""

    constructor: Task
    id: str
    name: str | None
    interface: bytes
    resources: dict[str, float]
    restarted: bool
    class_name: str  # The name begins with the class's module.
    is_async: bool
    detached: tuple[str, str, bool] | None  # See `ActorDetails`.


class ActorExit(BaseException):
    """Ends the actor for good. It is not an `Exception`, so that a method's own handlers do not catch it."""


actor: Actor | None = None
# Whether the actor has asked to end, after which none of its calls may start.
actor_is_exiting = False
# The file of the cluster's key, if this process was given one.
key_file: str | None = None
gpu_ids: list[int | str] = []
task_of_coroutine: ContextVar[Task | None] = ContextVar("treadle_task", default=None)


def coroutine_task() -> Task | None:
    return task_of_coroutine.get()
