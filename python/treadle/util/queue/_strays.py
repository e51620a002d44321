"""Fails the retry of a call whose lost attempt may have been given items that no ledger has.

An actor's thread or coroutine that belongs to no call may read for itself, or for any call that is running, and nothing
shows which. Its items cannot be given again, since that would double those of a background reader. So the queue notes
the *bystanders* of each such read. If one of them is lost, its retry fails when the queue is next read beside it.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TypeVar

from treadle import _native
from treadle.exceptions import DuplicateAttemptError
from treadle.util.queue._ledgers import Ancestry, Fate, Prospect

T = TypeVar("T")

_MISSED = (
    "An earlier attempt at this call was lost after a thread or a coroutine of its actor had read the queue, and those "
    "items may have been for the call. They cannot be given again. Have the call read the queue itself, or give it "
    "max_task_retries=0."
)


class FailedBystandersError(Exception):
    """The read has done nothing. Its argument is the tasks that must fail before it is made again."""


class Strays:
    def __init__(self) -> None:
        # For each task, its attempts that were bystanders of a read, each with its owner.
        self._attempts: dict[str, dict[bytes, bytes]] = {}
        self._lost: set[bytes] = set()

    def __bool__(self) -> bool:
        return bool(self._attempts)

    def note(self, bystanders: Ancestry) -> None:
        for task, owner, name, *_ in bystanders:
            self._attempts.setdefault(task, {})[name] = owner

    def by_owner(self) -> dict[bytes, list[tuple[str, bytes]]]:
        return _by_owner((owner, task, name) for task, its in self._attempts.items() for name, owner in its.items())

    def rivals_of(self, attempts: Ancestry) -> dict[bytes, list[tuple[str, bytes]]]:
        """Returns the other attempts at these tasks that may have been lost."""
        rivals = ((task, name, it) for task, _, name, *_ in attempts for it in self._attempts.get(task, {}).items())
        return _by_owner(
            (owner, task, other) for task, name, (other, owner) in rivals if other != name and other not in self._lost
        )

    def learn(self, attempts: list[tuple[str, bytes]], answers: Sequence[tuple[str, str]]) -> None:
        """An attempt that has raised has used its items up, and its retry reads on."""
        for (task, name), (fate, prospect) in zip(attempts, answers, strict=False):
            if name not in (noted := self._attempts.get(task, {})):
                continue
            if prospect != Prospect.UNDECIDED or fate == Fate.RAISED:
                del noted[name]
                self._lost.discard(name)
                if not noted:
                    del self._attempts[task]
            elif fate == Fate.LOST:
                self._lost.add(name)

    def check(self, reader: Ancestry, bystanders: Ancestry) -> None:
        """A rival whose owner has not answered counts as lost."""

        def with_rivals(attempts: Ancestry) -> list[str]:
            return [task for task, _, name, *_ in attempts if self._attempts.get(task, {}).keys() - {name}]

        if with_rivals(reader):
            raise DuplicateAttemptError(_MISSED)
        if tasks := with_rivals(bystanders):
            raise FailedBystandersError(tasks)


def _by_owner(attempts: Iterable[tuple[bytes, str, bytes]]) -> dict[bytes, list[tuple[str, bytes]]]:
    questions = defaultdict(list)
    for owner, task, name in attempts:
        questions[owner].append((task, name))
    return questions


async def beside_calls(read: Callable[[Ancestry], Awaitable[T]]) -> T:
    """Makes a read with this thread's bystanders, and fails those that the queue names.

    The read itself goes on, since an error could end a thread that the actor needs, or leave the call waiting for it.
    """
    failed: set[str] = set()
    while True:
        try:
            return await read([it for it in _native.bystanders() if it[0] not in failed])
        except FailedBystandersError as error:
            tasks = getattr(error, "cause", error).args[0]
        error_of_call = DuplicateAttemptError(_MISSED)
        elsewhere = {task for task in tasks if not _native.fail_call(task, error_of_call)}
        if not elsewhere.isdisjoint(task for task, *_ in _native.bystanders()):
            raise error_of_call  # This is a task that such a thread has submitted, and the call is in another process.
        failed.update(tasks)
