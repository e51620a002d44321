"""Keeps a function that wakes from a pause from running on before it is known whether its attempt still counts.

A superseded attempt is halted by a message, and the function would win the race with that message, since whatever it
was waiting for has long happened. Python runs a signal's handler before any more of the main thread's code. The
attempts that were queued here or on the node have been superseded too, so those that start next are held as well.
"""

from __future__ import annotations

import os
import signal
import time

from treadle import _native

# No attempt is superseded in a shorter pause. Tools that limit CPU time stop a process many times a second.
_SHORTEST_PAUSE_S = 1
# A rerun that is merely no longer wanted is not halted, and goes on after this long.
_HALTED_WITHIN_S = 5


def hold_functions_that_wake() -> None:
    worker, continued_at, woke_at = os.getpid(), float("-inf"), float("-inf")

    def on_continued(_number: int, _frame: object) -> None:
        nonlocal continued_at, woke_at
        previous, continued_at = continued_at, time.monotonic()
        if os.getpid() == worker and continued_at - previous >= _SHORTEST_PAUSE_S:
            woke_at = continued_at
            _native.check_before_tasks(before_task)
            _hold_if_superseded()

    def before_task() -> None:
        if time.monotonic() - woke_at < _HALTED_WITHIN_S:
            _hold_if_superseded()
        else:
            _native.check_before_tasks(None)

    signal.signal(signal.SIGCONT, on_continued)
    signal.siginterrupt(signal.SIGCONT, False)


def _hold_if_superseded() -> None:
    task = _native.current_task()
    if task is not None and task.is_superseded():
        time.sleep(_HALTED_WITHIN_S)
