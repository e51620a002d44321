"""A task collects a queue's items for 6 s, on a daemon thread that calls `get()`. Its node is paused while the queue is
empty, and a second attempt takes 40 items. The first attempt wakes after its 6 s, returns nothing and wins, so the items are in
neither the result nor the queue. In the control there is no pause.
"""

import sys
import threading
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
    items, lock, is_over = [], threading.Lock(), threading.Event()

    def read():
        while True:
            item = queue.get()
            with lock:
                if is_over.is_set():
                    return queue.put(item)
                items.append(item)

    threading.Thread(target=read, daemon=True).start()
    time.sleep(6)
    with lock:
        is_over.set()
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
        time.sleep(1)
        queue.put_nowait_batch(range(40))
        time.sleep(4)
        if not CONTROL:
            node.thaw()
        got = treadle.get(ref, timeout=30)
        time.sleep(1)
        return (
            len(got) + len(queue) != 40
            and f"the task returned {len(got)} of 40 items, and {len(queue)} are in the queue"
        )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: no item was lost")
    sys.exit(1 if problem else 0)
