"""A task returns a set of nameless instances in rings of different lengths, each with a set of its neighbours. The node
with the only copy is then killed, and the result must be computed again. Every instance looks the same from nearby, so
addresses decide the order of the rings, and the rerun has other bytes. In the control each instance has a number.
"""

import os
import sys
import traceback

import treadle
from support import KIB, eventually
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv


class Token:
    def __init__(self, number):
        if CONTROL:
            self.number = number


def make():
    return {token for length in range(3, 20) for token in ring(length)}, bytes(300 * KIB)


def ring(length):
    # The gaps stand for what earlier tasks have left in the worker's memory.
    spaced = [(Token(number), [Token(0) for _ in range(os.urandom(1)[0])]) for number in range(length)]
    tokens = [token for token, _ in spaced]
    for number, token in enumerate(tokens):
        token.neighbours = {tokens[number - 1], tokens[(number + 1) % len(tokens)]}
    return tokens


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
