"""`Queue`, a first-in, first-out queue that tasks and actors can share."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import inspect
import os
import queue
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextvars import ContextVar
from dataclasses import dataclass
from types import MethodType
from typing import Any, TypeVar, cast

import treadle
from treadle import _native
from treadle._objects.resumable import is_transient
from treadle._serialization.fingerprints import fingerprint
from treadle.exceptions import AmbiguousPutError, DuplicateAttemptError, RayError

__all__ = ["Empty", "Full", "Queue"]

# Each blocked `put` or `get` is a running call of the actor. If blocked calls could use up the actor's concurrency, the
# call that would unblock them could never start.
_CONCURRENCY = 1_000_000
# A worker whose program has ended stays until its calls have, so no call may wait for the queue without a limit.
_LONGEST_POLL_S = 5.0

_Method = TypeVar("_Method", bound=Callable[..., Any])


class Empty(queue.Empty):
    """The queue had too few items."""


class Full(queue.Full):
    """The queue had too little room."""


# The attempts on whose behalf a reader is running, each after the id of its task.
_Ancestry = list[tuple[str, bytes]]


@dataclass(slots=True)
class _Taker:
    """The one attempt at a task that has been given items, by itself or through its descendants."""

    attempt: bytes
    items_taken: int = 0


class _QueueActor:
    """Keeps the items. A call that waits changes nothing, because its caller may have gone by the time it ends.

    Only one attempt's result counts. So before an attempt has its first item, its owner is asked to let no other win.
    """

    def __init__(self, maxsize: int) -> None:
        self._maxsize = maxsize
        self._items: deque[Any] = deque()
        self._has_items, self._has_room = asyncio.Event(), asyncio.Event()
        # The items that were taken and may not have reached their reader, by the reader's ticket.
        self._taken: dict[bytes, tuple[list[Any], _Ancestry]] = {}
        self._takers: dict[str, _Taker] = {}
        self._first_to_ask: dict[str, bytes] = {}
        # A reader's later calls must not overtake one that waits for a claim.
        self._turns: weakref.WeakValueDictionary[object, asyncio.Lock] = weakref.WeakValueDictionary()
        # These attempts need no claim, since another attempt at their tasks makes a queue of its own.
        self._creators = _native.ancestry()
        # The tickets that were settled before their `take` had started, or whose `take` will never arrive.
        self._void: set[bytes] = set()
        self._note_change()

    def qsize(self, reader: _Ancestry | None = None) -> int:
        self._admit(reader or [])
        return len(self._items)

    def empty(self) -> bool:
        return not self._items

    def full(self) -> bool:
        return 0 < self._maxsize <= len(self._items)

    async def wait_for_items(self, timeout: float) -> None:
        await _wait(self._has_items, timeout)

    async def wait_for_room(self, timeout: float) -> None:
        await _wait(self._has_room, timeout)

    def offer(self, item: Any) -> bool:
        return self.offer_batch([item])

    def offer_batch(self, items: list[Any]) -> bool:
        if 0 < self._maxsize < len(self._items) + len(items):
            return False
        self._items += items
        self._note_change()
        return True

    async def take(self, ticket: bytes, count: int, reader: _Ancestry) -> list[Any] | None:
        async with self._turns.setdefault(tuple(reader), asyncio.Lock()):
            return await self._take_in_turn(ticket, count, reader)

    async def _take_in_turn(self, ticket: bytes, count: int, reader: _Ancestry) -> list[Any] | None:
        unclaimed = [it for it in reader if count and it[0] not in self._takers and it not in self._creators]
        while True:
            self._admit(reader)
            if ticket in self._void or count > len(self._items):
                return None
            if not unclaimed:
                break
            task, attempt = unclaimed.pop(0)
            if not await asyncio.to_thread(_native.claim_attempt, attempt, self._first_to_ask[task] == attempt):
                raise DuplicateAttemptError
        items = [self._items.popleft() for _ in range(count)]
        self._taken[ticket] = items, reader
        self._count_taken(reader, count)
        self._note_change()
        return items

    def confirm(self, ticket: bytes) -> None:
        self._taken.pop(ticket, None)

    def give_back(self, ticket: bytes) -> None:
        if ticket in self._taken:
            items, reader = self._taken.pop(ticket)
            self._items.extendleft(reversed(items))
            self._count_taken(reader, -len(items))
            self._note_change()
        else:
            self._void.add(ticket)

    def _admit(self, reader: _Ancestry) -> None:
        for task, attempt in reader:
            self._first_to_ask.setdefault(task, attempt)
            if task in self._takers and self._takers[task].attempt != attempt:
                raise DuplicateAttemptError

    def _count_taken(self, reader: _Ancestry, count: int) -> None:
        for task, attempt in reader:
            taker = self._takers.setdefault(task, _Taker(attempt))
            taker.items_taken += count
            if not taker.items_taken:
                del self._takers[task]

    def _note_change(self) -> None:
        self._has_items.clear() if self.empty() else self._has_items.set()
        self._has_room.clear() if self.full() else self._has_room.set()


async def _wait(event: asyncio.Event, timeout: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout):
            await event.wait()


_QUEUE_ACTOR = treadle.remote(max_concurrency=_CONCURRENCY)(_QueueActor)


class _Caller:
    """Who makes a put: the asyncio task that is running now, or else the thread."""

    def __init__(self) -> None:
        try:
            task = asyncio.current_task()
        except RuntimeError:  # This thread runs no event loop.
            task = None
        self._task = weakref.ref(task) if task else None
        self._loop = task.get_loop() if task else None
        self._thread = threading.current_thread()

    @property
    def identity(self) -> object:
        """The task, or the thread that has handed its put to this thread's loop. This is `None` once that has ended."""
        if self._task is None:
            return self._thread if self._thread is not threading.current_thread() and self._thread.is_alive() else None
        task = self._task()
        return None if task is None or task.done() else task

    @property
    def is_concurrent(self) -> bool:
        """Whether the next put on this thread may be anybody's."""
        return self._thread is not threading.current_thread() or (self._loop is not None and self._loop.is_running())


