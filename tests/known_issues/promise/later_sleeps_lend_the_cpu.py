"""Three tasks on a node with one CPU each make a future, and then sleep five times. None of them waits for its future, so
they must run one at a time. The control makes no future.
"""

import sys
import time
import traceback

import treadle
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv


def task(pending):
    if not CONTROL:
        pending[0].future()
    began = time.monotonic()
    for _ in range(5):
        time.sleep(0.5)
    return began, time.monotonic()


def main():
    with connected_fleet(1, cpus=1):
        never = treadle.remote(resources={"absent": 1})(lambda: None).remote()
        runs = treadle.get([treadle.remote(task).remote([never]) for _ in range(3)], timeout=60)
    most = max(sum(began <= moment < ended for began, ended in runs) for moment, _ in runs)
    return most > 1 and f"{most} tasks ran at once on a node with one CPU"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the tasks ran one at a time")
    sys.exit(1 if problem else 0)
