"""`Queue`, a first-in, first-out queue that tasks and actors can share."""

from __future__ import annotations

import contextlib
import math
import os
import queue
import threading
import time
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import treadle
from treadle import _native
from treadle._objects.timed_reads import await_by, get_by
from treadle.exceptions import BackpressureError, PendingCallsLimitExceeded, RayError
from treadle.util.queue._actor import QUEUE_ACTOR

__all__ = ["Empty", "Full", "Queue"]

# A worker whose program has ended stays until its calls have, so no call may wait for the queue without a limit.
_LONGEST_POLL_S = 5.0
_RESEND_S = 0.1


class Empty(queue.Empty):
    """The queue had too few items."""


class Full(queue.Full):
    """The queue had too little room."""


class Queue:
    """A queue with the methods of `queue.Queue`, which can be passed to any task or actor.

    It holds at most `maxsize` items, or any number if that is zero. An actor keeps the items, so they are lost if that
    actor dies. `actor_options` are that actor's options.

    A put that raises, or is cancelled, has added nothing, so it can be repeated. A task that runs twice puts its items
    twice, so give it `max_retries=0` if that matters.

    If a task crashes or is given up on, its retry is first given the items that the lost attempt took, by itself or
    through the tasks and unnamed actors that it started. Any that the retry leaves go back to the queue. After an
    exception, the retry reads on. The queue keeps those items in the object store while the task may run again, up to
    half the size of the cluster's stores. Beyond that it drops those of the task that took most, whose retry then gets
    `DuplicateAttemptError`. It keeps nothing for a task with `max_retries=0`, or for the driver's actors.
    """

    def __init__(self, maxsize: int = 0, actor_options: Mapping[str, Any] | None = None) -> None:
        self.maxsize = maxsize
        self.actor: Any = QUEUE_ACTOR.options(**(actor_options or {})).remote(maxsize)

    def __len__(self) -> int:
        return self.qsize()

    def size(self) -> int:
        return self.qsize()

    def qsize(self) -> int:
        return int(treadle.get(self.actor.qsize.remote(_native.ancestry())))

    def empty(self) -> bool:
        return not self.qsize()

    def full(self) -> bool:
        return bool(treadle.get(self.actor.full.remote()))

    def put(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        """Adds an item. Raises `Full` if there is no room within `timeout` seconds, or at once if not `block`."""
        deadline = _Deadline(block, timeout)
        while not self._add(self.actor.stage, item, deadline):
            get_by(self.actor.wait_for_room.remote(deadline.time_for_room()), deadline.of_patience)

    async def put_async(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        deadline = _Deadline(block, timeout)
        while True:
            with self._ticket("withdraw") as ticket:
                if await await_by(self.actor.stage.remote(ticket, _native.this_process(), item), deadline.of_patience):
                    return self._tell("publish", ticket)
            await await_by(self.actor.wait_for_room.remote(deadline.time_for_room()), deadline.of_patience)

    def put_nowait(self, item: Any) -> None:
        self.put(item, block=False)

    def put_nowait_batch(self, items: Iterable[Any]) -> None:
        """Adds all the items in order, or else adds none and raises `Full`."""
        batch = list(items)
        if not self._add(self.actor.stage_batch, batch, _Deadline(False, None)):
            raise Full(f"{len(batch)} more items do not fit in the queue, which holds at most {self.maxsize}.")

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        """Takes an item. Raises `Empty` if there is none within `timeout` seconds, or at once if not `block`."""
        if (items := self._take(1, _Deadline(block, timeout))) is None:
            raise Empty("The queue is empty.")
        return items[0]

    async def get_async(self, block: bool = True, timeout: float | None = None) -> Any:
        deadline, reader = _Deadline(block, timeout), _native.ancestry()
        while True:
            with self._ticket("give_back") as ticket:
                items = await await_by(
                    self.actor.take.remote(ticket, _native.this_process(), 1, reader), deadline.of_patience
                )
                if items is not None:
                    self._tell("confirm", ticket)
                    return items[0]
            has_items = self.actor.wait_for_items.remote(1, reader, deadline.time_left(), deadline.is_endless)
            if not await await_by(has_items, deadline.of_patience) and deadline.has_passed():
                raise Empty("The queue is empty.")

    def get_nowait(self) -> Any:
        return self.get(block=False)

    def get_nowait_batch(self, num_items: int) -> list[Any]:
        """Takes `num_items` items, or else takes none and raises `Empty`."""
        if not isinstance(num_items, int):
            raise TypeError(f"num_items must be an int, not {type(num_items).__name__}.")
        if num_items < 0:
            raise ValueError(f"num_items must not be negative, not {num_items}.")
        if (items := self._take(num_items, _Deadline(False, None))) is None:
            raise Empty(f"{num_items} items were asked for, but the queue has fewer.")
        return items

    def shutdown(self, force: bool = False, grace_period_s: float = 5) -> None:
        """Ends the queue's actor. Unless `force` is true, calls in progress first get `grace_period_s` to finish."""
        if self.actor is None:
            return
        if not force:
            treadle.wait([self.actor.__ray_terminate__.remote()], timeout=grace_period_s)
        treadle.kill(self.actor)
        self.actor = None

    def _add(self, stage: Any, content: Any, deadline: _Deadline) -> bool:
        with self._ticket("withdraw") as ticket:
            if is_staged := bool(get_by(stage.remote(ticket, _native.this_process(), content), deadline.of_patience)):
                self._tell("publish", ticket)
            return is_staged

    def _take(self, count: int, deadline: _Deadline) -> list[Any] | None:
        reader = _native.ancestry()
        while True:
            with self._ticket("give_back") as ticket:
                items: list[Any] | None = get_by(
                    self.actor.take.remote(ticket, _native.this_process(), count, reader), deadline.of_patience
                )
                if items is not None:
                    self._tell("confirm", ticket)
                    return items
            has_items = self.actor.wait_for_items.remote(count, reader, deadline.time_left(), deadline.is_endless)
            if not get_by(has_items, deadline.of_patience) and deadline.has_passed():
                return None

    @contextlib.contextmanager
    def _ticket(self, undo: str) -> Iterator[bytes]:
        """Names one `stage` or `take`, and undoes it if its answer is not received."""
        ticket = os.urandom(16)
        try:
            yield ticket
        except BaseException:
            self._tell(undo, ticket)
            raise

    def _tell(self, method: str, ticket: bytes) -> None:
        if self.actor is not None:
            _deliver(getattr(self.actor, method), ticket)


def _deliver(method: Any, ticket: bytes) -> None:
    """Calls the actor without waiting. The call outlasts its caller's cancellation, and the actor's silence."""
    try:
        _native.call_for_no_task(lambda: method.remote(ticket)).future()  # This reads any error, so none is printed.
    except (BackpressureError, PendingCallsLimitExceeded):
        resend = threading.Timer(_RESEND_S, _deliver, (method, ticket))
        resend.daemon = True
        resend.start()
    except RayError:
        pass  # The job has ended.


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
