"""A task in a long native call is cancelled by force, in a worker whose earlier task has left a child that the driver
needs. The call must stop. In the control the earlier tasks leave no children.
"""

import hashlib
import os
import sys
import time
import traceback

import psutil

import treadle
from support.fleets import connected_fleet
from support.signals import Log

CONTROL = "--control" in sys.argv


def leave_a_child():
    return os.getpid(), CONTROL or treadle.remote(resources={"absent": 1})(lambda: None).remote()


def compute(log):
    log.add(os.getpid())
    hashlib.pbkdf2_hmac("sha512", b"", b"", 10**9)


def main():
    with connected_fleet(1, cpus=1) as fleet:
        earlier = []
        while len({pid for pid, _ in earlier}) == len(earlier):
            earlier.append(treadle.get(treadle.remote(leave_a_child).remote()))
        log = Log(fleet.folder / "log")
        ref = treadle.remote(compute).remote(log)
        worker = psutil.Process(int(log.wait_for(1)[0]))
        time.sleep(1)
        treadle.cancel(ref, force=True)
        treadle.wait([ref], timeout=30)
        time.sleep(8)
        is_computing = worker.is_running() and worker.status() == psutil.STATUS_RUNNING
    return is_computing and "a native call was still computing 8 s after its task had been cancelled by force"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the call stopped")
    sys.exit(1 if problem else 0)
