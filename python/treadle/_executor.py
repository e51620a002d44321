"""`Executor`, which offers the cluster through the interface of `concurrent.futures`."""

from __future__ import annotations

import atexit
import concurrent.futures
import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, ParamSpec, TypeVar, Unpack

from treadle import _native, _options
from treadle._native import ObjectRef
from treadle._objects import callbacks, futures
from treadle._objects.resumable import is_transient
from treadle._options import TaskOptions
from treadle._remote import remote
from treadle._runtime_env.drift import Drift
from treadle._serialization.pickling import Copied
from treadle._session.cluster_info import cluster_resources
from treadle._session.job_ending import uncaught_exception
from treadle.exceptions import ObjectLostError, RayError, RayTaskError, TaskCancelledError

P = ParamSpec("P")
T = TypeVar("T")

# How often a wait looks whether a future's callbacks have returned. `Executor` says why there is no lock.
_POLL_SECONDS = 0.002
# The futures of all executors whose callbacks have yet to return, each with its executor.
_unfinished: dict[_Future[Any], Executor] = {}
_is_exiting = False


# A function and its arguments, each of which is under its position or its name. Those that are refs are left as `None`.
_Call = tuple[Callable[..., object], dict[int | str, object]]


@dataclass(frozen=True)
class _Exited:
    """Stands for a call's `SystemExit`, which would end the worker, and so count as a crash and be retried."""

    code: object


@remote
def _call(drift: Drift | None, call: _Call, places: list[int | str], /, *values_of_refs: object) -> object:
    function, arguments = call
    arguments.update(zip(places, values_of_refs, strict=True))
    args = [value for place, value in arguments.items() if isinstance(place, int)]
    kwargs = {place: value for place, value in arguments.items() if isinstance(place, str)}
    with contextlib.nullcontext() if drift is None else drift.applied():
        try:
            return Copied(function(*args, **kwargs))
        except SystemExit as request:
            return _Exited(request.code)


class _Future(futures.Future[T]):
    """A future that cancels its task when it is cancelled."""

    def __init__(self) -> None:
        super().__init__()
        # The threads that are submitting or ending this future. None of them can wait for it meanwhile.
        self._busy_threads: list[int] = []
        self._is_unwanted = False

    def follow(self, ref: ObjectRef[Any]) -> None:
        super().follow(ref)
        if self.cancelled():
            _cancel_task(ref)

    def cancel(self) -> bool:
        with self.in_hand():
            ref = self._ref
            if not super().cancel():
                return False
            if ref is not None:
                _cancel_task(ref)
            return True

    def cancel_if_unstarted(self) -> None:
        """The future stays pending until it is known whether the call had started, and if so until that has ended."""
        self._is_unwanted = True
        # Ctrl-C interrupts the workers of a process pool too.
        if (ref := self._ref) is None or isinstance(sys.exception(), KeyboardInterrupt):
            self.cancel()
        else:
            with contextlib.suppress(RayError):  # The job has ended, and the task with it.
                _native.cancel_if_unstarted(ref)

    def cancelled(self) -> bool:
        """After `cancel_if_unstarted`, this waits to hear whether the call had started, since "no" must be final."""
        try:
            while self._is_unwanted and not self.done() and (ref := self._ref) and not _native.runs_on(ref):
                if _native.is_ready(ref):
                    if _native.failure_of(ref) and _native.is_in_memory(ref):
                        _native.get(ref, None)
                    break
                time.sleep(_POLL_SECONDS)
        except RayError as error:
            # The future is left to its own thread, since the caller may hold a lock that its callbacks take.
            if self._means_unstarted(error):
                return True
        return super().cancelled()

    def _means_unstarted(self, error: BaseException | None) -> bool:
        return self._is_unwanted and isinstance(error, TaskCancelledError) and not isinstance(error, RayTaskError)

    def settle(self, value: Any, error: BaseException | None) -> None:
        with self.in_hand():
            if isinstance(error, ObjectLostError) and is_transient(error) and (ref := self._ref) is not None:
                error.object_refs = [ref]
                error.add_note("The future keeps this error, but its call goes on. Its ref is in `object_refs`.")
            if self._means_unstarted(error):
                self.cancel()
            if type(value) is _Exited:
                value, error = None, SystemExit(value.code)
            super().settle(value, error)

    @contextlib.contextmanager
    def in_hand(self) -> Iterator[None]:
        self._busy_threads.append(threading.get_ident())
        try:
            yield
        finally:
            self._busy_threads.remove(threading.get_ident())
            if self.done() and not self._busy_threads:
                _unfinished.pop(self, None)

    def is_in_this_threads_hand(self) -> bool:
        return threading.get_ident() in self._busy_threads


def _wait_for(unfinished: list[_Future[Any]]) -> None:
    """Waits for the futures and their callbacks. A callback waits for no others, since they may be waiting for it."""
    others = [future for future in unfinished if not future.is_in_this_threads_hand()]
    for future in others:
        with contextlib.suppress(concurrent.futures.CancelledError):
            future.exception()
    if len(others) == len(unfinished) and not callbacks.is_callback_thread():
        for future in others:
            while future in _unfinished:
                time.sleep(_POLL_SECONDS)


def _is_driver() -> bool:
    return _native.is_connected() and not _native.identity()["is_worker"]


