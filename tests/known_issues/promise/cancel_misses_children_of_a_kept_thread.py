"""A task submits its child through a thread that its module keeps. It is cancelled, with `recursive=True`, and the child
must stop. It does not if an earlier task of that worker has started the thread. The control has no earlier task.
"""

import queue
import sys
import threading
import time
import traceback

import treadle
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv


@treadle.remote(num_cpus=0)
def child(path, steps):
    for _ in range(steps):
        path.touch()
        time.sleep(0.1)


def serve():
    while True:
        sys.refs.put(child.remote(*sys.orders.get()))


@treadle.remote
def parent(path, steps):
    if not hasattr(sys, "orders"):
        sys.orders, sys.refs = queue.Queue(), queue.Queue()
        threading.Thread(target=serve, daemon=True).start()
    sys.orders.put((path, steps))
    treadle.get(sys.refs.get())


def main():
    with connected_fleet(1) as fleet:
        path = fleet.folder / "touched"
        if not CONTROL:
            treadle.get(parent.remote(path, 0))
            time.sleep(0.3)
        ref = parent.remote(path, 1000)
        while not path.exists():
            time.sleep(0.05)
        treadle.cancel(ref, recursive=True)
        time.sleep(6)
        return time.time() - path.stat().st_mtime < 1 and "the child still runs 6 s after its parent was cancelled"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok")
    sys.exit(1 if problem else 0)
