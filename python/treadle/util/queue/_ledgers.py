"""What each task has taken from a queue, so that its retry can be given the same.

A task that may run twice reads through a `Ledger`, which is a log that all its attempts share. Each `Attempt` has its
own position there, and draws from the ledger's source only at the log's end. So attempts never split the items between
them, even if they run at once. The source is the queue, or the attempt that started the task. Once the task has its
outcome, what the attempt that counts has not read goes back to the source.

A reader may never end, so the largest log is cut when room is short, and its task then cannot run again.

Nothing here waits. The queue's actor asks the tasks' owners what has become of the attempts, and reports it here.
"""

from __future__ import annotations

import bisect
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from enum import StrEnum
from typing import Any, Protocol

import treadle

# The attempts on whose behalf a reader is running, as `_native.ancestry` gives them.
Ancestry = Sequence[tuple[str, bytes, bytes, bool, bool]]


class Fate(StrEnum):
    """As in `protocol/task.rs`."""

    RUNNING = "Running"
    REPEATING = "Repeating"
    RAISED = "Raised"
    LOST = "Lost"
    COUNTED = "Counted"


class Prospect(StrEnum):
    UNDECIDED = "Undecided"
    MAY_RERUN = "MayRerun"
    OVER = "Over"


class Source(Protocol):
    def available(self) -> int: ...

    def take(self, count: int) -> list[Any]: ...

    def put_back(self, items: list[Any]) -> None: ...


class Items(deque[Any]):
    """The items that nobody has taken."""

    def available(self) -> int:
        return len(self)

    def take(self, count: int) -> list[Any]:
        return [self.popleft() for _ in range(count)]

    def put_back(self, items: list[Any]) -> None:
        self.extendleft(reversed(items))


@dataclass(eq=False, slots=True)
class Part:
    """Consecutive items of a log, which are in the object store."""

    ref: treadle.ObjectRef[list[Any]]
    start: int
    stop: int
    size: int = 0


class Log:
    """A list whose older items are in the object store, which can spill them. A long read must not fill the actor."""

    def __init__(self) -> None:
        self.first = 0  # The items before this position have been dropped.
        self.size = 0  # The bytes that the parts keep alive.
        self.recent: list[Any] = []
        self.recent_start = 0
        self.unmeasured: set[Part] = set()
        self._parts: list[Part] = []
        self._loaded: tuple[Part | None, list[Any]] = (None, [])

    def note_stored(self, part: Part) -> None:
        if part.start == self.recent_start:  # Otherwise some of its items have been dropped meanwhile.
            self._parts.append(part)
            self.unmeasured.add(part)
            self._drop_recent_before(part.stop)

    def note_size(self, part: Part, size: int, *, is_final: bool) -> None:
        if part in self.unmeasured:
            self.size, part.size = self.size + size - part.size, size
            if is_final:
                self.unmeasured.remove(part)

    def drop_before(self, position: int) -> None:
        self.first = max(self.first, position)
        count = bisect.bisect_right(self._parts, position, key=lambda part: part.stop)
        self.size -= sum(part.size for part in self._parts[:count])
        self.unmeasured.difference_update(self._parts[:count])
        del self._parts[:count]
        self._loaded = None, []
        self._drop_recent_before(max(position, self.recent_start))

    def read(self, start: int, stop: int) -> list[Any]:
        items: list[Any] = []
        while (position := start + len(items)) < stop:
            held, first = self.recent, self.recent_start
            if position < first:
                part = self._parts[bisect.bisect_right(self._parts, position, key=lambda part: part.stop)]
                if part is not self._loaded[0]:
                    self._loaded = part, treadle.get(part.ref)
                held, first = self._loaded[1], part.start
            items += held[position - first : stop - first]
        return items

    def _drop_recent_before(self, position: int) -> None:
        del self.recent[: position - self.recent_start]
        self.recent_start = position