def _finish_before_exit() -> None:
    """A job's end would drop its calls. Those of a worker go on, because it stays for as long as they need it.

    A program that has failed does not wait, since it may have failed because a call can never run.
    """
    has_failed = uncaught_exception() is not None or isinstance(getattr(sys, "last_value", None), KeyboardInterrupt)
    if _is_driver() and not has_failed:
        try:
            for future in (unfinished := [*_unfinished.copy()]):
                future.settle_on_this_thread()
            _wait_for(unfinished)
        except KeyboardInterrupt:
            _unfinished.clear()
            raise


@atexit.register
def _close_all() -> None:
    """Finishes the calls that threads have submitted since the main one ended. This runs before the job is ended."""
    global _is_exiting
    _is_exiting = _is_driver()
    _finish_before_exit()


# As with the standard executors, the calls end before any `atexit` function removes what they use.
with contextlib.suppress(RuntimeError):  # The interpreter is already ending.
    threading._register_atexit(_finish_before_exit)  # type: ignore[attr-defined]
os.register_at_fork(after_in_child=_unfinished.clear)


def _cancel_task(ref: ObjectRef[Any]) -> None:
    with contextlib.suppress(RayError):  # The job has ended, and the task with it.
        _native.cancel(ref, False, True)


@dataclass(frozen=True, slots=True)
class _SparedFuture:
    """A future for the standard `map`, which counts on `cancel` to spare a call that has started."""

    future: _Future[Any]

    def cancel(self) -> None:
        self.future.cancel_if_unstarted()

    def __getattr__(self, name: str) -> Any:
        return getattr(self.future, name)


@dataclass(frozen=True)
class _Sparing(concurrent.futures.Executor):
    executor: Any

    def submit(self, fn: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        return _SparedFuture(self.executor.submit(fn, *args, **kwargs))


class Executor(concurrent.futures.Executor):
    """Runs each submitted call as a task. The options are those of `remote`.

    Arguments and results are copies, as with a process pool. A ref that is given as an argument is replaced by its
    value, which is read in place, so use `put` for data that many calls share. Cancelling a future interrupts its task,
    even if the task has started. The program does not exit until its calls have ended, unless it ends its job first
    or dies of an uncaught exception. The calls follow what changes the program had made to its folder and its variables
    by the time of the first.

    A future ends with an `ObjectLostError` even if that is not final. Its call then goes on, and the error's
    `object_refs` has the ref with which to ask again.
    """

    def __init__(self, **options: Unpack[TaskOptions]) -> None:
        if "num_returns" in options or "max_calls" in options:
            raise ValueError("An Executor takes neither 'num_returns' nor 'max_calls'.")
        self._options = _options.merged({}, _options.checked("task", options))
        # There is no lock, because a finalizer or a signal handler may call the executor in the middle of `submit`.
        self._is_open = True
        self._has_started = False
        self._drift: Drift | None = None

    def _start(self) -> None:
        if _native.is_connected():  # Otherwise the first call starts a job, which has nothing to catch up with.
            own_variables = (self._options.get("runtime_env") or {}).get("env_vars") or ()
            self._drift = Drift.of_this_process(ignored=own_variables)
        self._has_started = True

    @property
    def _max_workers(self) -> int:
        """How many calls can run at once. The standard pools have this too, and Dask reads it."""
        return max(1, int(cluster_resources().get("CPU", 0) / (self._options.get("num_cpus") or 1)))

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> concurrent.futures.Future[T]:
        """Starts `fn(*args, **kwargs)` somewhere on the cluster."""
        if not self._has_started:
            self._start()
        options: dict[str, Any] = {"name": getattr(fn, "__name__", type(fn).__name__)} | self._options
        task: Any = _call.options(**options)
        future: _Future[T] = _Future()
        with future.in_hand():
            try:
                # The future is listed before the check, so `shutdown` either sees it or has this call refused.
                _unfinished[future] = self
                if not self._is_open or _is_exiting:
                    raise RuntimeError("cannot schedule new futures after shutdown")
                arguments: dict[Any, object] = dict(enumerate(args)) | kwargs
                refs = {place: value for place, value in arguments.items() if isinstance(value, ObjectRef)}
                # The function and its arguments are one pickle, so that what they share stays shared.
                call = Copied((fn, arguments | dict.fromkeys(refs)))
                future.follow(task.remote(self._drift, call, list(refs), *refs.values()))
            except BaseException:
                future.cancel()
                raise
        return future

    def map(
        self, fn: Callable[..., T], *iterables: Iterable[Any], timeout: float | None = None, **options: Any
    ) -> Iterator[T]:
        """If the iterator raises or is dropped, the calls that have started finish, and the others are cancelled."""
        return _Sparing(self).map(fn, *iterables, timeout=timeout, **options)

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """Refuses further calls. With `wait`, returns once all calls and their callbacks have. The job goes on.

        `cancel_futures` cancels the calls that have not started, and lets the others finish.
        """
        unfinished = self._close()
        if cancel_futures:
            # The latest come first, so that none of them starts in the place of one that was cancelled.
            for future in reversed(unfinished):
                future.cancel_if_unstarted()
        if wait:
            _wait_for(unfinished)

    def _close(self) -> list[_Future[Any]]:
        """Refuses further calls, and returns the futures that are unfinished."""
        self._is_open = False
        return [future for future, executor in _unfinished.copy().items() if executor is self]
