"""What this process is running, beyond what the extension keeps track of."""

from __future__ import annotations

from contextvars import ContextVar
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from treadle._native import Task


class Actor(NamedTuple):
    """Holds no ref to the actor, which would keep it alive."""

    id: str
    name: str | None
    interface: bytes
    resources: dict[str, float]
    restarted: bool


class ActorExit(BaseException):
    """Ends the actor for good. Not an `Exception`, so that a method's own handlers let it through."""


actor: Actor | None = None
gpu_ids: list[int | str] = []
coroutine_task: ContextVar[Task | None] = ContextVar("treadle_task", default=None)


def ambient_task() -> Task | None:
    return coroutine_task.get()
