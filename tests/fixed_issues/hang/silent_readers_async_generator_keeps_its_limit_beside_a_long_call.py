"""A silent reader's async generator runs on for calls that are blocked on a lock, but not for those that only take turns at one.
Once its reader is back, it gives every item. The control has no fault.
"""

import asyncio
import contextlib
import sys
import time

import treadle
from drills.waiters import pinned
from support import eventually
from support.fleets import connected_fleet
from support.tasks import Keeper
from treadle.exceptions import ActorUnavailableError


@treadle.remote(num_cpus=0)
class Source:
    def __init__(self):
        self.lock, self.count = asyncio.Lock(), 0

    @treadle.method(_generator_backpressure_num_objects=2)
    async def rows(self):
        for row in range(100):
            self.count += 1
            yield row

    async def take_turns(self):
        while True:
            async with self.lock:
                await asyncio.sleep(0.05)

    async def made(self):
        return self.count


def is_back(actor):
    with contextlib.suppress(ActorUnavailableError):
        return treadle.get(actor.pid.remote())


with connected_fleet(3) as fleet:
    _, host, readers_node = fleet.members
    source = pinned(Source, host).remote()
    turns = [source.take_turns.remote() for _ in range(3)]
    keeper = pinned(Keeper, readers_node).remote()
    treadle.get(keeper.call.remote(lambda items: items.append(source.rows.remote())))
    eventually(lambda: treadle.get(source.made.remote()) == 2)
    if "--control" not in sys.argv:
        readers_node.freeze()
    time.sleep(25)
    made = treadle.get(source.made.remote())
    readers_node.thaw()
    eventually(lambda: is_back(keeper))
    rows = treadle.get(keeper.call.remote(lambda items: treadle.get(list(items[0]))), timeout=60)
is_ok = made == 2 and rows == list(range(100))
print("ok: the generator waited" if is_ok else f"BUG: {made} items were made in the silence, and {len(rows)} were read")
sys.exit(int(not is_ok))
