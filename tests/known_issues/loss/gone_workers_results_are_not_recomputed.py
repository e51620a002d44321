# also: --refs-inside
"""A task returns the ref of an item of a deterministic generator, and its worker exits. The item's only copy is then
lost, and must be computed again. With `--refs-inside` the ref is that of a result which has a ref inside. The control
has a plain result.
"""

import os
import sys
import traceback

import treadle
from drills.waiters import pinned
from support import MIB, eventually
from support.fleets import connected_fleet
from support.processes import is_gone
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL, REFS_INSIDE = "--control" in sys.argv, "--refs-inside" in sys.argv


def items():
    yield bytes(MIB), None


def pair(refs):
    return bytes(MIB), refs


def main():
    with connected_fleet(3) as fleet:
        _, home, doomed = fleet.members
        there = treadle.remote(copies=1, scheduling_strategy=NodeAffinitySchedulingStrategy(doomed.node_id, soft=True))

        @treadle.remote(max_calls=1)
        def parent(refs):
            if CONTROL or REFS_INSIDE:
                return os.getpid(), there(pair).remote(None if CONTROL else refs)
            return os.getpid(), *there(items).remote()

        kept = treadle.put(7)
        pid, result = treadle.get(pinned(parent, home).remote([kept]))
        treadle.wait([result], fetch_local=False)
        eventually(lambda: is_gone(pid))
        fleet.kill(doomed)

        def outcome():
            try:
                return treadle.get(result)
            except treadle.exceptions.ObjectLostError as error:
                return error.is_final and error

        found = eventually(outcome, within_s=90)
        return isinstance(found, Exception) and "the result of a deterministic task is lost for good"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the result was computed again")
    sys.exit(1 if problem else 0)
