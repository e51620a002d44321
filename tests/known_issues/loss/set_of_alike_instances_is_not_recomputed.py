"""A task returns the links of 2,000 nameless instances, each of which is linked to three others. The node with the only copy
is then killed, and the result must be computed again. Every instance looks the same from nearby, and the search for their
order stops at its limit. So addresses decide, and the rerun has other bytes. In the control each instance has a number.
"""

import os
import random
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
    # The gaps stand for what earlier tasks have left in the worker's memory.
    spaced = [(Token(number), [Token(0) for _ in range(os.urandom(1)[0])]) for number in range(2000)]
    tokens = [token for token, _ in spaced]
    shuffler, links = random.Random(1), set()
    while len(links) < 3 * len(tokens) // 2:
        shuffler.shuffle(tokens)
        pairs = set(map(frozenset, zip(tokens[::2], tokens[1::2], strict=True)))
        links |= pairs if links.isdisjoint(pairs) else set()
    return links, bytes(300 * KIB)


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
