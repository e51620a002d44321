"""A ref as a `concurrent.futures.Future`."""

from __future__ import annotations

import concurrent.futures
import contextlib
from collections.abc import Callable
from typing import Any, TypeVar

from treadle import _native
from treadle._dispatcher import when_ready
from treadle._native import ObjectRef
from treadle.exceptions import GetTimeoutError

T = TypeVar("T")

# Is given a value and `None`, or `None` and an error.
Settle = Callable[[Any, Exception | None], object]


def future(ref: ObjectRef[T]) -> concurrent.futures.Future[T]:
    result: concurrent.futures.Future[T] = concurrent.futures.Future()

    def settle(value: T, error: Exception | None) -> None:
        with contextlib.suppress(concurrent.futures.InvalidStateError):  # Its holder cancelled it.
            if error is None:
                result.set_result(value)
            else:
                result.set_exception(error)

    resolve(ref, now=settle, later=settle)
    return result


def resolve(ref: ObjectRef[Any], now: Settle, later: Settle) -> None:
    """Calls `now` before returning if the value is at hand, or else `later`, on another thread."""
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
