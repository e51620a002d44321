"""A group's `bundle_label_selector` keeps its tasks on the machine that has a data set. That machine and the group stay healthy.
Another node is restarted, so a task of the group has to be run again, while the bundle is busy with an ordinary task for 12 s.

The rerun must wait for its bundle, and the result must come back (C8, C13, G1: "A deterministic result is lost for good
only if something that it needs is"). Instead the rerun leaves the group after 5 s, runs on a machine that the selector excludes,
fails there, and the result is lost for good. `--control` leaves the bundle idle.

A REGRESSION: 9677b56d waits for the bundle and gives the value.

Cause: `Tasks::untied` (owner/tasks/untying.rs) drops the bundle, and with it the bundle's label selector and custom resources. A
failure or other bytes outside the group then count as the rerun's own, although it could still run inside.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError
from treadle.util import placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

OK = "the rerun waited for its bundle, and the result came back"
SIZE = 300_000


@treadle.remote
def load(disks):
    # Each machine has a disk of its own.
    return (disks / treadle.get_runtime_context().get_node_id() / "data").read_bytes()


def main():
    with Fleet(networked=True) as fleet:
        [home], [data], [far] = fleet.start(), fleet.start(labels="has=data"), fleet.start(resources="far=1")
        (fleet.folder / data.node_id).mkdir()
        (fleet.folder / data.node_id / "data").write_bytes(bytes(SIZE))
        with treadle.init(home.address):
            group = placement_group([{"CPU": 1}], bundle_label_selector=[{"has": "data"}])
            treadle.get(group.ready(), timeout=30)
            inside = {"scheduling_strategy": PlacementGroupSchedulingStrategy(group)}
            double = treadle.remote(resources={"far": 1}, copies=1)(lambda part: part * 2)
            result = double.remote(load.options(**inside).remote(fleet.folder))
            treadle.wait([result], fetch_local=False)
            while fleet.total("stored_parts") != 1:
                time.sleep(0.2)
            started = fleet.folder / "started"
            seconds = 0 if "--control" in sys.argv else 12
            busy = treadle.remote(**inside)(lambda: (started.touch(), time.sleep(seconds))).remote()
            while not started.exists():
                time.sleep(0.1)
            fleet.restart(far)
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                try:
                    assert treadle.get(result, timeout=60) == bytes(2 * SIZE)
                    return None
                except ObjectLostError as error:
                    if error.is_final:
                        treadle.get(busy)
                        return f"the result is lost for good, with its group and its data intact: {error}"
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
