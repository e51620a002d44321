"""Makes a `SerializableLock` that a program's own function takes exclude every other task of the job.

Its copies would each exclude only their own worker's threads. That is all that Dask and xarray themselves want of one.
The holder is whoever has created the actor of the lock's name, and an actor ends with its creator.
"""

from __future__ import annotations

import contextlib
import sys
import time
from typing import Any

from dask.utils import SerializableLock

import treadle
from treadle._serialization import pickling

_POLL_SECONDS = 0.02
_PER_PROCESS_USERS = ("dask", "xarray")


class _Holding:
    pass


_HOLDING: Any = treadle.remote(num_cpus=0, scheduling_strategy="DEFAULT")(_Holding)


class _JobLock:
    """Stands for the `threading.Lock` within a `SerializableLock`."""

    def __init__(self, name: str, local: Any) -> None:
        self._name, self._local = name, local
        self._holding: Any = None
        self.locked = local.locked

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        deadline = time.monotonic() + (0 if not blocking else float("inf") if timeout < 0 else timeout)
        if not self._local.acquire(blocking, timeout):
            return False
        if sys._getframe(2).f_globals.get("__name__", "").partition(".")[0] in _PER_PROCESS_USERS:
            return True
        with contextlib.ExitStack() as undo:
            undo.callback(self._local.release)
            while not self._try_to_hold():
                if time.monotonic() >= deadline:
                    return False
                time.sleep(_POLL_SECONDS)
            undo.pop_all()
        return True

    def release(self, *_exception: object) -> None:
        holding, self._holding = self._holding, None
        if holding is not None:
            treadle.kill(holding)
        self._local.release()

    __enter__, __exit__ = acquire, release

    def _try_to_hold(self) -> bool:
        with contextlib.suppress(ValueError):  # The name is taken.
            self._holding = _HOLDING.options(name=self._name, namespace="treadle").remote()
        return self._holding is not None


def _restore(token: object) -> Any:
    lock = SerializableLock(token)
    lock.lock = _JobLock(f"lock-{token}", lock.lock)
    return lock


def install() -> None:
    pickling.serializers.setdefault(SerializableLock, lambda lock: (_restore, (lock.token,)))
