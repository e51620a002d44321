"""A task submits a chain of two deterministic tasks, and returns the last one's ref. The machine that has both that worker
and the result's only copy then loses power, and stays off. The result must be computed again within a minute. The control
starts the machine again.
"""

import sys
import time
import traceback

import treadle
from drills.waiters import pinned
from support import KIB
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv


def main():
    with connected_fleet(3, networked=True) as fleet:
        doomed = fleet.members[2]
        there = NodeAffinitySchedulingStrategy(doomed.node_id, soft=True)
        child = treadle.remote(copies=1, num_cpus=0, scheduling_strategy=there)(lambda _: bytes(300 * KIB))
        [result] = treadle.get(pinned(treadle.remote(lambda: [child.remote(child.remote(None))]), doomed).remote())
        treadle.wait([result], fetch_local=False)
        fleet.power_off(doomed.host)
        if CONTROL:
            doomed.host.reset_connections()
            fleet.network.plug_in(doomed.host)
            fleet.restart(doomed)
        deadline = time.monotonic() + 60
        while True:
            try:
                assert treadle.get(result, timeout=40) == bytes(300 * KIB)
                return None
            except treadle.exceptions.ObjectLostError as error:
                if error.is_final or time.monotonic() > deadline:
                    return f"the result was not computed again: {error}"
                time.sleep(1)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the result was computed again")
    sys.exit(1 if problem else 0)
