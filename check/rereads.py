"""Rereads each object that a driver was told is lost, so that the history tells a transient error from a final loss."""

import threading
import time
from dataclasses import dataclass

from check import client
from check.client import Named
from check.history import HEAL_S

_FIRST_DELAY_S = HEAL_S + 1
# With the delay doubling each time, the last try comes after three minutes, which outlasts the longest fault.
_TRIES = 5


@dataclass
class _Lost:
    target: Named
    due: float
    tries: int = 0


class Rereads:
    """Tries each object with exponential backoff until it gets a value, and once more when the faults are over."""

    def __init__(self) -> None:
        self._lost: dict[str, _Lost] = {}
        self._finishing = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()
        client.LOSS_LISTENERS.append(self._add)

    def finish(self, seconds: float) -> bool:
        """Makes the last reads, and returns whether they ended in time."""
        self._finishing.set()
        self._thread.join(seconds)
        return not self._thread.is_alive()

    def _add(self, target: Named) -> None:
        self._lost.setdefault(target.name, _Lost(target, time.monotonic() + _FIRST_DELAY_S))

    def _run(self) -> None:
        is_last = False
        while not is_last:
            is_last = self._finishing.wait(0.5)
            for lost in self._lost.copy().values():
                if is_last or lost.due < time.monotonic():
                    self._try(lost)

    def _try(self, lost: _Lost) -> None:
        lost.tries += 1
        if client.get([lost.target], again=True) or lost.tries == _TRIES:
            del self._lost[lost.target.name]
        lost.due = time.monotonic() + _FIRST_DELAY_S * 2**lost.tries
