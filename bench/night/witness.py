"""Measures how late a core wakes a process that does nothing else, which is the delay that the machine itself adds.

    python witness.py CORE

It runs in a session of its own, so it competes with the nodes as another program would. When its input closes, it
prints its worst delay in milliseconds.
"""

import os
import select
import sys
import time

STEP_S = 0.02

if __name__ == "__main__":
    os.setsid()
    os.sched_setaffinity(0, {int(sys.argv[1])})
    worst, woke = 0.0, time.monotonic()
    while not select.select([sys.stdin], [], [], STEP_S)[0]:
        before, woke = woke, time.monotonic()
        worst = max(worst, woke - before - STEP_S)
    print(round(worst * 1000))
