# also: --async
"""A task waits in `queue.get(timeout=600)` on an empty queue, and its node is killed. It has taken nothing and has never seen
`Empty`, yet its retry fails with `DuplicateAttemptError`. `--async` uses `get_async()`, with no timeout. In the control the task
waits in `get()`.
"""

import asyncio
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually
from treadle.exceptions import RayError
from treadle.util.queue import Queue
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL, ASYNC = "--control" in sys.argv, "--async" in sys.argv


@treadle.remote
def first_item(queue):
    return asyncio.run(queue.get_async()) if ASYNC else queue.get(timeout=None if CONTROL else 600)


def main():
    with Fleet() as fleet, treadle.init(address=fleet.start(2)[0].address):
        queue = Queue()
        assert queue.empty()
        [node] = fleet.start()
        eventually(lambda: len(treadle.nodes()) == 3)
        ref = first_item.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True)).remote(
            queue
        )
        time.sleep(2)
        node.kill()
        time.sleep(3)
        queue.put("item")
        try:
            assert treadle.get(ref, timeout=40) == "item"
        except RayError as error:
            return f"the retry failed with {type(error).__name__}, although the queue still has {len(queue)} of 1 items"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the retry got the item")
    sys.exit(1 if problem else 0)
