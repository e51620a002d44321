"""Wraps a generator function for the options that change how its items are produced."""

from __future__ import annotations

import sys
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable, Iterator
from functools import partial
from types import CoroutineType
from typing import Any, NoReturn

from treadle import _native
from treadle._serialization.values import errors
from treadle._submission.templates import CallDetails, UnreadLimits
from treadle._worker.lacks import is_a_lack

_BLOCKED_AFTER_S = 2


def adapted(function: Callable[..., Any], details: CallDetails) -> Callable[..., Any]:
    """Returns what to call for a task with these details. For most tasks that is `function` itself."""
    if details.is_dynamic:
        return partial(_with_error_as_last_item, function, details)
    if details.unread_limits is not None:
        return partial(_with_backpressure, function, details.unread_limits)
    return function


def _with_backpressure(function: Callable[..., Any], limits: UnreadLimits, /, *args: Any, **kwargs: Any) -> Any:
    """Resumes the generator only when there is room for the next item that it would yield."""
    task, items = _native.current_task(), function(*args, **kwargs)
    assert task is not None
    if isinstance(items, AsyncIterable):
        return _paced_async(items, task, limits)
    return _paced(items, partial(task.reserve_item, *limits, holds_up_started_calls=_is_on_event_loop()))


def _is_on_event_loop() -> bool:
    if "asyncio" not in sys.modules:  # It is slow to import.
        return False
    import asyncio

    return asyncio._get_running_loop() is not None


def _paced(items: Iterable[Any], reserve_item: Callable[..., bool]) -> Iterator[Any]:
    reserve_item(block=True)
    for item in items:
        yield item
        reserve_item(block=True)


async def _paced_async(items: AsyncIterable[Any], task: _native.Task, limits: UnreadLimits) -> AsyncIterator[Any]:
    import asyncio

    from treadle._worker.lock_waiters import waiting_acquisitions

    reserve_item = partial(task.reserve_item, *limits)
    waiters: list[CoroutineType[Any, Any, Any]] = []

    async def reserve() -> None:
        """While the reader is silent, whatever stays blocked on a lock may be waiting for this generator."""
        while not await wait_for_room(
            partial(reserve_item, holds_up_started_calls=any(it.cr_frame for it in waiters), until_silence=True)
        ):
            waiters[:] = waiting_acquisitions()
            await asyncio.sleep(_BLOCKED_AFTER_S)

    await reserve()
    async for item in items:
        yield item
        await reserve()


async def wait_for_room(has_room: Callable[..., bool]) -> bool:
    """Waits on a thread of its own, because waiting generators could fill any pool that they shared."""
    if has_room(block=False):
        return True
    import asyncio
    from concurrent.futures import ThreadPoolExecutor

    waiter = ThreadPoolExecutor(1, "treadle-backpressure")
    try:
        return await asyncio.get_running_loop().run_in_executor(waiter, partial(has_room, block=True))
    finally:
        waiter.shutdown(wait=False)


def _with_error_as_last_item(
    function: Callable[..., Any], details: CallDetails, /, *args: Any, **kwargs: Any
) -> Iterator[Any]:
    """With `num_returns="dynamic"`, an exception that is not retryable becomes the last item.

    A rerun that lacks something raises instead, so that it is tried again and is not taken for one with other items.
    """
    task = _native.current_task()
    assert task is not None
    try:
        yield from function(*args, **kwargs)
    except Exception as error:
        if (
            errors.interruption_behind(error)
            or isinstance(error, details.retried)
            or (task.restarted and is_a_lack(error))
        ):
            raise
        task.note_error_item(is_a_lack(error))
        yield _Raising(errors.encode_whole(task.name, error))


class _Raising:
    """Raises a task's error in whoever unpickles it."""

    def __init__(self, encoded_error: bytes) -> None:
        self._encoded_error = encoded_error

    def __reduce__(self) -> tuple[Any, ...]:
        return _raise, (self._encoded_error,)


def _raise(encoded_error: bytes) -> NoReturn:
    raise errors.decode(encoded_error)
