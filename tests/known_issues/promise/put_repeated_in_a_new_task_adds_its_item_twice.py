"""A coroutine's put times out in a task of its own, since the queue's actor has yet to start. Another coroutine puts something, and the
first repeats its put. The item must be added once. In the control the first coroutine calls `put_async` itself.
"""

import asyncio
import contextlib
import sys

from support.fleets import connected_fleet
from treadle.util.queue import Queue


async def send(item):
    await queue.put_async(item)


async def repeat():
    put = queue.put_async if "--control" in sys.argv else send
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.create_task(put(1)), 0.2)
    fleet.start(resources="queue=1")
    await asyncio.create_task(send(2))
    await asyncio.create_task(put(1))


with connected_fleet(1) as fleet:
    queue = Queue(actor_options={"resources": {"queue": 1}})
    asyncio.run(repeat())
    items = queue.get_nowait_batch(queue.size())
print(f"{'ok' if items == [1, 2] else 'BUG'}: the queue has {items}")
sys.exit(int(items != [1, 2]))
