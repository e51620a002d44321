"""The actor that keeps a queue's items. A call that waits changes nothing, since its caller may have gone meanwhile."""

from __future__ import annotations

import asyncio
import bisect
import contextlib
import contextvars
import itertools
import math
import os
import time
import weakref
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import treadle
from treadle import _native
from treadle.exceptions import ActorDiedError, DuplicateAttemptError, OutOfDiskError, RayError
from treadle.util.queue._ledgers import Ancestry, Attempt, Fate, Items, Ledger, Log, Part, Prospect, Source
from treadle.util.queue._strays import Strays

if TYPE_CHECKING:
    from treadle._native_types import NodeReport

# Each blocked `put` or `get` is a running call of the actor. If blocked calls could use up the actor's concurrency, the
# call that would unblock them could never start.
_CONCURRENCY = 1_000_000
# How often the actor asks after the tasks that have read it, and the processes that have not settled their tickets.
_SWEEP_S = 1.0
# A task that is kept only for a rerun may be kept for hours, so it is asked after ever less often.
_LONGEST_PAUSE_S = 60.0
# How long the other readers wait to hear whether one that is in the middle of a get has died.
_LONGEST_DOUBT_S = 3.0
# What the record of an object takes, however small its value is.
_RECORD_BYTES = 1024


@dataclass(slots=True)
class _Put:
    items: list[Any]
    producer: bytes
    staged_at: float = field(default_factory=time.monotonic)
    may_have_returned: bool = False
    is_published: bool = False


@dataclass(slots=True)
class _Take:
    items: list[Any]
    source: Source
    process: bytes
    taken_at: float = field(default_factory=time.monotonic)
    may_have_returned: bool = False
    was_asked_after: bool = False
    awaited_until: float = math.inf


@dataclass(slots=True)
class _Task:
    ledger: Ledger
    known_since: float = field(default_factory=time.monotonic)
    due_at: float = 0.0