_caller_of_put: ContextVar[_Caller] = ContextVar("caller_of_put")


class _NotingCaller(functools.partial[Any]):
    """A coroutine method that notes who calls it, since `asyncio.wait_for` may run it in a task of its own.

    It is a `partial` so that `inspect` still takes it for a coroutine function.
    """

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        if instance is not None:
            return MethodType(self, instance)

        # The class must show a plain function, or an actor of that class would not have this method.
        @functools.wraps(self.func)
        async def unbound(*args: Any, **kwargs: Any) -> Any:
            return await self(*args, **kwargs)

        return unbound

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        async def run(caller: _Caller) -> Any:
            _caller_of_put.set(caller)
            return await self.func(*args, **kwargs)

        return run(_Caller())

    def __reduce__(self) -> Any:
        return inspect.getattr_static, (Queue, self.func.__name__)


def _noting_caller(method: _Method) -> _Method:
    return cast(_Method, functools.update_wrapper(_NotingCaller(method), method))


@dataclass(slots=True, eq=False)
class _Unanswered:
    """An offer whose caller has stopped waiting. It stays queued, and may still add its items."""

    # The fingerprint of the items, or `None` if they cannot be compared.
    key: bytes | None
    # The offer's answer, and those of the other offers that it cannot be told from.
    answers: frozenset[Any]
    caller: _Caller
    # Whether something else has been put since, so that only its own caller can still repeat it.
    is_overtaken: bool = False

    def may_be_repeated_by(self, identity: object) -> bool:
        if identity is not None and self.caller.identity is identity:
            return True
        # A coroutine that was refused because of another's offer could take its own item for added.
        return not self.is_overtaken and (self.key is not None or not self.caller.is_concurrent)


