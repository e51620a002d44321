# also: --label
"""A task's subtask is tied (`soft=False`) to the machine that has its data. The node with the task's result is restarted while that
machine is paused for 25 s. The machine then comes back, with its id and its data.

The result must be computed again (C8, C13: a rerun "that fails for a passing reason is tried again"). Instead, after 15 s
the tied subtask runs on another machine, does not find its file, and the result is lost for good. docs/ray.md also says that node
affinity is the "same" as Ray's, and no document says that a hard tie can be ignored. `--control` leaves out the pause.

A REGRESSION: 9677b56d waits for the node and gives the value.

Cause: `lost_nodes` (owner/tasks/untying.rs) counts `Health::GivenUp` as lost, and `untied` then removes the tie for good. A failure or
other bytes on the wrong machine count as the rerun's own, although the right node may still return.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import GetTimeoutError, ObjectLostError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

OK = "the result came back once the machine answered again"
SIZE = 300_000


@treadle.remote
def load(disks):
    # Each machine has a disk of its own.
    return (disks / treadle.get_runtime_context().get_node_id() / "data").read_bytes()


def read_for(seconds, ref):
    """Returns the value, a final error, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            return treadle.get(ref, timeout=max(0.1, deadline - time.monotonic()))
        except (ObjectLostError, GetTimeoutError) as error:
            if getattr(error, "is_final", False):
                return error
            time.sleep(0.5)


def main():
    with Fleet(networked=True) as fleet:
        [home, _, data], [far] = fleet.start(3), fleet.start(resources="far=1")
        (fleet.folder / data.node_id).mkdir()
        (fleet.folder / data.node_id / "data").write_bytes(bytes(SIZE))
        with treadle.init(home.address):
            tie = {"scheduling_strategy": NodeAffinitySchedulingStrategy(data.node_id, soft=False)}
            if "--label" in sys.argv:
                tie = {"label_selector": {"ray.io/node-id": data.node_id}}
            double = treadle.remote(resources={"far": 1}, copies=1)(
                lambda disks: treadle.get(load.options(**tie).remote(disks)) * 2
            )
            result = double.remote(fleet.folder)
            treadle.wait([result], fetch_local=False)
            if "--control" not in sys.argv:
                data.freeze()
            fleet.restart(far)
            read_for(25, result)
            data.thaw()
            outcome = read_for(30, result)
            if outcome != bytes(2 * SIZE):
                return f"the result is lost for good, although the paused machine is back with its data: {outcome}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
