"""A job has eight actors of one CPU on a node with two CPUs, so two run and six wait their turn. Its driver is paused for 20 s, twice (a partition
shows the same). After each pause two MORE of the waiting actors start, beside those that live on, and stay for good: six actors of one job then run
calls at once on two CPUs. That breaks O14 ("One job never exceeds a node's CPUs"); only "other jobs may use" a silent job's CPUs (docs/cluster.md).
A program that limits memory through `num_cpus` overloads its nodes. `--control` pauses for 8 s.

Cause: `Executor::review_actors` in node/executor/intake.rs lends the CPUs of a silent owner's actors, and hands that owner's queued tasks back so that
they cannot take them. But `on_lease_granted` does not end the loan, which lasts until the next tick. The owner sends the constructors again as soon
as it is back, and they take the lent CPUs.
"""

import os
import subprocess
import sys
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "two actors run on two CPUs"


@treadle.remote(num_cpus=1)
class Model:
    def work(self, seconds):
        began = time.monotonic()
        time.sleep(seconds)
        return began, time.monotonic()


def main():
    with Fleet(cpus=2) as fleet:
        [node] = fleet.start(1)
        with treadle.init(node.address):
            models = [Model.remote() for _ in range(8)]
            first = [model.work.remote(0) for model in models]
            treadle.wait(first, num_returns=2, timeout=60)
            assert len(treadle.wait(first, num_returns=8, timeout=3)[0]) == 2
            for _ in range(2):
                subprocess.run(
                    f"kill -STOP {os.getpid()}; sleep {8 if CONTROL else 20}; kill -CONT {os.getpid()}",
                    shell=True,
                    check=True,
                )
                time.sleep(5)
            spans = treadle.get(treadle.wait([model.work.remote(3) for model in models], num_returns=8, timeout=15)[0])
            most = max(sum(began <= moment < ended for began, ended in spans) for moment, _ in spans)
            return (
                most > 2 and f"{most} actors of one CPU each, all of one job, run calls at once on a node with 2 CPUs"
            )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
