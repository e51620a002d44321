"""A task with retries takes an item from a queue, and its worker crashes. The retry must be able to go on reading, since only a task
with no retry left may fail because its process has died. With `--control` the worker crashes before it has taken anything.
"""

import os
import sys

import treadle
from support.fleets import connected_fleet
from treadle.exceptions import DuplicateAttemptError
from treadle.util.queue import Queue


@treadle.remote(max_retries=3)
def take(queue, mark, takes_before_the_crash):
    if mark.exists():
        return queue.get()
    if takes_before_the_crash:
        queue.get()
    mark.touch()
    os._exit(1)


with connected_fleet(1, cpus=2) as fleet:
    queue = Queue()
    queue.put_nowait_batch(["first", "second"])
    try:
        item = treadle.get(take.remote(queue, fleet.folder / "crashed", "--control" not in sys.argv), timeout=60)
    except DuplicateAttemptError:
        print("BUG: one crash failed a task that had three retries")
        sys.exit(1)
print(f"ok: the retry took the {item} item")
