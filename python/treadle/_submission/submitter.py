"""The base class that gives remote functions, actor classes and actor methods their `.remote(...)`."""

from __future__ import annotations

import functools
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Concatenate, Generic, NoReturn, ParamSpec, TypeVar, cast, overload

from treadle._native import ObjectRef

Target_co = TypeVar("Target_co", covariant=True)
Out_co = TypeVar("Out_co", covariant=True)
Out = TypeVar("Out")
P = ParamSpec("P")
A = TypeVar("A")
B = TypeVar("B")
C = TypeVar("C")
D = TypeVar("D")
E = TypeVar("E")


class _PreparedRemote(functools.partial[Any]):
    """Takes the place of a submitter's `remote` method. It can be pickled, as the method can."""

    _origin: object

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self._origin, "remote")


class Submitter(Generic[Target_co, Out_co]):
    """Something whose `.remote(...)` submits a call of `Target_co`, and returns an `Out_co`.

    Python's types cannot say "these parameters, each of which may also be a ref". So there is one overload for each
    number of positional arguments.
    """

    _name: str

    @overload
    def remote(self: Submitter[Callable[P, Any], Out], /, *args: P.args, **kwargs: P.kwargs) -> Out: ...
    @overload
    def remote(self: Submitter[Callable[[A], Any], Out], a: A | ObjectRef[A], /) -> Out: ...
    @overload
    def remote(self: Submitter[Callable[[A, B], Any], Out], a: A | ObjectRef[A], b: B | ObjectRef[B], /) -> Out: ...
    @overload
    def remote(
        self: Submitter[Callable[[A, B, C], Any], Out], a: A | ObjectRef[A], b: B | ObjectRef[B], c: C | ObjectRef[C], /
    ) -> Out: ...
    @overload
    def remote(
        self: Submitter[Callable[[A, B, C, D], Any], Out],
        a: A | ObjectRef[A],
        b: B | ObjectRef[B],
        c: C | ObjectRef[C],
        d: D | ObjectRef[D],
        /,
    ) -> Out: ...
    @overload
    def remote(
        self: Submitter[Callable[[A, B, C, D, E], Any], Out],
        a: A | ObjectRef[A],
        b: B | ObjectRef[B],
        c: C | ObjectRef[C],
        d: D | ObjectRef[D],
        e: E | ObjectRef[E],
        /,
    ) -> Out: ...
    @overload
    def remote(
        self: Submitter[Callable[Concatenate[Any, Any, Any, Any, Any, Any, ...], Any], Out],
        a: Any,
        b: Any,
        c: Any,
        d: Any,
        e: Any,
        f: Any,
        /,
        *args: Any,
        **kwargs: Any,
    ) -> Out: ...
    def remote(self, /, *args: Any, **kwargs: Any) -> Any:
        """Submits a call, and returns at once. A ref given as a whole argument is replaced by its value."""
        # The first call stores the native template as an instance attribute that hides this method, so later calls run
        # no Python code here.
        return self._cached_remote()(*args, **kwargs)

    def _cached_remote(self) -> Any:
        return vars(self).get("remote") or vars(self).setdefault("remote", self._prepared_remote())

    def _prepared_remote(self) -> _PreparedRemote:
        remote = _PreparedRemote(self._prepare())
        # The origin is a copy, because a cycle through this object would keep an actor alive after its last handle.
        remote._origin = object.__new__(type(self))
        vars(remote._origin).update(vars(self))
        return remote

    def _remote(
        self, args: Iterable[Any] | None = None, kwargs: Mapping[str, Any] | None = None, **options: Any
    ) -> Any:
        """Submits a call with options. This is Ray's older form of `.options(...).remote(...)`."""
        return cast(Any, self).options(**options).remote(*(args or ()), **(kwargs or {}))

    def _prepare(self) -> Callable[..., Any]:
        raise NotImplementedError

    def _end_session(self) -> None:
        vars(self).pop("remote", None)

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "remote"}

    def __call__(self, *_args: object, **_kwargs: object) -> NoReturn:
        raise TypeError(f"{self._name} is remote, and cannot be called directly. Use {self._name}.remote(...).")
