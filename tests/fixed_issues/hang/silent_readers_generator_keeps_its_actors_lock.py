# also: --nested
"""docs/ray.md: a silent reader's generator runs on while others' calls wait behind it. Here an async generator with
backpressure holds its actor's lock, and its reader's node is paused. The driver's call, which needs the lock, has no answer.

Cause: `Worker::reserve_item` counts others' started calls only if the generator blocks an event loop, although
`check_item_window` counts them always ("or for a lock"). 9677b56d and c0764ce8 have it too. The control has no fault.
"""

import asyncio
import contextlib
import sys
import tempfile
import time
import traceback
from pathlib import Path

import treadle
from support import eventually
from support.fleets import connected_fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def on(node):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=False)}


@treadle.remote(num_cpus=0)
class Source:
    def __init__(self):
        self.lock = asyncio.Lock()

    @treadle.method(_generator_backpressure_num_objects=2)
    async def rows(self):
        async with self.lock:
            for row in range(10):
                yield row

    @contextlib.asynccontextmanager
    async def locked(self):
        async with self.lock:
            yield

    async def ping(self, data=None):
        async with self.locked() if "--nested" in sys.argv else self.lock:
            return True


@treadle.remote
def reader(source, folder):
    rows = source.rows.remote()
    next(rows)
    Path(folder, "reading").touch()
    time.sleep(5)
    return len(list(rows))


def main():
    with connected_fleet(3) as fleet, tempfile.TemporaryDirectory() as folder:
        _, host, readers_node = fleet.members
        source = Source.options(**on(host)).remote()
        _running = reader.options(**on(readers_node)).remote(source, folder)
        eventually(Path(folder, "reading").exists)
        if "--control" not in sys.argv:
            readers_node.freeze()
        ref = source.ping.remote()
        if not treadle.wait([ref], timeout=45)[0]:
            return f"the driver's call has no answer 45 s after another caller's node was paused: {treadle.why(ref)}"
        treadle.get(ref)
        return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the actor served the driver")
    sys.exit(1 if problem else 0)
