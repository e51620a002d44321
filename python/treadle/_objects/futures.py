"""Turns a ref into a `concurrent.futures.Future`."""

from __future__ import annotations

import concurrent.futures
import threading
from collections.abc import Callable
from typing import Any, TypeVar

from treadle import _native
from treadle._native import ObjectRef
from treadle._objects import callbacks
from treadle._objects.latch import Latch
from treadle._session import job_ending, lifecycle
from treadle.exceptions import GetTimeoutError

T = TypeVar("T")

# A function that settles a future. It is given a value and `None`, or `None` and an error.
Settle = Callable[[Any, BaseException | None], object]


class Future(concurrent.futures.Future[T]):
    """A future that never reports that it is running, since its owner is not told when a task starts.

    It can therefore be cancelled at any time before it is done.
    """

    def __init__(self) -> None:
        super().__init__()
        self._condition = Latch()  # type: ignore[assignment]
        self._done_callbacks: tuple[Callable[..., object], ...] | list[Callable[..., object]] = ()
        self._is_cancel_announced = False
        self._ref: ObjectRef[Any] | None = None
        self._stop_watching: callbacks.Stop = _do_nothing

    def follow(self, ref: ObjectRef[Any]) -> None:
        """Has the future settled with the ref's value."""
        self._ref, was_ready = ref, _native.is_ready(ref)
        self._stop_watching = resolve(ref, now=self.settle, later=self._on_ready)
        if was_ready:
            lifecycle.note_read_begun(self)
        if self.done():
            self._let_go()

    def _on_ready(self, ended: Exception | None) -> None:
        if (ref := self._ref) is not None:
            settle_when_ready(ref, self.settle, ended)

    def add_done_callback(self, fn: Callable[[concurrent.futures.Future[T]], object]) -> None:
        """What the callback submits is a child of the task that has added it, whichever task started its thread."""
        submitter = _native.Submitter()

        def call(future: concurrent.futures.Future[T]) -> None:
            with submitter:
                fn(future)

        # Most futures get no callback, and an empty list in each would lengthen the collector's pauses.
        made: list[Callable[..., object]] = []
        with self._condition:
            self._done_callbacks = self._done_callbacks if self._done_callbacks != () else made
        super().add_done_callback(call)

    def cancel(self) -> bool:
        if not super().cancel():
            return False
        with self._condition:
            was_announced, self._is_cancel_announced = self._is_cancel_announced, True
        if not was_announced:
            self.set_running_or_notify_cancel()  # `cancel` alone would not wake `concurrent.futures.wait`.
        self._let_go()
        return True

    def settle(self, value: Any, error: BaseException | None) -> None:
        """Sets the result or the error, unless the future is done. A finalizer may call this in the middle of it."""
        try:
            if error is None:
                self.set_result(value)
            else:
                self.set_exception(error)
        except concurrent.futures.InvalidStateError:
            pass
        finally:
            self._let_go()

    def result(self, timeout: float | None = None) -> T:
        self._settle_if_left_to_this_thread(timeout)
        try:
            return super().result(timeout)
        finally:
            del self  # The error's traceback has this frame, and must not lead back to the future that has the error.

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self._settle_if_left_to_this_thread(timeout)
        return super().exception(timeout)

    def settle_on_this_thread(self) -> None:
        """Waits for the ref, and needs no other thread. An interpreter that is ending may refuse to start one."""
        if (ref := self._ref) is not None:
            _settle_if_read(ref, None, self.settle)

    def _settle_if_left_to_this_thread(self, timeout: float | None) -> None:
        """A finalizer may wait for a future on the very thread that was about to settle it."""
        if (ref := self._ref) is not None and callbacks.is_callback_thread() and _native.is_ready(ref):
            _settle_if_read(ref, None if timeout is None else max(timeout, 0), self.settle)

    def _let_go(self) -> None:
        stop, self._stop_watching, self._ref = self._stop_watching, _do_nothing, None
        lifecycle.note_read_over(self)
        stop()


def future(ref: ObjectRef[T]) -> concurrent.futures.Future[T]:
    result: Future[T] = Future()
    result.follow(ref)
    return result


def resolve(ref: ObjectRef[Any], now: Settle, later: callbacks.Callback) -> callbacks.Stop:
    """Calls `now` before returning if the value is available at once. Otherwise calls `later`, on another thread."""
    # A read from a node may take any time, and this thread may run an event loop. An exit handler may get no other.
    may_read_here = _native.is_in_memory(ref) or job_ending.is_in_exit_handler()
    if may_read_here and _native.is_ready(ref) and _settle_if_read(ref, 0, now):
        return _do_nothing
    return callbacks.when_ready(ref, later)


def settle_when_ready(ref: ObjectRef[Any], settle: Settle, ended: Exception | None) -> None:
    """The callback for `callbacks.when_ready`, once it has its first two arguments."""
    settle(*((None, ended) if ended else _read(ref, timeout=None)))


def _do_nothing() -> None:
    pass


def _settle_if_read(ref: ObjectRef[Any], timeout: float | None, settle: Settle) -> bool:
    value, error = _read(ref, timeout)
    if isinstance(error, KeyboardInterrupt) and threading.current_thread() is threading.main_thread():
        raise error
    if is_read := type(error) is not GetTimeoutError:
        settle(value, error)
    return is_read


def _read(ref: ObjectRef[T], timeout: float | None) -> tuple[T | None, BaseException | None]:
    try:
        return _native.get(ref, timeout), None
    except BaseException as error:  # Unpickling runs the value's own code, which may raise anything.
        # This frame leads to the future that keeps the error. That cycle would keep the frame of whoever catches it.
        return None, error.with_traceback(error.__traceback__ and error.__traceback__.tb_next)
