"""Two tasks on a node with one CPU each make a future, and then sleep again and again. Neither waits for its future, so
they must run one at a time. The control makes no future.
"""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from support.fleets import connected_fleet
from support.signals import Log

CONTROL = "--control" in sys.argv


def task(pending, starts):
    if not CONTROL:
        pending[0].future()
    starts.add()
    for _ in range(60):
        if len(starts.lines()) == 2:
            return True
        time.sleep(0.5)
    return False


def main():
    with connected_fleet(1, cpus=1), tempfile.TemporaryDirectory() as folder:
        never = treadle.remote(resources={"absent": 1})(lambda: None).remote()
        starts = Log(Path(folder, "starts"))
        saw_both = treadle.get([treadle.remote(task).remote([never], starts) for _ in range(2)], timeout=120)
    return all(saw_both) and "two tasks ran at once on a node with one CPU"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the tasks ran one at a time")
    sys.exit(1 if problem else 0)
