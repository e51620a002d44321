"""A task returns an instance of a class that its subtask has defined. The node with the only copy is then killed, and the
result must be computed again. The class's id is made from the subtask's, and the rerun has a new subtask, so it has other bytes.
In the control the task defines the class itself.
"""

import sys
import traceback

import treadle
from support import KIB, eventually
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv


def token():
    class Token:
        pass

    return Token()


def make():
    return token() if CONTROL else treadle.get(treadle.remote(token).remote()), bytes(300 * KIB)


def main():
    with connected_fleet(1) as fleet:
        [node] = fleet.start()
        eventually(lambda: len(treadle.nodes()) == 2)
        there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
        ref = treadle.remote(scheduling_strategy=there, copies=1)(make).remote()
        treadle.wait([ref], fetch_local=False)
        assert node.metrics()["stored_parts"]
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