class Attempt:
    """One attempt's place in its task's log. It is the source of the tasks and actors that it starts, too."""

    def __init__(self, ledger: Ledger, owner: bytes) -> None:
        self.ledger, self.owner = ledger, owner
        self.fate = Fate.RUNNING
        self.is_rerun = self.has_read = False
        self.position = 0
        self.returned = Items()  # These were taken and given back, and come before the rest of the log.

    @property
    def is_running(self) -> bool:
        return self.fate in (Fate.RUNNING, Fate.REPEATING)

    @property
    def has_missed_items(self) -> bool:
        return self.is_running and self.position < self.ledger.log.first

    def available(self) -> int:
        if self._is_bypassed():
            return self.ledger.source.available()
        unread = len(self.returned) + self.ledger.end - self.position
        return unread if self.ledger.is_closed else unread + self.ledger.source.available()

    def take(self, count: int) -> list[Any]:
        ledger = self.ledger
        if self._is_bypassed():
            return ledger.source.take(count)
        returned = min(count, len(self.returned))
        stop = self.position + count - returned
        if stop > ledger.end:
            ledger.log.recent += ledger.source.take(stop - ledger.end)
            ledger.end = stop
        logged = ledger.log.read(self.position, stop)
        self.position, self.has_read = stop, True
        return self.returned.take(returned) + logged

    def put_back(self, items: list[Any]) -> None:
        is_past_them = self._is_bypassed() or self.fate is Fate.RAISED
        (self.ledger.source if is_past_them else self.returned).put_back(items)

    @property
    def is_refused(self) -> bool:
        return self.fate in (Fate.RAISED, Fate.LOST) and not self._is_bypassed()

    def _is_bypassed(self) -> bool:
        """Whether what the attempt has left running reads for itself. An actor keeps what a failed call started."""
        if self.fate is Fate.RAISED:
            return self.ledger.is_in_actor
        return self.fate is Fate.COUNTED and self.ledger.is_closed


class Ledger:
    def __init__(self, task: str, source: Source, may_retry_errors: bool, is_in_actor: bool) -> None:
        self.task = task
        self.source, self.may_retry_errors, self.is_in_actor = source, may_retry_errors, is_in_actor
        self.log = Log()
        self.end = 0
        self.attempts: dict[bytes, Attempt] = {}
        self.prospect = Prospect.UNDECIDED
        # Whether the task has its outcome. A rerun is given what the task was, and nothing more.
        self.is_closed = False
        # Where the last attempt that raised left off.
        self._start: tuple[int, list[Any]] = (0, [])

    @property
    def may_give_back(self) -> bool:
        """Whether an attempt is known that may not count, or that has been given items back."""
        attempts = self.attempts.values()
        return not self.is_closed and (
            len(attempts) > 1 or any(it.fate is not Fate.RUNNING or it.returned for it in attempts)
        )

    def add(self, name: bytes, owner: bytes) -> None:
        self.attempts[name] = attempt = Attempt(self, owner)
        self._start_over(attempt)

    def learn(self, attempt: Attempt, fate: Fate, prospect: Prospect) -> None:
        if self.is_in_actor and prospect is not Prospect.UNDECIDED:
            # A constructor that runs again after it has finished repeats no result. It reads on, as after an error.
            fate, prospect = Fate.RAISED if fate is Fate.REPEATING else fate, Prospect.OVER
        if fate in (Fate.RUNNING, Fate.REPEATING) and not attempt.is_running:
            return  # A later answer has overtaken this one.
        attempt.is_rerun |= fate is Fate.REPEATING
        if attempt.is_rerun and fate is not Fate.REPEATING:
            fate = Fate.LOST
        if fate is Fate.RAISED and attempt.is_running and attempt.has_read and not self.is_closed:
            self._start = attempt.position, list(attempt.returned)
            for other in self.attempts.values():
                if not other.has_read:
                    self._start_over(other)
        attempt.fate, self.prospect = fate, prospect

    def close_if_decided(self, *, may_lend: bool) -> None:
        attempts = self.attempts.values()
        if self.is_closed or self.prospect is Prospect.UNDECIDED:
            return
        # A rerun of a task that is not known here only borrows items, as from a queue that was made for it.
        is_borrowing = may_lend and all(it.fate is Fate.REPEATING for it in attempts)
        if is_borrowing or any(it.is_running for it in attempts if it.has_read):
            return
        counted = [it for it in attempts if it.fate is Fate.COUNTED]
        position, returned = (counted[-1].position, list(counted[-1].returned)) if counted else self._start
        self.source.put_back(returned + self.log.read(max(position, self.log.first), self.end))
        self.end, self.is_closed = position, True

    @property
    def is_cut(self) -> bool:
        """Whether a new attempt would miss items. It is then refused, so the rest are not worth keeping either."""
        return self.log.first > self._start[0]

    def cut(self) -> None:
        """Drops the items that have been read. Those that a lost attempt has left may yet go back to the source."""
        positions = (it.position for it in self.attempts.values() if it.is_running)
        self.log.drop_before(self.end if self.is_closed else max(positions, default=self._start[0]))

    @property
    def is_needed(self) -> bool:
        may_be_rerun = self.prospect is not Prospect.OVER and not all(it.is_rerun for it in self.attempts.values())
        return may_be_rerun or not self.is_closed or any(it.is_running for it in self.attempts.values())

    def _start_over(self, attempt: Attempt) -> None:
        attempt.position, attempt.returned = self._start[0], Items(self._start[1])