class _QueueActor:
    def __init__(self, maxsize: int) -> None:
        self._maxsize = maxsize
        self._items = Items()
        # Items become readable in the order in which they were staged, so that none overtakes a put that has returned.
        self._staged: dict[bytes, _Put] = {}
        # The unreturned puts of producers that were given up on. They hold nobody up, and take no room.
        self._set_aside: dict[bytes, _Put] = {}
        self._reserved = 0
        # The items that were taken and may not have reached their reader, by the reader's ticket.
        self._taken: dict[bytes, _Take] = {}
        # The tickets that were withdrawn or given back before their call had started.
        self._void: set[bytes] = set()
        self._tasks: dict[str, _Task] = {}
        self._contested: set[str] = set()
        self._strays = Strays()
        self._is_closed = False
        # Whether items were forgotten because their task's owner had gone. The driver may yet run that task again.
        self._has_orphaned_items = False
        # These attempts need no ledger, since another attempt at their tasks makes a queue of its own.
        self._creators = _native.ancestry()
        # A reader's later calls must not overtake one that waits for an owner's answer.
        self._turns: weakref.WeakValueDictionary[object, asyncio.Lock] = weakref.WeakValueDictionary()
        self._changed = asyncio.Event()
        self._chores: dict[object, asyncio.Task[None]] = {}

    async def qsize(self, reader: Ancestry = (), bystanders: Ancestry = ()) -> int:
        await self._refuse_if_missing_items(reader, bystanders)
        await self._catch_up(reader)
        return self._source_for(reader).available()

    async def empty(self) -> bool:
        return not await self.qsize()

    async def full(self) -> bool:
        return 0 < self._maxsize <= await self.qsize()

    async def put(self, item: Any) -> None:
        """Ray Tune calls this and `get` directly. `Queue` does not, since they act even if their caller has gone."""
        ticket = os.urandom(16)
        while not self.stage(ticket, _native.this_process(), item):
            await self.wait_for_room(_LONGEST_PAUSE_S)
        self.publish(ticket)

    async def get(self) -> Any:
        ticket = os.urandom(16)
        while (items := await self.take(ticket, _native.this_process(), 1, ())) is None:
            await self.wait_for_items(1, (), _LONGEST_PAUSE_S, is_endless=True)
        self.confirm(ticket)
        return items[0]

    async def wait_for_items(self, count: int, reader: Ancestry, timeout: float, is_endless: bool) -> bool:
        end = time.monotonic() + timeout
        await self._catch_up(reader, timeout)
        is_closed = any(it.is_rerun and it.ledger.is_closed for _, it in self._attempts_of(reader))
        if is_endless and is_closed and self._source_for(reader).available() < count:
            raise DuplicateAttemptError(
                "This task is being run again because its result was lost, and waits for more items than the queue "
                "has kept from its first run. It cannot be given others, so submit it anew."
            )
        return await self._wait_until(
            lambda: self._source_for(reader).available() >= count, max(0, end - time.monotonic())
        )

    async def wait_for_room(self, timeout: float) -> None:
        await self._wait_until(lambda: self._has_room_for(1), timeout)

    async def wait_for_gets(self, timeout: float) -> None:
        """Waits until the readers that have been sent their items need no further answer."""
        takes = self._taken.copy().items()
        await self._wait_until(lambda: all(it.may_have_returned for name, it in takes if name in self._taken), timeout)

    def close(self) -> bool:
        """Refuses all that is new. Returns whether any get is under way. The actor ends after the last.

        Only the actor knows that it has not given a slow reader's items to another, so it must stay to say so.
        """
        self._is_closed = True
        self._items.clear()
        self._note_change()
        self._start_chore("end", self._end_after_gets)
        return bool(self._taken)

    async def _end_after_gets(self) -> None:
        while self._taken:
            await self._changed.wait()
        treadle.get_runtime_context().current_actor.__ray_terminate__.remote().future()

    def _check_open(self) -> None:
        if self._is_closed:
            raise ActorDiedError("The queue has been shut down.")

    def stage(self, ticket: bytes, producer: bytes, item: Any) -> bool:
        return self.stage_batch(ticket, producer, [item])

    def stage_batch(self, ticket: bytes, producer: bytes, items: list[Any]) -> bool:
        """Takes room for the items, but shows them to no reader."""
        self._check_open()
        if self._is_void(ticket) or not self._has_room_for(len(items)):
            return False
        self._staged[ticket] = _Put(items, producer)
        self._reserved += len(items)
        self._start_chore("sweep", self._sweep)
        return True

    def presume(self, ticket: bytes, has_returned: bool) -> bool:
        """Notes what to presume of a put or a get if its caller says no more. Returns false if it is too late."""
        if has_returned and ticket in self._set_aside and self._has_room_for(len(self._set_aside[ticket].items)):
            self._stage_again(ticket)
        call = self._staged.get(ticket) or self._taken.get(ticket)
        if call is None or (isinstance(call, _Put) and call.is_published):
            return False
        call.may_have_returned = has_returned
        return True

    def publish(self, ticket: bytes) -> None:
        if ticket in self._set_aside:
            self._stage_again(ticket)  # Its producer was told not to repeat it, so it goes in even with no room.
        if ticket in self._staged:
            self._staged[ticket].is_published = True
            self._release_published()

    def withdraw(self, ticket: bytes) -> None:
        if put := self._staged.pop(ticket, None):
            self._reserved -= len(put.items)
            self._release_published()
        elif not self._set_aside.pop(ticket, None):
            self._void.add(ticket)

    async def take(
        self,
        ticket: bytes,
        process: bytes,
        count: int,
        reader: Ancestry,
        timeout: float = math.inf,
        bystanders: Ancestry = (),
    ) -> list[Any] | None:
        async with self._turns.setdefault(tuple(reader), asyncio.Lock()):
            await self._refuse_if_missing_items(reader, bystanders)
            await self._admit(reader)
            await self._recover_from_gone_readers(timeout, besides=process)
            # What is left of an attempt that has raised must take nothing, since the retry would not be given that.
            if self._source_for(reader).available() >= count > 0:
                await self._ask_about(task for task, it in self._attempts_of(reader) if _is_in_doubt(it))
            source = self._source_for(reader)
            if self._is_void(ticket) or source.available() < count:
                return None
            items = source.take(count)
            self._taken[ticket] = _Take(items, source, process)
            self._strays.note(bystanders if items else ())
            self._start_chore("sweep", self._sweep)
            self._note_change()
            return items

    def confirm(self, ticket: bytes) -> None:
        self._taken.pop(ticket, None)
        if self._is_closed:
            self._note_change()

    def give_back(self, ticket: bytes) -> None:
        if take := self._taken.pop(ticket, None):
            take.source.put_back(take.items)
            self._note_returns_to(take.source)
            self._note_change()
        else:
            self._void.add(ticket)

    def _note_returns_to(self, source: Source) -> None:
        while isinstance(source, Attempt):
            if source.ledger.may_give_back:
                self._contested.add(source.ledger.task)
            source = source.ledger.source

    def _stage_again(self, ticket: bytes) -> None:
        self._staged[ticket] = put = self._set_aside.pop(ticket)
        self._reserved += len(put.items)

    def _is_void(self, ticket: bytes) -> bool:
        was_void = ticket in self._void
        self._void.discard(ticket)
        return was_void

    def _has_room_for(self, count: int) -> bool:
        return not 0 < self._maxsize < len(self._items) + self._reserved + count

    def _release_published(self) -> None:
        while self._staged and self._staged[first := next(iter(self._staged))].is_published:
            items = self._staged.pop(first).items
            self._reserved -= len(items)
            self._items += items
        self._note_change()

    def _note_change(self) -> None:
        self._changed.set()
        self._changed.clear()

    async def _wait_until(self, holds: Callable[[], bool], timeout: float | None) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while not holds():
                    self._check_open()
                    await self._changed.wait()
        return holds()

    async def _catch_up(self, reader: Ancestry, timeout: float = math.inf) -> None:
        """Waits for the puts that may have returned, and for the items that retried tasks may have left unread."""
        pending = list(self._staged)
        await self._admit(reader)
        await self._recover_from_gone_readers(timeout)
        await self._ask_about(self._contested - {task for task, *_ in reader})
        await self._wait_until(lambda: not any(ticket in self._staged for ticket in pending), None)

    async def _recover_from_gone_readers(self, timeout: float, besides: bytes = b"") -> None:
        """A `take` may arrive after its reader has died. Its items should be back before anyone is given later ones.

        A reader that is slow to answer must not hold up the rest. If it is given up on, its items come back late.
        """
        tickets = [name for name, it in self._taken.items() if it.source is self._items and it.process != besides]

        def are_settled() -> bool:
            takes = filter(None, map(self._taken.get, tickets))
            doubtful = {it.process for it in takes if not it.may_have_returned and not it.was_asked_after}
            for process in doubtful:
                self._start_chore(process, self._ask, process, [])
            return not doubtful

        if are_settled():
            return
        end = now = time.monotonic()
        for take in (self._taken[ticket] for ticket in tickets):
            take.awaited_until = min(take.awaited_until, now + _LONGEST_DOUBT_S)
            end = max(end, take.awaited_until)
        tickets = [ticket for ticket in tickets if self._taken[ticket].awaited_until > now]
        await self._wait_until(are_settled, min(timeout, end - now))

    def _attempts_of(self, reader: Ancestry) -> list[tuple[str, Attempt]]:
        found: list[tuple[str, Attempt]] = []
        for task, owner, name, may_retry_errors, is_in_actor in reader:
            if (task, owner, name, may_retry_errors, is_in_actor) in self._creators:
                continue
            if task not in self._tasks:
                source = found[-1][1] if found else self._items
                self._tasks[task] = _Task(Ledger(task, source, may_retry_errors, is_in_actor))
                self._start_chore("sweep", self._sweep)
            if name not in (ledger := self._tasks[task].ledger).attempts:
                ledger.add(name, owner)
            found.append((task, ledger.attempts[name]))
        return found

    async def _admit(self, reader: Ancestry) -> None:
        """Where a retry begins depends on how the earlier attempts have ended."""
        attempts = self._attempts_of(reader)
        await self._ask_about(task for task, it in attempts if _is_new(it) and len(it.ledger.attempts) > 1)

    async def _refuse_if_missing_items(self, reader: Ancestry, bystanders: Ancestry) -> None:
        for owner, attempts in self._strays.rivals_of([*reader, *bystanders]).items():
            await self._ask_about_strays(owner, attempts)
        self._strays.check(reader, bystanders)

    async def _ask_about_strays(self, owner: bytes, attempts: list[tuple[str, bytes]]) -> None:
        state, answers = await asyncio.to_thread(_native.ask_about_attempts, owner, [name for _, name in attempts])
        self._strays.learn(attempts, [(Fate.COUNTED, Prospect.OVER)] * len(attempts) if state == "dead" else answers)

    def _source_for(self, reader: Ancestry) -> Source:
        self._check_open()
        attempts = [attempt for _, attempt in self._attempts_of(reader)]
        if any(attempt.is_refused for attempt in attempts):
            raise DuplicateAttemptError(
                "This reader was started by an attempt that has failed or been given up on, so the queue keeps its "
                "items for that task's retry. To outlive the attempt, a reader must be a named actor."
            )
        if any(attempt.has_missed_items for attempt in attempts):
            raise DuplicateAttemptError(
                "An earlier attempt at this task took more items than the queue can keep, so this one would miss them. "
                "They were dropped when a node's store and disk were half full. Submit the task anew to read on, and "
                "have each task take fewer items if it must be retried."
            )
        return attempts[-1] if attempts else self._items

    def _by_owner(self, tasks: Iterable[str]) -> dict[bytes, list[tuple[str, bytes, Attempt]]]:
        questions = defaultdict(list)
        for task in tasks:
            for name, attempt in self._tasks[task].ledger.attempts.items():
                questions[attempt.owner].append((task, name, attempt))
        return questions

    async def _ask_about(self, tasks: Iterable[str]) -> None:
        for owner, attempts in self._by_owner(tasks).items():
            await self._ask(owner, attempts)

    async def _ask(self, process: bytes, attempts: list[tuple[str, bytes, Attempt]]) -> None:
        state, answers = await asyncio.to_thread(_native.ask_about_attempts, process, [it[1] for it in attempts])
        if state == "dead":
            # If it has crashed, the ledger of the task that it was running still has the items.
            answers = [(Fate.COUNTED if it.is_running else it.fate, Prospect.OVER) for _, _, it in attempts]
            self._has_orphaned_items |= any(it.ledger.end for _, _, it in attempts)
        for (_, _, attempt), (fate, prospect) in zip(attempts, answers, strict=False):
            attempt.ledger.learn(attempt, Fate(fate), Prospect(prospect))
        # The retry is given these, so they must not come back a second time when their reader is found dead.
        self._give_back_unreturned(lambda take: isinstance(take.source, Attempt) and take.source.fate is Fate.LOST)
        for task, _, attempt in attempts:
            if task in self._tasks and (ledger := self._tasks[task].ledger) is attempt.ledger:
                ledger.close_if_decided(may_lend=not self._has_orphaned_items)
                (self._contested.add if ledger.may_give_back else self._contested.discard)(task)
                self._note_returns_to(ledger.source)
        for take in self._taken.values():
            take.was_asked_after |= take.process == process
        if state != "alive":
            self._give_up_on_puts(process, is_dead=state == "dead")
            # Nobody else can be given the items of a closed queue, so they stay their silent reader's.
            self._give_back_unreturned(lambda take: take.process == process and not self._is_closed)
        if state == "dead":
            self._taken = {ticket: take for ticket, take in self._taken.items() if take.process != process}
        self._note_change()

    def _give_back_unreturned(self, is_given_up: Callable[[_Take], bool]) -> None:
        for ticket, take in reversed(list(self._taken.items())):
            if not take.may_have_returned and is_given_up(take):
                self.give_back(ticket)

    def _give_up_on_puts(self, producer: bytes, *, is_dead: bool) -> None:
        for ticket, put in list(self._staged.items()):
            if put.producer != producer or put.is_published:
                continue
            if put.may_have_returned:
                put.is_published = True
            else:
                self._set_aside[ticket] = self._staged.pop(ticket)
                self._reserved -= len(put.items)
        if is_dead:
            self._set_aside = {ticket: put for ticket, put in self._set_aside.items() if put.producer != producer}
        self._release_published()

    async def _sweep(self) -> None:
        while self._tasks or self._staged or self._set_aside or self._taken or self._strays:
            await asyncio.sleep(_SWEEP_S)
            now = time.monotonic()
            for name in [name for name, task in self._tasks.items() if not task.ledger.is_needed]:
                # The cycle through its attempts would keep the items until the garbage collector next ran.
                self._tasks.pop(name).ledger.attempts.clear()
            self._keep_to_budget()
            due = [name for name, task in self._tasks.items() if task.due_at <= now]
            for task in (self._tasks[name] for name in due):
                if task.ledger.is_closed:
                    task.due_at = now + min((now - task.known_since) / 4, _LONGEST_PAUSE_S)
                if ((log := task.ledger.log).recent or log.unmeasured) and now - task.known_since > _SWEEP_S:
                    self._start_chore(log, _store_and_measure, log)
            questions = self._by_owner(due)
            for put in (self._set_aside | self._staged).values():
                if now - put.staged_at > _SWEEP_S:
                    questions.setdefault(put.producer, [])
            for take in self._taken.values():
                if now - take.taken_at > _SWEEP_S:
                    questions.setdefault(take.process, [])
            for process, attempts in questions.items():
                self._start_chore(process, self._ask, process, attempts)
            for owner, strays in self._strays.by_owner().items():
                self._start_chore(("strays", owner), self._ask_about_strays, owner, strays)

    def _keep_to_budget(self) -> None:
        for task in self._tasks.values():
            if task.ledger.is_cut:
                task.ledger.cut()
        if self._beyond_budget():
            self._start_chore("room", self._give_way)

    def _beyond_budget(self) -> list[Ledger]:
        """Returns the largest logs, without which the rest take no more than the queue may keep in any case."""
        whole = sorted((it.ledger for it in self._tasks.values() if not it.ledger.is_cut), key=lambda it: it.log.size)
        sizes = list(itertools.accumulate(ledger.log.size for ledger in whole))
        return whole[bisect.bisect_right(sizes, _native.lineage_store_budget()) :]

    async def _give_way(self) -> None:
        if any(map(_is_short_of_room, await asyncio.to_thread(_native.reports))):
            for ledger in self._beyond_budget():
                ledger.cut()

    def _start_chore(self, key: object, chore: Callable[..., Coroutine[Any, Any, None]], *arguments: Any) -> None:
        """Runs it apart from any call, unless the last one with this key is still running."""

        async def run() -> None:
            try:
                with contextlib.suppress(RayError):  # The store is full, say. The next sweep tries again.
                    await chore(*arguments)
            finally:
                del self._chores[key]

        if key not in self._chores:
            self._chores[key] = asyncio.create_task(run(), context=contextvars.Context())


