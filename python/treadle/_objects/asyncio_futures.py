"""Turns a ref into an `asyncio.Future`. This module is imported on first use, since asyncio is slow to load."""

from __future__ import annotations

import asyncio
import contextlib
import weakref
from collections import deque
from functools import partial
from typing import Any, TypeVar

from treadle._native import ObjectRef
from treadle._objects.callbacks import Stop, when_ready
from treadle._objects.futures import resolve, settle_when_ready
from treadle.exceptions import RaySystemError, RayTaskError

T = TypeVar("T")

# asyncio would mistake these errors for a return, or for the end of the coroutine that awaits.
_MISTAKEN = (StopIteration, GeneratorExit, asyncio.CancelledError)


class _LoopInbox:
    """Carries results from other threads to one event loop, and wakes the loop only once for each batch of them."""

    def __init__(self) -> None:
        self._results: deque[tuple[asyncio.Future[Any], object, BaseException | None]] = deque()
        self._woken = False

    def post(self, future: asyncio.Future[Any], value: object, error: BaseException | None) -> None:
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


_inboxes: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _LoopInbox] = weakref.WeakKeyDictionary()


def value(ref: ObjectRef[T]) -> asyncio.Future[T]:
    future, inbox = _new_future()
    later = partial(settle_when_ready, ref, partial(inbox.post, future))
    _stop_when_done(future, resolve(ref, now=partial(_settle, future), later=later))
    return future


def readiness(ref: ObjectRef[Any]) -> asyncio.Future[None]:
    """Returns a future that is done when the ref is ready. The ref's value is not read."""
    future, inbox = _new_future()
    _stop_when_done(future, when_ready(ref, partial(inbox.post, future, None)))
    return future


def _stop_when_done(future: asyncio.Future[Any], stop: Stop) -> None:
    """A future that is cancelled, as by a timeout, must not be kept until its ref is ready."""
    if not future.done():
        future.add_done_callback(lambda _: stop())


def _new_future() -> tuple[asyncio.Future[Any], _LoopInbox]:
    loop = asyncio.get_event_loop()
    return loop.create_future(), _inboxes.get(loop) or _inboxes.setdefault(loop, _LoopInbox())


def _settle(future: asyncio.Future[Any], value: object, error: BaseException | None) -> None:
    if isinstance(error, RayTaskError) and isinstance(error, _MISTAKEN):
        error = RayTaskError(error.function_name, error.traceback_str, error.cause, error.pid, error.ip)
    elif isinstance(error, (*_MISTAKEN, SystemExit, KeyboardInterrupt)):
        raised, error = error, RaySystemError(f"Unpickling the value raised {error!r}.")
        error.__cause__ = raised
    with contextlib.suppress(asyncio.InvalidStateError):  # The future has been cancelled.
        if error is None:
            future.set_result(value)
        else:
            future.set_exception(error)
