# shows: sometimes
"""A node has 4 CPUs and 1 GiB. Each of 16 tasks takes 150 MiB and waits for a subtask that takes 500 MiB. So any task fits with its subtask.

"A task killed for memory reruns alone ... It fails only if it fits nowhere or has `max_retries=0`" (S8). But with no fault, and with
`max_retries=-1`, some subtasks fail with `OutOfMemoryError`. `--control` has each task take the 500 MiB itself, so tasks are killed too.

Cause: the monitor (executor/memory_monitor.rs) counts a waiting task only if it is at least as deep as the victim, as if all shallower
ones were its ancestors. So the parents of the other subtasks are neither competitors nor peers, and the victim counts as too large alone.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "every task finished"


def take(mib):
    return [(b"x" * (10 << 20), time.sleep(0.005)) for _ in range(mib // 10)]


def fit():
    data = take(500)
    time.sleep(0.3)
    return len(data)


subtask = treadle.remote(max_retries=-1)(fit)


@treadle.remote(max_retries=-1)
def parent():
    data = take(150)
    return len(data) + (fit() if CONTROL else treadle.get(subtask.remote()))


def main():
    with Fleet(cpus=4) as fleet:
        [node] = fleet.start(memory="1GiB")
        with treadle.init(node.address):
            failures = []
            for ref in [parent.remote() for _ in range(16)]:
                try:
                    treadle.get(ref, timeout=120)
                except treadle.exceptions.OutOfMemoryError as error:
                    failures.append(str(error).splitlines()[-1])
            if failures:
                return f"{len(failures)} of 16 tasks failed: {failures[0]}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
