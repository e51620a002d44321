"""A coroutine prepares a put for a task of its own. Its next put times out, since the queue's actor has yet to start. The
prepared put runs, and the coroutine repeats its own. That item must be added once. In the control the other task calls
`put_async` itself.
"""

import asyncio
import contextlib
import sys

from support.fleets import connected_fleet
from treadle.util.queue import Queue


async def send(prepared):
    await (prepared or queue.put_async(2))


async def repeat():
    prepared = None if "--control" in sys.argv else queue.put_async(2)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0.2):
            await queue.put_async(1)
    fleet.start(resources="queue=1")
    await asyncio.create_task(send(prepared))
    await queue.put_async(1)


with connected_fleet(1) as fleet:
    queue = Queue(actor_options={"resources": {"queue": 1}})
    asyncio.run(repeat())
    items = queue.get_nowait_batch(queue.size())
print(f"{'ok' if items == [1, 2] else 'BUG'}: the queue has {items}")
sys.exit(int(items != [1, 2]))
