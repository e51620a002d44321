# shows: sometimes
"""A remote driver reads a large value over a slow link that has no fault, while it also waits for a running task. The
waiter must get the task's result, but it can get an error that is not final, and the read can stall. In the control the
value is small.
"""

import faulthandler
import os
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually

CONTROL = "--control" in sys.argv
SIZE = 1000 if CONTROL else 8_000_000
MBIT_S = 1


def main():
    with Fleet(networked=True) as fleet:
        address, signal = fleet.start(2)[0].address, fleet.folder / "go"
        os.environ.update(fleet.remote_environment())
        with treadle.init(address=address):
            value = treadle.remote(lambda: os.urandom(SIZE)).remote()
            treadle.wait([value], fetch_local=False)
            waiter = treadle.remote(lambda: eventually(signal.exists, within_s=300)).remote().future()
            fleet.network.throttle(fleet.outside, MBIT_S)
            treadle.get(value)
            time.sleep(8)  # The error can come some seconds after the read has ended.
            signal.touch()
            error = waiter.exception(timeout=60)
            return error and f"a waiter for a healthy task got {type(error).__name__}: {str(error)[:140]}"


if __name__ == "__main__":
    faulthandler.dump_traceback_later(130, exit=True)  # The read should take 64 s.
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the waiter got its result")
    sys.exit(1 if problem else 0)