class _Offers(threading.local):
    """Makes one thread's offers, so that a put can safely be repeated.

    An offer that may repeat an unanswered one waits for that one, and is not sent if that one has added its items.
    """

    def __init__(self) -> None:
        self._unanswered: list[_Unanswered] = []

    def __reduce__(self) -> tuple[Any, ...]:
        return _Offers, ()

    def make(self, send: Callable[[], Any], items: list[Any]) -> bool:
        key, caller = fingerprint(items), _Caller()
        for earlier in (answers := self._resume(key, caller)):
            with self._waiting_for(answers, key, caller, is_resumed=True):
                if treadle.get(earlier):
                    return _accept_as_repeat(key)
        with self._waiting_for(frozenset([answer := send()]), key, caller):
            return bool(treadle.get(answer))

    async def make_async(self, send: Callable[[], Any], items: list[Any]) -> bool:
        key, caller = fingerprint(items), _caller_of_put.get()
        for earlier in (answers := self._resume(key, caller)):
            with self._waiting_for(answers, key, caller, is_resumed=True):
                if await earlier:
                    return _accept_as_repeat(key)
        if answers:
            key = fingerprint(items)  # Another coroutine may have changed the items meanwhile.
        with self._waiting_for(frozenset([answer := send()]), key, caller):
            return bool(await answer)

    def _resume(self, key: bytes | None, caller: _Caller) -> frozenset[Any]:
        """Returns the answers of the earlier offers that an offer with this key may repeat."""
        identity = caller.identity
        alike = [it for it in self._unanswered if it.key == key and it.may_be_repeated_by(identity)]
        if not alike:
            # The caller has moved on, so an equal item that it puts later is a new one.
            self._unanswered = [it for it in self._unanswered if it.caller.identity not in (identity, None)]
            for offer in self._unanswered:
                offer.is_overtaken = True
            return frozenset()
        if key is None:
            answers = frozenset[Any]().union(*{it.answers for it in alike})
            for offer in alike:
                offer.answers = answers
        original = min(alike, key=lambda it: (it.caller.identity is not identity, it.caller.identity is not None))
        self._unanswered.remove(original)
        return original.answers

    @contextlib.contextmanager
    def _waiting_for(
        self, answers: frozenset[Any], key: bytes | None, caller: _Caller, *, is_resumed: bool = False
    ) -> Iterator[None]:
        """The final error of an offer that has been resumed is not this caller's, who makes a new offer."""
        try:
            yield
        except AmbiguousPutError:
            raise
        except (RayError, asyncio.CancelledError) as error:
            if is_transient(error) or isinstance(error, asyncio.CancelledError):
                self._unanswered.append(_Unanswered(key, answers, caller))
                error.add_note(
                    "This put has sent nothing. It was waiting for an earlier one, which it may repeat."
                    if is_resumed and key is None
                    else "The item may still be added. If this thread or coroutine puts it again before any other, "
                    "it is added once."
                )
            elif is_resumed:
                return
            raise


def _accept_as_repeat(key: bytes | None) -> bool:
    if key is None:
        raise AmbiguousPutError(
            "This put has added nothing, because it may be a repeat. One of this caller's puts that were cancelled or "
            "raised an error has added its item after all, and the items cannot be compared. If they all had this "
            "item, it has been added. Otherwise it may be missing, and you can now put it again."
        )
    return True


