"""A task with `max_retries=1` needs 500 MiB. Its worker is killed once. The retry is too large for its node of 300 MiB, and a node of
2 GiB is idle.

A task killed for memory reruns "on a larger node without spending a retry. It fails only if it fits nowhere or has `max_retries=0`" (S8).
But it fails with `OutOfMemoryError`. `--control` leaves out the first kill.

Cause: `act_on_result` (owner/tasks/results.rs) asks for `retries_left > 0`, and not `template.retries > 0`, before `move_to_larger_node`.
"""

import os
import signal
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv
OK = "the task finished on the larger node"


@treadle.remote(max_retries=1)
def work(started):
    if not started.is_symlink():
        started.symlink_to(str(os.getpid()))
        time.sleep(3)
    return len([(b"x" * (10 << 20), time.sleep(0.03)) for _ in range(50)])


def main():
    with Fleet() as fleet:
        [small], _ = fleet.start(memory="300MiB"), fleet.start(memory="2GiB")
        started = fleet.folder / "started"
        with treadle.init(small.address):
            ref = work.options(scheduling_strategy=NodeAffinitySchedulingStrategy(small.node_id, soft=True)).remote(
                started
            )
            eventually(started.is_symlink)
            if not CONTROL:
                os.kill(int(os.readlink(started)), signal.SIGKILL)
            try:
                assert treadle.get(ref, timeout=60) == 50
            except treadle.exceptions.OutOfMemoryError as error:
                return str(error)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
