"""A task reads an actor's generator that has backpressure, and queues a call with 40 MB. Its node is paused. The actor must
go on serving the driver. The control has no fault.
"""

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
    @treadle.method(_generator_backpressure_num_objects=2)
    def rows(self):
        yield from range(10)

    def ping(self, data=None):
        return True


@treadle.remote
def reader(source, folder):
    rows = source.rows.remote()
    next(rows)
    _queued = source.ping.remote(treadle.put(bytes(40_000_000)))
    time.sleep(4)  # The call is on its way.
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
        if not treadle.wait([ref], timeout=70)[0]:
            return f"the driver's call has no answer 70 s after another caller's node was paused: {treadle.why(ref)}"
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