class Queue:
    """A queue with the methods of `queue.Queue`, which can be passed to any task or actor.

    It holds at most `maxsize` items, or any number if that is zero. An actor keeps the items, so they are lost if that
    actor dies. `actor_options` are that actor's options.

    Only one attempt at a task is given items, which includes the tasks and the unnamed actors that it starts. If that
    attempt dies or raises, a retry that reads the queue fails with `DuplicateAttemptError`, because it would miss the
    items that are gone. A task that runs twice puts its items twice, so give it `max_retries=0` if that matters.

    If a put is cancelled, or raises an error that is not final, its item may still be added. If the next put of that
    thread or coroutine with this `Queue` object has the same item, that item is added only once. If the first has been
    added and the two cannot be compared, as when they have a lambda inside, the second raises `AmbiguousPutError`.
    """

    def __init__(self, maxsize: int = 0, actor_options: Mapping[str, Any] | None = None) -> None:
        self.maxsize = maxsize
        self.actor: Any = _QUEUE_ACTOR.options(**(actor_options or {})).remote(maxsize)
        self._offers = _Offers()

    def __len__(self) -> int:
        return self.qsize()

    def size(self) -> int:
        return self.qsize()

    def qsize(self) -> int:
        with _as_this_attempt() as attempt:
            return int(treadle.get(self.actor.qsize.remote(attempt)))

    def empty(self) -> bool:
        return not self.qsize()

    def full(self) -> bool:
        return bool(treadle.get(self.actor.full.remote()))

    def put(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        """Adds an item. Raises `Full` if there is no room within `timeout` seconds, or at once if not `block`."""
        deadline = _Deadline(block, timeout, Full("The queue is full."))
        while not self._offers.make(lambda: self.actor.offer.remote(item), [item]):
            treadle.get(self.actor.wait_for_room.remote(deadline.time_left()))

    @_noting_caller
    async def put_async(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        deadline = _Deadline(block, timeout, Full("The queue is full."))
        while not await self._offers.make_async(lambda: self.actor.offer.remote(item), [item]):
            await self.actor.wait_for_room.remote(deadline.time_left())

    def put_nowait(self, item: Any) -> None:
        self.put(item, block=False)

    def put_nowait_batch(self, items: Iterable[Any]) -> None:
        """Adds all the items in order, or else adds none and raises `Full`."""
        batch = list(items)
        if not self._offers.make(lambda: self.actor.offer_batch.remote(batch), batch):
            raise Full(f"{len(batch)} more items do not fit in the queue, which holds at most {self.maxsize}.")

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        """Takes an item. Raises `Empty` if there is none within `timeout` seconds, or at once if not `block`."""
        deadline = _Deadline(block, timeout, Empty("The queue is empty."))
        while (items := self._take(1)) is None:
            treadle.get(self.actor.wait_for_items.remote(deadline.time_left()))
        return items[0]

    async def get_async(self, block: bool = True, timeout: float | None = None) -> Any:
        deadline = _Deadline(block, timeout, Empty("The queue is empty."))
        while True:
            with _as_this_attempt() as attempt, self._ticket() as ticket:
                items = await self.actor.take.remote(ticket, 1, attempt)
            if items is not None:
                self._tell("confirm", ticket)
                return items[0]
            await self.actor.wait_for_items.remote(deadline.time_left())

    def get_nowait(self) -> Any:
        return self.get(block=False)

    def get_nowait_batch(self, num_items: int) -> list[Any]:
        """Takes `num_items` items, or else takes none and raises `Empty`."""
        if not isinstance(num_items, int):
            raise TypeError(f"num_items must be an int, not {type(num_items).__name__}.")
        if num_items < 0:
            raise ValueError(f"num_items must not be negative, not {num_items}.")
        if (items := self._take(num_items)) is None:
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

    def _take(self, count: int) -> list[Any] | None:
        with _as_this_attempt() as attempt, self._ticket() as ticket:
            items: list[Any] | None = treadle.get(self.actor.take.remote(ticket, count, attempt))
        if items is not None:
            self._tell("confirm", ticket)
        return items

    @contextlib.contextmanager
    def _ticket(self) -> Iterator[bytes]:
        """Names one `take`, and gives its items back if its answer is not received."""
        ticket = os.urandom(16)
        try:
            yield ticket
        except BaseException:
            self._tell("give_back", ticket)
            raise

    def _tell(self, method: str, ticket: bytes) -> None:
        """Calls the actor without waiting. The call stays queued while the actor is out of reach."""
        if (actor := self.actor) is not None:
            with contextlib.suppress(RayError):  # The job has ended.
                getattr(actor, method).remote(ticket).future()  # This reads any error, so that none is printed.


@contextlib.contextmanager
def _as_this_attempt() -> Iterator[_Ancestry]:
    """Raises the actor's refusal as this attempt's own error, which its owner tells from a call's failure."""
    task = _native.current_task()
    try:
        yield _native.ancestry()
    except DuplicateAttemptError:
        message = (
            "This task, or one that started it, was run again, but another attempt has already read the queue. Any "
            "items that it took are not in the queue any more. Put them back, and submit the task anew."
        )
        if task is not None:
            # The error may be caught, or end only a thread. This attempt must not win with what it has so far.
            task.refuse(DuplicateAttemptError(message))
        raise DuplicateAttemptError(message) from None


class _Deadline:
    def __init__(self, block: bool, timeout: float | None, error: Exception) -> None:
        if block and timeout is not None and timeout < 0:
            raise ValueError(f"The timeout must not be negative, not {timeout}.")
        limit = timeout if block else 0
        self._end = None if limit is None else time.monotonic() + limit
        self._error = error

    def time_left(self) -> float:
        """Returns how long the caller's next call may wait, and raises the error if there is no time left."""
        if self._end is None:
            return _LONGEST_POLL_S
        if (left := self._end - time.monotonic()) <= 0:
            raise self._error
        return min(left, _LONGEST_POLL_S)
