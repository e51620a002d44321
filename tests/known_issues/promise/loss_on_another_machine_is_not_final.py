"""The node that has a result's only copy is killed, on another machine than the driver's, and that machine stays up. The
result cannot be computed again, so its error must be final within 45 s. The control restarts the node.
"""

import sys
import time
import traceback

import treadle
from drills.waiters import pinned
from support.fleets import connected_fleet

CONTROL = "--control" in sys.argv


def main():
    with connected_fleet(2, networked=True) as fleet:
        holder = fleet.members[1]
        ref = pinned(treadle.remote(lambda: bytes(300_000)), holder, copies=1, max_retries=0).remote()
        assert treadle.wait([ref], timeout=30, fetch_local=False)[0]
        fleet.kill(holder)
        if CONTROL:
            fleet.restart(holder, "none")
        deadline = time.monotonic() + 45
        while time.monotonic() < deadline:
            try:
                treadle.get(ref, timeout=40)
            except treadle.exceptions.ObjectLostError as error:
                if error.is_final:
                    return None
                time.sleep(1)
            else:
                raise AssertionError("The result had another copy.")
    return "45 s after the only copy was destroyed, the error is not final"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the error was final")
    sys.exit(1 if problem else 0)
