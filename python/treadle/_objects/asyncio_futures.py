"""A ref as an `asyncio.Future`. Imported on first use, since asyncio is slow to load."""

from __future__ import annotations

import asyncio
import contextlib
import weakref
from collections import deque
from functools import partial
from typing import Any, TypeVar

from treadle._native import ObjectRef
from treadle._objects.callbacks import when_ready
from treadle._objects.futures import resolve
from treadle.exceptions import RayTaskError

T = TypeVar("T")


class _Mailbox:
    """Results on their way to one event loop, which is woken once for all that pile up."""

    def __init__(self) -> None:
        self._results: deque[tuple[asyncio.Future[Any], object, Exception | None]] = deque()
        self._woken = False

    def post(self, future: asyncio.Future[Any], value: object, error: Exception | None) -> None:
        self._results.append((future, value, error))
        if not self._woken:
            self._woken = True
            try:
                future.get_loop().call_soon_threadsafe(self._deliver)
            except RuntimeError:  # The loop is closed, so nobody is waiting.
                self._woken = False
                self._results.clear()

    def _deliver(self) -> None:
        self._woken = False
        for _ in range(len(self._results)):
            _settle(*self._results.popleft())


_mailboxes: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Mailbox] = weakref.WeakKeyDictionary()


def value(ref: ObjectRef[T]) -> asyncio.Future[T]:
    future, mailbox = _new_future()
    resolve(ref, now=partial(_settle, future), later=partial(mailbox.post, future))
    return future


def readiness(ref: ObjectRef[Any]) -> asyncio.Future[None]:
    """Done when the ref is ready, without reading its value."""
    future, mailbox = _new_future()
    when_ready(ref, partial(mailbox.post, future, None))
    return future


def _new_future() -> tuple[asyncio.Future[Any], _Mailbox]:
    loop = asyncio.get_event_loop()
    return loop.create_future(), _mailboxes.get(loop) or _mailboxes.setdefault(loop, _Mailbox())


def _settle(future: asyncio.Future[Any], value: object, error: Exception | None) -> None:
    if isinstance(error, RayTaskError) and isinstance(error, StopIteration):
        # `await` would take it for a return.
        error = RayTaskError(error.function_name, error.traceback_str, error.cause, error.pid, error.ip)
    with contextlib.suppress(asyncio.InvalidStateError):  # Its holder cancelled it.
        if error is None:
            future.set_result(value)
        else:
            future.set_exception(error)
