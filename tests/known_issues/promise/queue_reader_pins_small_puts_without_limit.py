"""A producer sends refs of 20 KB puts through a `Queue` of two items to a long-lived task. Its memory grows by all that it ever sent.
`--control` gives the reader no retries.

docs/ray.md bounds what a queue keeps. 9677b56d and 9896d031 have it too.
Cause: small values stay in their owner, so the log's size leaves them out. Since ddfc0df7 no node would look short of room either.
"""

import os, sys, time
import psutil
import treadle
from faultkit import Fleet
from treadle.util.queue import Queue

CONTROL = "--control" in sys.argv


@treadle.remote(max_retries=0 if CONTROL else 3)
def consume(queue):
    while (refs := queue.get()) is not None:
        treadle.get(refs)


with Fleet(object_store_memory="64MiB") as fleet:
    [node] = fleet.start(1, cpus=2)
    with treadle.init(node.address):
        queue = Queue(maxsize=2)
        reading = consume.remote(queue)
        before = psutil.Process().memory_info().rss
        for _ in range(600):
            queue.put([treadle.put(os.urandom(20_000)) for _ in range(50)])
            time.sleep(0.04)
        time.sleep(5)  # Five of the queue's sweeps.
        grown = (psutil.Process().memory_info().rss - before) >> 20
        queue.put(None)
        treadle.get(reading)
is_bug = grown > 400
print(
    f"{'BUG' if is_bug else 'ok'}: the producer grew by {grown} MiB while 570 MiB went through a queue of two items; the store has 64 MiB"
)
sys.exit(is_bug)
