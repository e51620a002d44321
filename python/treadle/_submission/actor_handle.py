"""`ActorHandle` and `ActorMethod`, through which a program calls an actor."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, Generic, Literal, TypeVar, Unpack

from treadle import _live_handles, _options
from treadle._native import ObjectRef, mark_actor
from treadle._options import MethodOptions, Options
from treadle._submission import templates
from treadle._submission.actor_interface import Interface
from treadle._submission.submitter import Submitter

T_co = TypeVar("T_co", covariant=True)


class ActorMethod(Submitter[Callable[..., Any], Any]):
    """One method of one actor. It keeps the actor alive if the handle that it came from does."""

    def __init__(self, actor: ObjectRef[Any], interface: bytes, name: str, options: Options) -> None:
        self._actor = actor
        self._interface = interface
        self._name = name
        self._options = options

    def options(
        self, *, num_returns: int | Literal["streaming", "dynamic"] | None = None, **options: Unpack[MethodOptions]
    ) -> ActorMethod:
        """Returns the same method, with these options in place of its own."""
        given = _options.checked("method", options if num_returns is None else {"num_returns": num_returns, **options})
        if num_returns is not None:
            templates.check_returns(self._name, given, Interface.decode(self._interface).methods[self._name].yields)
        return ActorMethod(self._actor, self._interface, self._name, _options.merged(self._options, given))

    def __getstate__(self) -> dict[str, Any]:
        mark_actor(self._actor)
        return super().__getstate__()

    def _prepare(self) -> Callable[..., Any]:
        return Interface.decode(self._interface).submitter(self._actor, self._name, self._options)


class ActorHandle(Generic[T_co]):
    """Calls an actor, as in `handle.method.remote(...)`.

    A handle can be passed to any task or actor. The actor ends when its last handle is gone and its calls have
    finished. A handle from `get_actor` or `current_actor` does not count for that, and nor do its copies.
    """

    def __init__(self, actor: ObjectRef[Any], interface: bytes) -> None:
        # These attributes have a prefix so that they do not hide any of the actor's methods.
        self._treadle_ref = actor
        self._treadle_interface = interface
        _live_handles.add(self)

    def __getattr__(self, name: str) -> ActorMethod:
        interface = Interface.decode(self._treadle_interface)
        if name not in interface.methods:
            raise AttributeError(f"The actor class {interface.class_name} has no method '{name}'.")
        # The method holds the actor's ref and not this handle. With no cycle, the actor ends when the handle goes.
        method = vars(self)[name] = ActorMethod(self._treadle_ref, self._treadle_interface, name, {})
        return method

    def __dir__(self) -> list[str]:
        return list(Interface.decode(self._treadle_interface).methods)

    @property
    def _actor_id(self) -> bytes:
        """The actor's id. It is private in Ray too, but `handle._actor_id.hex()` is the only way to get it there."""
        return self._treadle_ref.task_id()

    def __reduce__(self) -> tuple[Any, ...]:
        mark_actor(self._treadle_ref)
        return ActorHandle, (self._treadle_ref, self._treadle_interface)

    def _treadle_describe(self) -> object:
        """What stands for this in a named run. The interface has a random id, and the ref's key covers the class."""
        return self._treadle_ref

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ActorHandle) and self._actor_id == other._actor_id

    def __hash__(self) -> int:
        return hash(self._actor_id)

    def __repr__(self) -> str:
        return f"Actor({Interface.decode(self._treadle_interface).class_name}, {self._actor_id.hex()})"
