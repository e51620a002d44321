"""A deterministic task is given a put that has a living actor's handle inside, and both of its result's copies
are then destroyed together. The result must be computed again. The control passes the handle as an argument of its own.
"""

import sys
import time
import traceback

import treadle
from drills.waiters import pinned
from support import KIB
from support.fleets import connected_fleet
from support.tasks import Keeper
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv


def stored_away_from_home(fleet, task, *arguments):
    """Returns a result that has neither of its copies on the first node."""
    home, *others = fleet.members
    tries = []
    for node in others * 3:
        before = home.metrics()["stored_parts"]
        there = task.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True))
        tries.append(there.remote(*arguments))
        treadle.wait(tries[-1:], fetch_local=False)
        time.sleep(1)
        if home.metrics()["stored_parts"] == before:
            return tries[-1]
    raise RuntimeError("Every result had a copy on the first node.")


def main():
    with connected_fleet(4) as fleet:
        home, *doomed = fleet.members
        task = treadle.remote(lambda settings, *_: settings["data"])
        progress, settings = pinned(Keeper, home).remote(), {"data": bytes(300 * KIB)}
        arguments = [treadle.put(settings), progress] if CONTROL else [treadle.put(settings | {"progress": progress})]
        treadle.wait(arguments[:1])
        result = stored_away_from_home(fleet, task, *arguments)
        del arguments
        time.sleep(1)
        fleet.kill(*doomed)
        try:
            assert treadle.get(result, timeout=60) == bytes(300 * KIB)
        except treadle.exceptions.ObjectLostError as error:
            return f"the result was not computed again: {error}"
    return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the result was computed again")
    sys.exit(1 if problem else 0)
