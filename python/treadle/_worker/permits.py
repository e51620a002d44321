"""Keeps the workers of a job with an id or retries, and all that they start, from running while another life might.

The node gives each such worker a time until which it may run. The zygote enforces that, since the node may be paused.
A worker is suspended and not killed, because nothing may have replaced its life, and an actor's state has no copy.
"""

from __future__ import annotations

import contextlib
import os
import signal
import time

from treadle._worker import descendants

# A sleep does not count the time for which the machine is suspended. And something else may continue a stopped process.
_LOOK_EVERY_SECONDS = 0.1


class Permits:
    def __init__(self) -> None:
        self._ends_at: dict[int, float] = {}
        self._held: set[int] = set()  # These have yet to be forked.
        self._suspended: set[int] = set()

    def hold(self, worker: int) -> None:
        # A pause of the node's process group does not reach the workers, so it must not reach their warden.
        if os.getpgid(0) != os.getpid():
            os.setpgid(0, 0)
        self._ends_at[worker] = 0.0
        self._held.add(worker)

    def permit(self, worker: int, microseconds: int) -> None:
        if worker in self._ends_at:
            self._ends_at[worker] = microseconds / 1e6

    def is_held(self, worker: int) -> bool:
        return worker in self._held

    def forget(self, worker: int) -> None:
        self._ends_at.pop(worker, None)
        self._held.discard(worker)
        self._suspended.discard(worker)

    def take_permitted(self) -> list[int]:
        """Returns the workers that may now be forked."""
        permitted = self._held - self._lapsed()
        self._held -= permitted
        return sorted(permitted)

    def enforce(self) -> float | None:
        """Suspends and resumes workers. Returns the time after which this must be called again, if any."""
        lapsed = self._lapsed() - self._held
        _signal(self._suspended - lapsed, signal.SIGCONT)
        _signal(lapsed, signal.SIGSTOP)
        self._suspended = lapsed
        return _LOOK_EVERY_SECONDS if self._ends_at else None

    def _lapsed(self) -> set[int]:
        now = time.clock_gettime(time.CLOCK_BOOTTIME)
        return {worker for worker, ends_at in self._ends_at.items() if ends_at <= now}


def _signal(workers: set[int], number: int) -> None:
    """A process may start another, or leave an orphan, meanwhile. So the search goes on until it has no news."""
    signalled: set[int] = set()
    while workers:
        count = len(signalled)
        for pid in descendants.of_workers(workers):
            if pid not in signalled:
                signalled.add(pid)
                with contextlib.suppress(OSError):
                    os.kill(pid, number)
        if len(signalled) == count or number == signal.SIGCONT:
            return
