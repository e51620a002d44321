# also: --control
"""A plain actor's call has a thread of the constructor's read a `Queue` for it. The actor crashes, and the call's retry misses
those items, in silence (L2). With `--control` the call reads them itself.

Cause: nothing tells such a thread from one that works for itself, whose items must not come back.
"""

import os
import sys
import tempfile
import threading
from pathlib import Path
from queue import SimpleQueue

import treadle
from faultkit import Fleet
from treadle.util.queue import Queue

CONTROL = "--control" in sys.argv


@treadle.remote(max_restarts=1, max_task_retries=1)
class Reader:
    def __init__(self):
        self.work, self.done = SimpleQueue(), SimpleQueue()
        threading.Thread(target=lambda: self.done.put(self.work.get().get_nowait_batch(3)), daemon=True).start()

    def read(self, queue, crashed):
        items = queue.get_nowait_batch(3) if CONTROL else self.work.put(queue) or self.done.get()
        if not crashed.exists():
            crashed.touch()
            os._exit(1)
        return items


with Fleet() as fleet, tempfile.TemporaryDirectory() as name, treadle.init(fleet.start(1, cpus=2)[0].address):
    queue, reader = Queue(), Reader.remote()
    queue.put_nowait_batch(list(range(8)))
    try:
        seen = treadle.get(reader.read.remote(queue, Path(name, "crashed")), timeout=60)
    except treadle.exceptions.DuplicateAttemptError:
        print("BUG: the call failed although it read for itself" if CONTROL else "ok: the retry failed")
        sys.exit(CONTROL)
    try:
        while True:
            seen.append(queue.get(timeout=4))
    except treadle.util.queue.Empty:
        lost = sorted(set(range(8)) - set(seen))
print(f"BUG: items {lost} are lost" if lost else "ok: every item was read")
sys.exit(1 if lost else 0)
