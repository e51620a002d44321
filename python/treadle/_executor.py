"""`Executor`, which offers the cluster through the interface of `concurrent.futures`."""

from __future__ import annotations

import concurrent.futures
import contextlib
import threading
from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar, Unpack

from treadle import _native, _options
from treadle._native import ObjectRef
from treadle._objects import futures
from treadle._options import TaskOptions
from treadle._remote import remote
from treadle._serialization.pickling import Copied
from treadle._session.cluster_info import cluster_resources
from treadle.exceptions import RayError

P = ParamSpec("P")
T = TypeVar("T")


def _by_value(argument: object) -> object:
    return argument if isinstance(argument, ObjectRef) else Copied(argument)


@remote
def _call(function: Callable[..., object], /, *args: object, **kwargs: object) -> object:
    return Copied(function(*args, **kwargs))


class _Future(futures.Future[T]):
    """A future that cancels its task when it is cancelled."""

    def follow(self, ref: ObjectRef[Any]) -> None:
        super().follow(ref)
        if self.cancelled():
            _cancel_task(ref)

    def cancel(self) -> bool:
        ref = self._ref
        if not super().cancel():
            return False
        if ref is not None:
            _cancel_task(ref)
        return True


def _cancel_task(ref: ObjectRef[Any]) -> None:
    with contextlib.suppress(RayError):  # The job has ended, and the task with it.
        _native.cancel(ref, False, True)


class Executor(concurrent.futures.Executor):
    """Runs each submitted call as a task. The options are those of `remote`.

    Arguments and results are copies, as with a process pool. A ref that is given as an argument is replaced by its
    value, which is read in place, so use `put` for data that many calls share. Cancelling a future interrupts its task,
    even if the task has started.
    """

    def __init__(self, **options: Unpack[TaskOptions]) -> None:
        if "num_returns" in options or "max_calls" in options:
            raise ValueError("An Executor takes neither 'num_returns' nor 'max_calls'.")
        self._options = _options.merged({}, _options.checked("task", options))
        # Each unfinished future, with the thread that is still submitting it, if one is. There is no lock, because a
        # finalizer or a signal handler may call the executor in the middle of `submit`.
        self._unfinished: dict[concurrent.futures.Future[Any], int | None] = {}
        self._is_open = True

    @property
    def _max_workers(self) -> int:
        """How many calls can run at once. The standard pools have this too, and Dask reads it."""
        return max(1, int(cluster_resources().get("CPU", 0) / (self._options.get("num_cpus") or 1)))

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> concurrent.futures.Future[T]:
        """Starts `fn(*args, **kwargs)` somewhere on the cluster."""
        options: dict[str, Any] = {"name": getattr(fn, "__name__", type(fn).__name__)} | self._options
        task: Any = _call.options(**options)
        future: _Future[T] = _Future()
        try:
            # The future is listed before the check, so `shutdown` either sees it or has this call refused.
            self._unfinished[future] = threading.get_ident()
            if not self._is_open:
                raise RuntimeError("cannot schedule new futures after shutdown")
            named = {name: _by_value(argument) for name, argument in kwargs.items()}
            future.follow(task.remote(Copied(fn), *map(_by_value, args), **named))
            self._unfinished[future] = None
        except BaseException:
            future.cancel()
            raise
        finally:
            future.add_done_callback(self._unfinished.pop)
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """Refuses further calls. The job itself goes on."""
        self._is_open = False
        unfinished = self._unfinished.copy()
        for future in unfinished if cancel_futures else ():
            future.cancel()
        for future, submitter in unfinished.items() if wait else ():
            # A `submit` that this call has interrupted cannot go on until this call returns.
            if submitter != threading.get_ident():
                with contextlib.suppress(concurrent.futures.CancelledError):
                    future.exception()
