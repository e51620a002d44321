"""Turns a ref into a `concurrent.futures.Future`."""

from __future__ import annotations

import concurrent.futures
import threading
from collections.abc import Callable
from typing import Any, TypeVar

from treadle import _native
from treadle._native import ObjectRef
from treadle._objects.callbacks import when_ready
from treadle.exceptions import GetTimeoutError

T = TypeVar("T")

# A function that settles a future. It is given a value and `None`, or `None` and an error.
Settle = Callable[[Any, Exception | None], object]


class Future(concurrent.futures.Future[T]):
    """A future that never reports that it is running, since its owner is not told when a task starts.

    It can therefore be cancelled at any time before it is done.
    """

    def __init__(self) -> None:
        super().__init__()
        self._settled = threading.Lock()

    def cancel(self) -> bool:
        if not super().cancel():
            return False
        self.settle(None, None)  # `cancel` alone would not wake `concurrent.futures.wait` or `as_completed`.
        return True

    def settle(self, value: Any, error: Exception | None) -> None:
        """Sets the result or the error. Any later call does nothing."""
        if not self._settled.acquire(blocking=False) or not self.set_running_or_notify_cancel():
            return
        if error is None:
            self.set_result(value)
        else:
            self.set_exception(error)


def future(ref: ObjectRef[T]) -> concurrent.futures.Future[T]:
    result: Future[T] = Future()
    resolve(ref, now=result.settle, later=result.settle)
    return result


def resolve(ref: ObjectRef[Any], now: Settle, later: Settle) -> None:
    """Calls `now` before returning if the value is available at once. Otherwise calls `later`, on another thread."""
    if _native.is_ready(ref):
        value, error = _read(ref, timeout=0)
        if type(error) is not GetTimeoutError:
            now(value, error)
            return
    when_ready(ref, lambda ended: later(None, ended) if ended else later(*_read(ref, timeout=None)))


def _read(ref: ObjectRef[T], timeout: float | None) -> tuple[T | None, Exception | None]:
    try:
        return _native.get(ref, timeout), None
    except Exception as error:
        return None, error
