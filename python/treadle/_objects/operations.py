"""`put`, `get`, `wait` and `cancel`."""

from __future__ import annotations

from typing import Any, Literal, TypeVar, overload

from treadle import _native, _options
from treadle._native import ObjectRef
from treadle._objects.generator import ObjectRefGenerator

T = TypeVar("T")
Waitable = TypeVar("Waitable", bound=ObjectRef[Any] | ObjectRefGenerator[Any])


def put(value: T, *, copies: Literal[1, 2] = 2) -> ObjectRef[T]:
    """Saves a copy of `value`, which is kept for as long as any ref to it lives.

    With `copies=1` the object has no second copy, and so may not survive the loss of a node.
    """
    if copies != 2:
        _options.checked("task", {"copies": copies})
    return _native.put(value, copies != 1)


@overload
def get(object_refs: ObjectRef[T], *, timeout: float | None = None) -> T: ...
@overload
def get(object_refs: list[ObjectRef[T]], *, timeout: float | None = None) -> list[T]: ...
@overload
def get(object_refs: ObjectRefGenerator[T], *, timeout: float | None = None) -> ObjectRefGenerator[T]: ...
def get(object_refs: Any, *, timeout: float | None = None) -> Any:
    """Returns the value of a ref, or the values of a list of refs. NumPy and Arrow data is read in place, read-only.

    Raises as soon as any of the refs fails, with the task's own exception or one from `treadle.exceptions`. After an
    `ObjectLostError` whose `is_final` is false, the work goes on, and a later `get` of the same ref can succeed. As in
    Ray, an `ObjectRefGenerator` is returned as it is.
    """
    try:
        return _native.get(object_refs, timeout)
    except ValueError:  # Testing for a generator beforehand would slow every other call.
        if isinstance(object_refs, ObjectRefGenerator):
            return object_refs
        raise


def wait(
    ray_waitables: list[Waitable], *, num_returns: int = 1, timeout: float | None = None, fetch_local: bool = True
) -> tuple[list[Waitable], list[Waitable]]:
    """Splits a list into `num_returns` refs that are ready, or fewer at the timeout, and the rest. Order is kept.

    A task that has raised an exception counts as ready, but a lost object does not. If too few refs are ready without
    the lost ones, this raises `ObjectLostError`. No value is fetched, whatever `fetch_local` says. To loop over many
    refs, `as_completed` is cheaper.
    """
    return _native.wait(ray_waitables, num_returns, timeout)


def cancel(
    ray_waitable: ObjectRef[Any] | ObjectRefGenerator[Any], *, force: bool = False, recursive: bool = True
) -> None:
    """Stops a task and, if `recursive`, the tasks that it submitted.

    A task that has not started never runs. A running function gets `KeyboardInterrupt`, or with `force` has its process
    killed. An async method is cancelled as by asyncio. Any other method can ask `get_runtime_context().is_canceled()`.
    """
    ref = ray_waitable.completed() if isinstance(ray_waitable, ObjectRefGenerator) else ray_waitable
    if not isinstance(ref, ObjectRef):
        raise TypeError(f"cancel() takes an ObjectRef, not {type(ref).__name__}. To end an actor, use kill().")
    _native.cancel(ref, force, recursive)
