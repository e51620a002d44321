"""150 tasks with a timeout each leave a thread, on a node with two CPUs. Each gets a new worker, which then waits 20 s for
its thread, so the node has a process for every such task of the last 20 s. In the control the threads are daemons.
"""

import os
import sys
import threading
import time
import traceback

import treadle
from support import MIB
from support.processes import is_gone

CONTROL = "--control" in sys.argv
MOST_WORKERS = 20


@treadle.remote(timeout=60)
def leave_a_thread():
    threading.Thread(target=time.sleep, args=(600,), daemon=CONTROL).start()
    return os.getpid()


def main():
    with treadle.init(num_cpus=2, object_store_memory=100 * MIB):
        pids = set(treadle.get([leave_a_thread.remote() for _ in range(150)]))
        time.sleep(8)
        left = sum(not is_gone(pid) for pid in pids)
        return left > MOST_WORKERS and f"{left} workers are left"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: few workers are left")
    sys.exit(1 if problem else 0)
