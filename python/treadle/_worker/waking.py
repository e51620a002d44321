"""Keeps a function that wakes from a pause from running on before it is known whether its attempt still counts.

A superseded attempt is halted by a message, and the function would win the race with that message, since whatever it
was waiting for has long happened. Python runs a signal's handler before any more of the main thread's code.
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
    worker, woke_at = os.getpid(), float("-inf")

    def on_continued(_number: int, _frame: object) -> None:
        nonlocal woke_at
        previous, woke_at = woke_at, time.monotonic()
        task = _native.current_task() if os.getpid() == worker else None
        if task is not None and woke_at - previous >= _SHORTEST_PAUSE_S and task.is_superseded():
            time.sleep(_HALTED_WITHIN_S)

    signal.signal(signal.SIGCONT, on_continued)
    signal.siginterrupt(signal.SIGCONT, False)
