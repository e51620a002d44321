"""Wraps a generator function for the options that change how its items are produced."""

from __future__ import annotations

from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable, Iterator
from functools import partial
from typing import Any, NoReturn

from treadle import _native
from treadle._objects.generator import DynamicObjectRefGenerator
from treadle._serialization import errors
from treadle._submission.templates import CallDetails, UnreadLimits


def adapted(function: Callable[..., Any], details: CallDetails) -> Callable[..., Any]:
    """Returns what to call for a task with these details. For most tasks that is `function` itself."""
    if details.dynamic_copies:
        return partial(_collect_items, function, details)
    if details.unread_limits is not None:
        return partial(_with_backpressure, function, details.unread_limits)
    return function


def _with_backpressure(function: Callable[..., Any], limits: UnreadLimits, /, *args: Any, **kwargs: Any) -> Any:
    """Resumes the generator only when there is room for the next item that it would yield."""
    task, items = _native.current_task(), function(*args, **kwargs)
    assert task is not None
    reserve_item = partial(task.reserve_item, *limits)
    return _paced_async(items, reserve_item) if isinstance(items, AsyncIterable) else _paced(items, reserve_item)


def _paced(items: Iterable[Any], reserve_item: Callable[..., bool]) -> Iterator[Any]:
    reserve_item(block=True)
    for item in items:
        yield item
        reserve_item(block=True)


async def _paced_async(items: AsyncIterable[Any], reserve_item: Callable[..., bool]) -> AsyncIterator[Any]:
    import asyncio
    from concurrent.futures import ThreadPoolExecutor

    # The generator waits on a thread of its own, because waiting generators could fill any pool that they shared.
    waiter = ThreadPoolExecutor(1, "treadle-backpressure")

    async def wait_for_room() -> None:
        if not reserve_item(block=False):
            await asyncio.get_running_loop().run_in_executor(waiter, partial(reserve_item, block=True))

    try:
        await wait_for_room()
        async for item in items:
            yield item
            await wait_for_room()
    finally:
        waiter.shutdown(wait=False)


def _collect_items(
    function: Callable[..., Any], details: CallDetails, /, *args: Any, **kwargs: Any
) -> DynamicObjectRefGenerator:
    """Stores each item with `put`, and returns their refs. An exception that is not retryable is the last ref."""
    task = _native.current_task()
    assert task is not None
    refs, second_copy = [], details.dynamic_copies > 1
    try:
        for item in function(*args, **kwargs):
            value = _Boxed(item) if isinstance(item, _native.ObjectRef) else item
            refs.append(_native.put(value, second_copy))
    except Exception as error:
        if errors.interruption_behind(error) or isinstance(error, details.retried):
            raise
        refs.append(_native.put(_Raising(errors.encode(task.name, error)), second_copy))
    return DynamicObjectRefGenerator(refs)


class _Boxed:
    """Is unpickled as the ref that it holds, since `put` refuses a bare ref."""

    def __init__(self, ref: _native.ObjectRef[Any]) -> None:
        self._ref = ref

    def __reduce__(self) -> tuple[Any, ...]:
        return list.pop, ([self._ref],)


class _Raising:
    """Raises a task's error in whoever unpickles it."""

    def __init__(self, encoded_error: bytes) -> None:
        self._encoded_error = encoded_error

    def __reduce__(self) -> tuple[Any, ...]:
        return _raise, (self._encoded_error,)


def _raise(encoded_error: bytes) -> NoReturn:
    raise errors.decode(encoded_error)
