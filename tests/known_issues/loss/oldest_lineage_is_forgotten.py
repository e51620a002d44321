"""A deterministic task's result is followed by 200,000 tasks, in chains, that each have nearly 1 KiB of arguments, and both
of its copies are then destroyed together. The disks have room, so it must be computed again. The control has only 2,000.
"""

import random
import sys
import time
import traceback

import treadle
from drills.waiters import pinned
from support import KIB
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv
STEPS = 2000 if CONTROL else 200_000


def noise(seed, size=300 * KIB):
    return random.Random(seed).randbytes(size)


def step(state, _):
    return state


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
        oldest = stored_away_from_home(fleet, treadle.remote(noise), "oldest")
        states, advance = [noise("state", 40 * KIB)] * 1000, pinned(treadle.remote(copies=1)(step), home)
        for _ in range(STEPS // len(states)):
            states = [advance.remote(state, bytes(950)) for state in states]
            treadle.wait(states, num_returns=len(states), fetch_local=False)
        fleet.kill(*doomed)
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            try:
                assert treadle.get(oldest, timeout=40) == noise("oldest")
                return None
            except treadle.exceptions.ObjectLostError as error:
                if error.is_final:
                    return f"after {STEPS} later tasks, a deterministic task's result is lost for good"
                time.sleep(1)
        raise TimeoutError("The result was neither computed again nor lost.")


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the result was computed again")
    sys.exit(1 if problem else 0)