def _is_short_of_room(node: NodeReport) -> bool:
    """Whether its store and its disk together are over half full. The other half is for what comes before a cut."""
    return node["room_bytes"] is not None and node["room_bytes"] < node["memory_bytes"] + node["spilled_bytes"]


def _is_new(attempt: Attempt) -> bool:
    return attempt.is_running and not attempt.has_read


def _is_in_doubt(attempt: Attempt) -> bool:
    """A retry is given whatever a lost attempt goes on taking, but not what one takes after it has raised."""
    return _is_new(attempt) or (attempt.is_running and attempt.ledger.may_retry_errors)


def _store_first(items: list[Any], start: int) -> Part:
    """Items that are not stored are not measured either, so a burst that does not fit goes in by halves."""
    try:
        return Part(treadle.put(items), start, start + len(items))
    except OutOfDiskError:
        if len(items) == 1:
            raise
    return _store_first(items[: len(items) // 2], start)


async def _store_and_measure(log: Log) -> None:
    if log.recent:
        log.note_stored(await asyncio.to_thread(_store_first, log.recent.copy(), log.recent_start))
    pending = set()
    for part in list(log.unmeasured):
        size, unknown = _native.size_with_contents(part.ref)
        log.note_size(part, size + _RECORD_BYTES, is_final=not unknown)
        pending.update(unknown)
    # This has their owners say how large they are, for the next sweep.
    await asyncio.to_thread(treadle.wait, list(pending), num_returns=len(pending), timeout=0, fetch_local=False)


QUEUE_ACTOR = treadle.remote(max_concurrency=_CONCURRENCY)(_QueueActor)
