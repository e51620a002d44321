# shows: sometimes
"""A long-lived task has read 100 MiB from a `Queue`, on a node with room for 256 MiB. Then 180 MiB of puts get `OutOfDiskError`.
`--control` gives the reader no retries.

docs/ray.md: the queue drops its log once that passes half the stores and a node has used half its room.
REGRESSION of ddfc0df7: 9677b56d and 9896d031 pass.
Cause: the log may now keep half of memory and disk, and gives way only at a later sweep. The store refuses a put without waiting for that.
"""

import os, sys, time
import treadle
from faultkit import Fleet
from treadle.util.queue import Queue

CONTROL = "--control" in sys.argv


@treadle.remote(max_retries=0 if CONTROL else 3)
def consume(queue):
    while queue.get() is not None:
        pass


with Fleet(object_store_memory="128MiB", spill_limit="128MiB") as fleet:
    [node] = fleet.start(1, cpus=2)
    with treadle.init(node.address):
        queue, problem = Queue(maxsize=2), None
        reading = consume.remote(queue)
        for _ in range(100):
            queue.put(os.urandom(1 << 20))
            time.sleep(0.05)
        time.sleep(5)  # Five of the queue's sweeps.
        try:
            kept = [treadle.put(bytes(10 << 20)) for _ in range(18)]
            treadle.get(kept)
        except treadle.exceptions.OutOfDiskError:
            problem = "180 MiB of puts got OutOfDiskError on a node of 256 MiB, beside an empty queue"
        queue.put(None)
        treadle.get(reading)
print(f"BUG: {problem}" if problem else "ok: the puts fitted")
sys.exit(bool(problem))
