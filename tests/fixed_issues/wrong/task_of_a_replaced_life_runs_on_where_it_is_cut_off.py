"""A job with `--retries` has a long task on its own node, whose daemon is then paused. The task must be suspended with
the command before the next life begins on another node. `--control` kills the node instead.
"""

import os
import signal
import sys
import time
import traceback
from itertools import groupby

from faultkit import Fleet
from support import eventually
from support.command import run

PROGRAM = """
import os, sys, time, treadle
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

@treadle.remote
def write(path, life):
    while True:
        with open(path, "a") as ticks:
            print(life, file=ticks)
        time.sleep(0.02)

treadle.init()
here = NodeAffinitySchedulingStrategy(treadle.get_runtime_context().get_node_id(), soft=False)
treadle.get(write.options(scheduling_strategy=here).remote(sys.argv[1], os.getpid()))
"""


def main():
    with Fleet() as fleet:
        own, *_ = fleet.start(3)
        ticks = fleet.folder / "ticks"
        ticks.touch()

        def turns():
            return [life for life, _ in groupby(ticks.read_text().split())]

        run("submit", "--no-wait", "--retries=1", "--address", own.address, "--", sys.executable, "-c", PROGRAM, ticks)
        eventually(turns, 60)
        fleet.kill(own) if "--control" in sys.argv else os.kill(own.pid, signal.SIGSTOP)
        eventually(lambda: len(turns()) > 1, 90)
        time.sleep(2)
        if (count := len(turns())) > 2:
            return f"the tasks of two lives wrote in {count} turns"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the first life's task had ended before the second's began")
    sys.exit(1 if problem else 0)
