"""The condition variable of a future, as a single object.

`threading.Condition` is eight objects and over a kilobyte. Python's collector visits them all while every other thread
stands still, so a million futures would stop their process for seconds at a time.
"""

from __future__ import annotations

import _thread
import threading


class Latch(_thread.RLock):  # type: ignore[misc]
    """A condition that stays notified. It gets a `threading.Condition` only if a thread has to wait on it."""

    __slots__ = ("_condition", "_is_notified")

    def __init__(self) -> None:
        self._condition: threading.Condition | None = None
        self._is_notified = False

    def wait(self, timeout: float | None = None) -> bool:
        # A finalizer may wait on this too, and be notified, while the condition is being made.
        made = self._condition or threading.Condition(self)
        self._condition = condition = self._condition or made
        return self._is_notified or condition.wait(timeout)

    def notify_all(self) -> None:
        self._is_notified = True
        if self._condition is not None:
            self._condition.notify_all()
            self._condition = None
