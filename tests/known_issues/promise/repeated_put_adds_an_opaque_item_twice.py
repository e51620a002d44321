"""A put times out, since the queue's actor has yet to start, and is repeated. Its item has a reducer of its own, and must be added
once. The control's item is a number.
"""

import asyncio
import contextlib
import sys
import traceback

from support.fleets import connected_fleet
from treadle.util.queue import Queue

CONTROL = "--control" in sys.argv


class Item:
    def __reduce__(self):
        return int, (1,)


def main():
    with connected_fleet(1) as fleet:
        queue, item = Queue(actor_options={"resources": {"queue": 1}}), 1 if CONTROL else Item()
        with contextlib.suppress(TimeoutError):
            asyncio.run(asyncio.wait_for(queue.put_async(item), 0.2))
        fleet.start(resources="queue=1")
        queue.put(item)
        return queue.size() != 1 and "the item was added twice"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the item was added once")
    sys.exit(1 if problem else 0)
