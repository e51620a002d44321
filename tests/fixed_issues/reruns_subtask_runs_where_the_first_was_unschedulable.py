"""A task tries a subtask on a node that has a cache (`soft=False`), and does the work itself on `TaskUnschedulableError`. That node
died before the task's first run, so the task is deterministic. Both nodes with its result are killed.

The result must be computed again (C13: "A rerun sees the same context as the first run"). Instead the rerun's subtask is
not refused as the first was: it runs on some other node and fails, and the result is lost for good. `--control` keeps the cache alive.

A REGRESSION: 9677b56d gives the value.

Cause: `is_part_of_rerun` (owner/tasks/untying.rs) unties whatever a rerun submits, even from a node that the first run found dead.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support import eventually
from treadle.exceptions import ObjectLostError, TaskUnschedulableError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

OK = "the result was computed again"
SIZE = 300_000


@treadle.remote
def read_cache(disks):
    return (disks / treadle.get_runtime_context().get_node_id()).read_bytes()


@treadle.remote(resources={"far": 1}, copies=1)
def fetch(disks, cache):
    try:
        tie = NodeAffinitySchedulingStrategy(cache, soft=False)
        return treadle.get(read_cache.options(scheduling_strategy=tie).remote(disks))
    except TaskUnschedulableError:
        (disks / f"refused-on-{treadle.get_runtime_context().get_node_id()}").touch()
        return bytes(SIZE)


def main():
    with Fleet() as fleet:
        [home, cache], [far] = fleet.start(2), fleet.start(resources="far=1")
        (fleet.folder / cache.node_id).write_bytes(bytes(SIZE))
        with treadle.init(home.address):
            if "--control" not in sys.argv:
                fleet.kill(cache)
            result = fetch.remote(fleet.folder, cache.node_id)
            treadle.wait([result], fetch_local=False)
            [successor] = fleet.start(resources="far=1")
            eventually(lambda: successor.node_id in {node["NodeID"] for node in treadle.nodes()})
            fleet.kill(home, far)
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                try:
                    assert treadle.get(result, timeout=60) == bytes(SIZE)
                    assert "--control" in sys.argv or (fleet.folder / f"refused-on-{successor.node_id}").exists()
                    return None
                except ObjectLostError as error:
                    if error.is_final:
                        return "a deterministic result is lost for good with its copies"
                    time.sleep(0.5)
            return "the result did not come back"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
