# shows: sometimes
"""A task submits a deterministic child with one copy, and returns its ref while it is pending. The node that has both is
killed as soon as the driver has seen the child ready. The child must be computed again on another node, but nothing
makes its readiness wait until the driver has its lineage. The control waits for a second before the kill.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv
SIZE, ROUNDS = 300_000, 4


def child():
    return b"x" * SIZE


def parent(there):
    ref = treadle.remote(child).options(copies=1, scheduling_strategy=there).remote()
    return [ref]


def is_lost_for_good(ref):
    deadline = time.monotonic() + 60
    while True:
        try:
            assert treadle.get(ref, timeout=40) == child()
            return False
        except treadle.exceptions.ObjectLostError as error:
            if error.is_final:
                return True
        assert time.monotonic() < deadline
        time.sleep(1)


def main():
    with Fleet() as fleet:
        first, *victims = fleet.start(1 + ROUNDS)
        treadle.init(address=first.address)
        lost = 0
        for node in victims:
            there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
            [ref] = treadle.get(treadle.remote(parent).options(scheduling_strategy=there).remote(there))
            treadle.wait([ref], fetch_local=False)
            time.sleep(1 if CONTROL else 0)
            fleet.kill(node)
            lost += is_lost_for_good(ref)
        treadle.shutdown()
    return lost and f"{lost} of {ROUNDS} results of a deterministic task are lost for good"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: every result was computed again")
    sys.exit(1 if problem else 0)
