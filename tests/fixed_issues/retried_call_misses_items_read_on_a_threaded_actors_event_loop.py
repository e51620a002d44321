# also: --control
"""A threaded actor keeps an event loop on a thread, and a call reads a `Queue` there with `run_coroutine_threadsafe`. The actor
crashes, and the call's retry misses those items, in silence. `--control` uses `asyncio.run`.

docs/queue.md: a retried reader gets its items again, or fails.

Cause: nothing tells that coroutine from one that reads for other calls too, whose items must not come back.
"""

import asyncio
import os
import sys
import tempfile
import threading
from pathlib import Path

import treadle
from faultkit import Fleet
from treadle.util.queue import Queue

CONTROL = "--control" in sys.argv


@treadle.remote(max_restarts=1, max_task_retries=1, max_concurrency=2)
class Reader:
    def __init__(self):
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def read(self, queue, crashed):
        async def take():
            return [await queue.get_async() for _ in range(3)]

        items = asyncio.run(take()) if CONTROL else asyncio.run_coroutine_threadsafe(take(), self.loop).result()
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
