"""Many tasks each take one item from a queue, and end. Their results are dropped, and the queue's actor must then keep nothing about
them. In the control the tasks cannot run twice.
"""

import sys
import time

import treadle
from support.fleets import connected_fleet
from treadle.util.queue import Queue

COUNT = 500


@treadle.remote(max_retries=0 if "--control" in sys.argv else 3)
def take(queue):
    return queue.get()


def count_entries(actor):
    return sum(len(value) for value in vars(actor).values() if isinstance(value, dict | set))


with connected_fleet(1, cpus=2):
    queue = Queue()
    queue.put_nowait_batch(range(COUNT))
    treadle.get([take.remote(queue) for _ in range(COUNT)])
    time.sleep(3)
    entries = treadle.get(queue.actor.__ray_call__.remote(count_entries))
is_leaking = entries >= COUNT
print(f"{'BUG' if is_leaking else 'ok'}: the queue keeps {entries} entries for {COUNT} tasks that have ended")
sys.exit(int(is_leaking))
