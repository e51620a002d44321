"""A10, and docs/ray.md: backpressure bounds unread items. A silent reader's generator runs on only "while other callers'
calls are queued behind it". Here the reader's node is paused, and another caller's call is under way in another concurrency
group, which the generator does not delay. The generator still runs to its end, and an endless one would never stop.

Cause: `Worker::reserve_item` (a8a16a01) counts every running call of another owner, whichever event loop it is on.
A regression: 9677b56d and c0764ce8 keep to the limit. The control has no fault.
"""

import asyncio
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


@treadle.remote(num_cpus=0, concurrency_groups={"other": 4})
class Source:
    @treadle.method(_generator_backpressure_num_objects=2)
    def rows(self, folder):
        for _ in range(2000):
            with open(f"{folder}/made", "a") as made:
                made.write(".")
            yield bytes(100_000)

    @treadle.method(concurrency_group="other")
    async def watch(self):
        await asyncio.sleep(1000)

    @treadle.method(concurrency_group="other")
    async def ping(self):
        return True


@treadle.remote
def reader(source, folder):
    rows = source.rows.remote(folder)
    next(rows)
    Path(folder, "reading").touch()
    time.sleep(1000)


def main():
    with connected_fleet(3) as fleet, tempfile.TemporaryDirectory() as folder:
        _, host, readers_node = fleet.members
        source = Source.options(**on(host)).remote()
        _running = reader.options(**on(readers_node)).remote(source, folder)
        eventually(Path(folder, "reading").exists)
        _watching = source.watch.remote()
        treadle.get(source.ping.remote(), timeout=30)  # The waiting generator does not hold up the other group.
        if "--control" not in sys.argv:
            readers_node.freeze()
        deadline = time.monotonic() + 35
        while time.monotonic() < deadline and Path(folder, "made").stat().st_size <= 3:
            time.sleep(1)
        time.sleep(3)
        made = Path(folder, "made").stat().st_size
        return f"the generator made {made} items, of which 1 was read, with a limit of 2" if made > 3 else None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the generator kept to its limit")
    sys.exit(1 if problem else 0)
