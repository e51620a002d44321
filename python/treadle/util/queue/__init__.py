"""`Queue`, a first-in, first-out queue that tasks and actors can share."""

from __future__ import annotations

import math
import queue
import time
from collections.abc import Awaitable, Iterable, Mapping
from typing import Any

import treadle
from treadle import _native
from treadle._objects.timed_reads import await_by
from treadle.exceptions import ActorDiedError, GetTimeoutError, ObjectLostError, RayActorError
from treadle.util.queue._actor import QUEUE_ACTOR
from treadle.util.queue._ledgers import Ancestry
from treadle.util.queue._strays import beside_calls
from treadle.util.queue._tickets import PutTicket, Read, TakeTicket, read_blocking, run_blocking

__all__ = ["Empty", "Full", "Queue"]

# A worker whose program has ended stays until its calls have, so no call may wait for the queue without a limit.
_LONGEST_POLL_S = 5.0
# How long `shutdown` waits to hear whether a get is under way, even with no grace period.
_LONGEST_CLOSE_S = 5.0


class Empty(queue.Empty):
    """The queue had too few items."""


class Full(queue.Full):
    """The queue had too little room."""


class Queue:
    """A queue with the methods of `queue.Queue`, which can be passed to any task or actor.

    It holds at most `maxsize` items, or any number if that is zero. An actor keeps the items, so they are lost if that
    actor dies. `actor_options` are that actor's options.

    A put that returns has added its item once, whatever becomes of its caller. One that raises, or is cancelled, has
    added nothing, so it can be repeated, unless its error is `AmbiguousPutError`. A get that raises has taken nothing,
    unless a note on its error says otherwise. A task that runs twice puts its items twice, so give it `max_retries=0`
    if that matters.

    A reader that is retried after a crash is given its lost attempt's items again, or fails with
    `DuplicateAttemptError`. After an exception, the retry reads on. docs/queue.md has the limits.
    """

    def __init__(self, maxsize: int = 0, actor_options: Mapping[str, Any] | None = None) -> None:
        self.maxsize = maxsize
        self.actor: Any = QUEUE_ACTOR.options(**(actor_options or {})).remote(maxsize)

    @property
    def _open(self) -> Any:
        if self.actor is None:
            raise ActorDiedError("This queue has been shut down. Make a new one.")
        return self.actor

    def __len__(self) -> int:
        return self.qsize()

    def size(self) -> int:
        return self.qsize()

    def qsize(self) -> int:
        def read(bystanders: Ancestry) -> Awaitable[int]:
            return read_blocking(self._open.qsize.remote(_native.ancestry(), bystanders), math.inf)

        return run_blocking(beside_calls(read))

    def empty(self) -> bool:
        return not self.qsize()

    def full(self) -> bool:
        return bool(treadle.get(self._open.full.remote()))

    def put(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        """Adds an item. Raises `Full` if there is no room within `timeout` seconds, or at once if not `block`."""
        run_blocking(self._put(item, _Deadline(block, timeout), read_blocking))

    async def put_async(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        await self._put(item, _Deadline(block, timeout), await_by)

    def put_nowait(self, item: Any) -> None:
        self.put(item, block=False)

    def put_nowait_batch(self, items: Iterable[Any]) -> None:
        """Adds all the items in order, or else adds none and raises `Full`."""
        batch = list(items)
        if not run_blocking(self._add(self._open.stage_batch, batch, _Deadline(False, None), read_blocking)):
            raise Full(f"{len(batch)} more items do not fit in the queue, which holds at most {self.maxsize}.")

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        """Takes an item. Raises `Empty` if there is none within `timeout` seconds, or at once if not `block`."""
        if (items := run_blocking(self._take(1, _Deadline(block, timeout), read_blocking))) is None:
            raise Empty("The queue is empty.")
        return items[0]

    async def get_async(self, block: bool = True, timeout: float | None = None) -> Any:
        if (items := await self._take(1, _Deadline(block, timeout), await_by)) is None:
            raise Empty("The queue is empty.")
        return items[0]

    def get_nowait(self) -> Any:
        return self.get(block=False)

    def get_nowait_batch(self, num_items: int) -> list[Any]:
        """Takes `num_items` items, or else takes none and raises `Empty`."""
        if not isinstance(num_items, int):
            raise TypeError(f"num_items must be an int, not {type(num_items).__name__}.")
        if num_items < 0:
            raise ValueError(f"num_items must not be negative, not {num_items}.")
        if (items := run_blocking(self._take(num_items, _Deadline(False, None), read_blocking))) is None:
            raise Empty(f"{num_items} items were asked for, but the queue has fewer.")
        return items

    def shutdown(self, force: bool = False, grace_period_s: float = 5) -> None:
        """Ends the queue. Unless `force` is true, calls in progress first get `grace_period_s` to finish.

        A get that has been sent its items returns them, however long they take to arrive. The actor stays until then.
        """
        if self.actor is None:
            return
        end = time.monotonic() + (0 if force else grace_period_s)
        if not force:
            gets = self.actor.wait_for_gets.remote(grace_period_s)
            gets.future()  # This reads any error, so none is printed.
            treadle.wait([gets], timeout=grace_period_s)
        closing = self.actor.close.remote()
        try:
            is_needed = treadle.get(closing, timeout=max(_LONGEST_CLOSE_S, end - time.monotonic()))
        except (GetTimeoutError, ObjectLostError):
            is_needed = not force  # It is slow or out of reach, and ends by itself once it hears.
        except RayActorError:
            is_needed = False
        if not is_needed:
            treadle.kill(self.actor)
        self.actor = None

    async def _put(self, item: Any, deadline: _Deadline, read: Read) -> None:
        while not await self._add(self._open.stage, item, deadline, read):
            await read(self._open.wait_for_room.remote(deadline.time_for_room()), deadline.of_patience)

    async def _add(self, stage: Any, content: Any, deadline: _Deadline, read: Read) -> bool:
        while True:
            async with PutTicket(self._open, read) as ticket:
                if not await read(stage.remote(ticket.name, _native.this_process(), content), deadline.of_patience):
                    return False
                if await ticket.complete(deadline.of_patience):
                    return True

    async def _take(self, count: int, deadline: _Deadline, read: Read) -> list[Any] | None:
        actor = self._open

        async def take(bystanders: Ancestry) -> list[Any] | None:
            async with TakeTicket(actor, read) as ticket:
                timeout = max(0, deadline.of_patience - time.monotonic())
                taking = actor.take.remote(ticket.name, _native.this_process(), count, reader, timeout, bystanders)
                items: list[Any] | None = await read(taking, deadline.of_patience)
                return items if items is not None and await ticket.complete(deadline.of_patience) else None

        while True:
            reader = _native.ancestry()
            if (items := await beside_calls(take)) is not None:
                return items
            has_items = actor.wait_for_items.remote(count, reader, deadline.time_left(), deadline.is_endless)
            if not await read(has_items, deadline.of_patience) and deadline.has_passed():
                return None


class _Deadline:
    def __init__(self, block: bool, timeout: float | None) -> None:
        if block and timeout is not None and timeout < 0:
            raise ValueError(f"The timeout must not be negative, not {timeout}.")
        limit = timeout if block else 0
        self.is_endless = limit is None
        self._end = math.inf if limit is None else time.monotonic() + limit
        # A call that does not wait for items or room has set no limit on waiting for the queue itself.
        self.of_patience = self._end if block else math.inf

    def has_passed(self) -> bool:
        return time.monotonic() >= self._end

    def time_left(self) -> float:
        """Returns how long the caller's next call may wait."""
        return max(0, min(self._end - time.monotonic(), _LONGEST_POLL_S))

    def time_for_room(self) -> float:
        if self.has_passed():
            raise Full("The queue is full.")
        return self.time_left()
