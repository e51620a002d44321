"""A task returns instances of two of the script's classes, and one holds a sentinel that its class's method refers to. Its worker has
since been sent that class as an argument. The node with the only copy is then killed, and the result must be computed again. In the
control the argument is left out.
"""

import dataclasses
import sys
import traceback

import treadle
from support import KIB, eventually
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

ABSENT = object()


class Row:
    def __init__(self):
        self.note = ABSENT


@dataclasses.dataclass
class Box:
    item: int

    def is_absent(self):
        return self.item is ABSENT


def main():
    with connected_fleet(1) as fleet:
        [node] = fleet.start(cpus=1)
        eventually(lambda: len(treadle.nodes()) == 2)
        there = treadle.remote(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True), copies=1)
        make = there(lambda _=None: (Row(), Box(1), bytes(300 * KIB)))
        treadle.get(make.remote(None if "--control" in sys.argv else Row()))
        treadle.wait([ref := make.remote()], fetch_local=False)
        fleet.kill(node)
        error = ref.future().exception(timeout=60)
        return error and f"the result was not computed again: {error}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the result was computed again")
    sys.exit(1 if problem else 0)
