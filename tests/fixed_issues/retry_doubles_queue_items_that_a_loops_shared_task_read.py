"""A threaded actor keeps an event loop, where the first call starts a task that reads a `Queue` for every call. The actor is killed while
that first call runs. Items that other, finished calls have returned are given out again. `--control` starts the task in the constructor.

"`Queue` neither doubles nor loses items" (L2). REGRESSION of f08495b7: 9677b56d and 9896d031 double nothing (but lose the killed call's item).
Cause: the task inherits `_on_loop` from the call that started it, so all that it reads goes into that call's ledger.
"""

import asyncio, os, sys, threading, time
import treadle
from faultkit import Fleet
from support import eventually
from treadle.util.queue import Queue

CONTROL = "--control" in sys.argv


@treadle.remote(max_restarts=1, max_task_retries=1, max_concurrency=2)
class Reader:
    def __init__(self, queue):
        self.queue, self.loop, self.requests, self.server = queue, asyncio.new_event_loop(), asyncio.Queue(), None
        if CONTROL:
            self.server = self.loop.create_task(serve(self))
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def read(self, marker=None):
        item = asyncio.run_coroutine_threadsafe(request(self), self.loop).result()
        if marker and not marker.exists():
            marker.write_text(str(os.getpid()))
            time.sleep(1000)
        return item


async def serve(reader):
    while True:
        answer = await reader.requests.get()
        answer.set_result(await reader.queue.get_async())


async def request(reader):
    reader.server = reader.server or asyncio.create_task(serve(reader))
    reader.requests.put_nowait(answer := asyncio.Future())
    return await answer


with Fleet() as fleet:
    [node] = fleet.start(1, cpus=2)
    with treadle.init(node.address):
        queue, marker = Queue(), fleet.folder / "pid"
        queue.put_nowait_batch(list(range(20)))
        reader = Reader.remote(queue)
        slow = reader.read.remote(marker)
        eventually(lambda: marker.exists() and marker.read_text())
        got = [treadle.get(reader.read.remote()) for _ in range(3)]
        os.kill(int(marker.read_text()), 9)
        # The killed call's item cannot be given again, so its retry must fail.
        assert isinstance(slow.future().exception(), treadle.exceptions.DuplicateAttemptError)
        time.sleep(3)  # Three of the queue's sweeps.
        got += [treadle.get(reader.read.remote()) for _ in range(4)]
is_bug = len(set(got)) < len(got)
print(f"{'BUG' if is_bug else 'ok'}: the calls that succeeded returned {got}")
sys.exit(is_bug)
