"""Two readers of a `util.queue.Queue` stop waiting: an actor that is killed, and a `get_async` that times out.

Five items are put seconds later, and a new reader must get all five. docs/ray.md allows a queue to lose items only if
the queue's own actor dies, and promise 7 says that killing a process loses nothing that was saved. Ray's queue has this
fault too. With `--control` there are no earlier readers.
"""

import asyncio
import contextlib
import signal
import sys
import time

import treadle
from treadle.util.queue import Empty, Queue


@treadle.remote
class Reader:
    def read(self, queue):
        return queue.get()


def killed_reader(queue):
    reader = Reader.remote()
    reading = reader.read.remote(queue)
    time.sleep(2)
    treadle.kill(reader)
    with contextlib.suppress(treadle.exceptions.RayActorError):
        treadle.get(reading)


def impatient_reader(queue):
    async def poll():
        for _ in range(3):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(queue.get_async(), 0.5)

    asyncio.run(poll())


def items_read_after(earlier_reader):
    queue, items = Queue(), []
    queue.size()
    if "--control" not in sys.argv:
        earlier_reader(queue)
    time.sleep(5)
    for item in range(5):
        queue.put(item)
    with contextlib.suppress(Empty):
        while True:
            items.append(queue.get(timeout=1))
    return items


signal.alarm(110)
treadle.init(num_cpus=2, object_store_memory=100 << 20)
after_kill, after_timeouts = items_read_after(killed_reader), items_read_after(impatient_reader)
if not after_kill == after_timeouts == [0, 1, 2, 3, 4]:
    print(
        f"BUG: 0 to 4 were put; after a killed reader {after_kill} arrived, and after three timeouts {after_timeouts}"
    )
    sys.exit(1)
print("ok: every item arrived")
