"""A deterministic task with a large argument makes a result. Every disk is then full for a moment, and has room again
before both of the result's nodes are killed together. The result must be computed again. The control fills no disk.
"""

import contextlib
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import KIB, MIB
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv


@treadle.remote
def shorten(data):
    return data[: 200 * KIB]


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
    with Fleet(object_store_memory="8MiB") as fleet:
        disks = [fleet.add_disk(100 * MIB) for _ in range(4)]
        home, *doomed = (fleet.start(dir=disk.path / "node")[0] for disk in disks)
        with treadle.init(home.address):
            argument = treadle.put(bytes(MIB))
            treadle.wait([argument])
            result = stored_away_from_home(fleet, shorten, argument)
            del argument
            filled, others = [] if CONTROL else disks, []
            for disk in filled:
                disk.fill()
            with contextlib.suppress(treadle.exceptions.OutOfDiskError):
                for _ in range(20):
                    others.append(treadle.put(bytes(2 * MIB)))
                    treadle.get(others[-1])
            others.clear()
            for disk in filled:
                (disk.path / "filler").unlink()
            time.sleep(3)
            fleet.kill(*doomed)
            try:
                assert treadle.get(result, timeout=60) == bytes(200 * KIB)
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
