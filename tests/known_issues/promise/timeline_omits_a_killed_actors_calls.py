"""An actor is killed during three calls at once, and the timeline shows only one of them. With `--control` there is one call."""

import sys
import time

import treadle
from support import eventually
from support.fleets import connected_fleet

CALLS = 1 if "--control" in sys.argv else 3


@treadle.remote(num_cpus=0, max_concurrency=4)
class Sleeper:
    def __init__(self):
        self.sleeping = []

    def sleep(self):
        self.sleeping.append(None)
        time.sleep(600)

    def count(self):
        return len(self.sleeping)


with connected_fleet(1):
    sleeper = Sleeper.remote()
    calls = [sleeper.sleep.remote() for _ in range(CALLS)]
    eventually(lambda: treadle.get(sleeper.count.remote()) == CALLS)
    treadle.kill(sleeper)
    treadle.wait(calls, num_returns=CALLS)
    time.sleep(3)
    shown = sum(event["name"] == "Sleeper.sleep" for event in treadle.timeline())
print(f"{'ok' if shown == CALLS else 'BUG'}: the timeline shows {shown} of {CALLS} calls")
sys.exit(int(shown != CALLS))
