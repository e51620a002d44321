"""`Queue`, a first-in, first-out queue that tasks and actors can share."""

from __future__ import annotations

import asyncio
import queue
from collections.abc import Iterable, Mapping
from typing import Any

import treadle

__all__ = ["Empty", "Full", "Queue"]

# Each blocked `put` or `get` is a running call of the actor. If blocked calls could use up the actor's concurrency, the
# call that would unblock them could never start.
_CONCURRENCY = 1_000_000


class Empty(queue.Empty):
    """The queue had too few items."""


class Full(queue.Full):
    """The queue had too little room."""


class _QueueActor:
    def __init__(self, maxsize: int) -> None:
        self._items: asyncio.Queue[Any] = asyncio.Queue(maxsize)

    def qsize(self) -> int:
        return self._items.qsize()

    def empty(self) -> bool:
        return self._items.empty()

    def full(self) -> bool:
        return self._items.full()

    async def put(self, item: Any, timeout: float | None = None) -> None:
        try:
            async with asyncio.timeout(timeout):
                await self._items.put(item)
        except TimeoutError:
            raise Full("The queue is full.") from None

    async def get(self, timeout: float | None = None) -> Any:
        try:
            async with asyncio.timeout(timeout):
                return await self._items.get()
        except TimeoutError:
            raise Empty("The queue is empty.") from None

    def put_nowait_batch(self, items: list[Any]) -> None:
        if 0 < self._items.maxsize < self.qsize() + len(items):
            raise Full(f"{len(items)} items do not fit in a queue that has {self.qsize()} of {self._items.maxsize}.")
        for item in items:
            self._items.put_nowait(item)

    def get_nowait_batch(self, num_items: int) -> list[Any]:
        if num_items > self.qsize():
            raise Empty(f"{num_items} items were asked for, but the queue has {self.qsize()}.")
        return [self._items.get_nowait() for _ in range(num_items)]


_QUEUE_ACTOR = treadle.remote(max_concurrency=_CONCURRENCY)(_QueueActor)


class Queue:
    """A queue with the methods of `queue.Queue`, which can be passed to any task or actor.

    It holds at most `maxsize` items, or any number if that is zero. An actor keeps the items, so they are lost if that
    actor dies. `actor_options` are that actor's options.
    """

    def __init__(self, maxsize: int = 0, actor_options: Mapping[str, Any] | None = None) -> None:
        self.maxsize = maxsize
        self.actor: Any = _QUEUE_ACTOR.options(**(actor_options or {})).remote(maxsize)

    def __len__(self) -> int:
        return self.qsize()

    def size(self) -> int:
        return self.qsize()

    def qsize(self) -> int:
        return int(treadle.get(self.actor.qsize.remote()))

    def empty(self) -> bool:
        return bool(treadle.get(self.actor.empty.remote()))

    def full(self) -> bool:
        return bool(treadle.get(self.actor.full.remote()))

    def put(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        """Adds an item. Raises `Full` if there is no room within `timeout` seconds, or at once if not `block`."""
        treadle.get(self.actor.put.remote(item, _time_limit(block, timeout)))

    async def put_async(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        await self.actor.put.remote(item, _time_limit(block, timeout))

    def put_nowait(self, item: Any) -> None:
        self.put(item, block=False)

    def put_nowait_batch(self, items: Iterable[Any]) -> None:
        """Adds all the items in order, or else adds none and raises `Full`."""
        treadle.get(self.actor.put_nowait_batch.remote(list(items)))

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        """Takes an item. Raises `Empty` if there is none within `timeout` seconds, or at once if not `block`."""
        return treadle.get(self.actor.get.remote(_time_limit(block, timeout)))

    async def get_async(self, block: bool = True, timeout: float | None = None) -> Any:
        return await self.actor.get.remote(_time_limit(block, timeout))

    def get_nowait(self) -> Any:
        return self.get(block=False)

    def get_nowait_batch(self, num_items: int) -> list[Any]:
        """Takes `num_items` items, or else takes none and raises `Empty`."""
        if not isinstance(num_items, int):
            raise TypeError(f"num_items must be an int, not {type(num_items).__name__}.")
        if num_items < 0:
            raise ValueError(f"num_items must not be negative, not {num_items}.")
        return list(treadle.get(self.actor.get_nowait_batch.remote(num_items)))

    def shutdown(self, force: bool = False, grace_period_s: float = 5) -> None:
        """Ends the queue's actor. Unless `force` is true, calls in progress first get `grace_period_s` to finish."""
        if self.actor is None:
            return
        if not force:
            treadle.wait([self.actor.__ray_terminate__.remote()], timeout=grace_period_s)
        treadle.kill(self.actor)
        self.actor = None


def _time_limit(block: bool, timeout: float | None) -> float | None:
    if not block:
        return 0
    if timeout is not None and timeout < 0:
        raise ValueError(f"The timeout must not be negative, not {timeout}.")
    return timeout
