"""A task has a child task read a queue. Its node is paused for 5 s, so it is also started elsewhere. The children of
both attempts take items, and those of one vanish. In the control there is no pause.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually
from treadle.util.queue import Queue
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv


@treadle.remote
def collect(queue):
    return treadle.get(read.remote(queue))


@treadle.remote
def read(queue):
    items = []
    while (item := queue.get()) is not None:
        items.append(item)
        time.sleep(0.05)
    return items


def main():
    with Fleet() as fleet, treadle.init(address=fleet.start(2)[0].address):
        queue = Queue()
        assert queue.empty()
        [node] = fleet.start()
        eventually(lambda: len(treadle.nodes()) == 3)
        ref = collect.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True)).remote(queue)
        time.sleep(2)
        if not CONTROL:
            node.freeze()
            time.sleep(5)
            node.thaw()
        time.sleep(3)
        queue.put_nowait_batch([*range(40), None])
        got = treadle.get(ref, timeout=30)
        left = len(queue)
        return len(got) + left != 40 and f"the reader got {len(got)} of 40 items, and {left} are in the queue"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the reader got every item")
    sys.exit(1 if problem else 0)
