"""The `@remote` decorator. Most of this file is overloads, which tell a type checker what the decorator returns."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from typing import Any, Literal, Never, ParamSpec, Protocol, TypeVar, Unpack, overload

from treadle import _options
from treadle._native import ObjectRef
from treadle._objects.generator import ObjectRefGenerator
from treadle._options import ActorOptions, Options, TaskOptions
from treadle._resuming import marks
from treadle._submission.actor_handle import ActorHandle
from treadle._submission.actor_interface import methods_of
from treadle._submission.templates import Definition
from treadle.actor import ActorClass
from treadle.remote_function import RemoteFunction

P = ParamSpec("P")
T = TypeVar("T")
Out_co = TypeVar("Out_co", covariant=True)


class _Decorator(Protocol):
    @overload
    def __call__(self, target: type[T], /) -> ActorClass[Callable[..., T], ActorHandle[T]]: ...  # type: ignore[overload-overlap]
    @overload
    def __call__(self, target: Callable[P, Never], /) -> RemoteFunction[Callable[P, Any], ObjectRef[Any]]: ...  # type: ignore[overload-overlap]
    @overload
    def __call__(  # type: ignore[overload-overlap]
        self, target: Callable[P, Iterator[T]], /
    ) -> RemoteFunction[Callable[P, Any], ObjectRefGenerator[T]]: ...
    @overload
    def __call__(self, target: Callable[P, T], /) -> RemoteFunction[Callable[P, T], ObjectRef[T]]: ...


class _FunctionDecorator(Protocol[Out_co]):
    def __call__(self, target: Callable[P, T], /) -> RemoteFunction[Callable[P, T], Out_co]: ...


@overload
def remote(target: type[T], /) -> ActorClass[Callable[..., T], ActorHandle[T]]: ...  # type: ignore[overload-overlap]
@overload  # A function whose result has no known type matches `Never`, and would otherwise match the generator below.
def remote(target: Callable[P, Never], /) -> RemoteFunction[Callable[P, Any], ObjectRef[Any]]: ...  # type: ignore[overload-overlap]
@overload
def remote(target: Callable[P, Iterator[T]], /) -> RemoteFunction[Callable[P, Any], ObjectRefGenerator[T]]: ...  # type: ignore[overload-overlap]
@overload
def remote(target: Callable[P, T], /) -> RemoteFunction[Callable[P, T], ObjectRef[T]]: ...
@overload
def remote(*, num_returns: Literal[1, "streaming"] = ..., **options: Unpack[TaskOptions]) -> _Decorator: ...
@overload
def remote(*, num_returns: int | Literal["dynamic"], **options: Unpack[TaskOptions]) -> _FunctionDecorator[Any]: ...
@overload
def remote(**options: Unpack[ActorOptions]) -> _Decorator: ...
def remote(*targets: Any, **options: Any) -> Any:
    """Makes a function into a task, or a class into an actor: `@remote`, or `@remote(num_cpus=2)`.

    Options for both: `num_cpus`, `num_gpus`, `resources`, `scheduling_strategy`, `name`, and `copies` (1 gives up a
    result's second copy). For tasks: `num_returns`, `max_retries`, `retry_exceptions`, `max_calls`, and `timeout`
    (seconds of running time). For actors: `max_restarts`, `max_task_retries`, `max_concurrency`, `namespace`,
    `get_if_exists`, and `allow_out_of_order_execution`.

    An actor with `max_restarts` is restarted if its process dies, and also if its node is paused or cut off for 15 s.
    A restart runs the constructor again, so the state is reset. If the node was the cause, the driver warns of it.
    An actor with no restart left, or that is tied to its node, keeps its state and waits for the node instead.
    """
    if not targets:
        return lambda target: _make_remote(target, options)
    if len(targets) > 1 or options:
        raise TypeError("Write @remote, or @remote(option=value, ...), or remote(option=value, ...)(target).")
    return _make_remote(targets[0], {})


def _make_remote(target: object, options: Options) -> object:
    if isinstance(target, type):
        options = _options.merged({}, _options.checked("actor", options))
        return ActorClass(Definition(target), methods_of(target), options)
    if not callable(target) or isinstance(target, RemoteFunction | ActorClass):
        raise TypeError(f"@remote must be applied to a function or a class, not to {target!r}.")
    marks.note_definition(target)
    return RemoteFunction(Definition(target), _options.merged({}, _options.checked("task", options)))
