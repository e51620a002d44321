"""A remote driver has two ready placement groups, which fill two nodes, and a third that waits for its turn. The driver loses its network
for 20 s. When it is back, its OWN never-ready group has taken a ready group's place. That one stays RESCHEDULING, and its tasks hang with no
error. That breaks G5 (a bundle is placed again "ahead of the job's groups that were never ready") and C9. No other job is involved, unlike
in known bug P30: journal/bugs/waiting-group-took-a-ready-groups-place.md has this case as fixed. `--control` cuts the driver off for 8 s.
With `--older`, which shows less often, the waiting group is a larger one that was created before the ready one.

Cause (by reading): the first ticket counts only among claims that are open on a node together. After a partition the nodes' `Lost` and `Vacancy`
notices arrive one by one, and `Groups::place` in owner/groups/rounds.rs lets any pending group, in order of creation, claim whatever seems free,
even while a RESCHEDULING group has no round or has asked another node. The node grants that at once, and nothing takes it back. It is a race,
so the script tries three times.
"""

import os
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.util import placement_group, placement_group_table, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

CONTROL = "--control" in sys.argv
OK = "the groups that were ready are ready again"


@treadle.remote
def work():
    return 7


def ready_group():
    group = placement_group([{"CPU": 2}])
    assert group.wait(30)
    return group


def main():
    with Fleet(networked=True, cpus=2) as fleet:
        home, _ = fleet.start(2)
        os.environ.update(fleet.remote_environment())
        for _ in range(3):
            with treadle.init(home.address):
                if "--older" in sys.argv:
                    first, waiting, *ready = ready_group(), placement_group([{"CPU": 2}] * 2), ready_group()
                    remove_placement_group(first)
                else:
                    *ready, waiting = ready_group(), ready_group(), placement_group([{"CPU": 2}])
                assert not waiting.wait(3)
                fleet.network.unplug(fleet.outside)
                time.sleep(8 if CONTROL else 20)
                fleet.network.plug_in(fleet.outside)
                time.sleep(8)
                tasks = [
                    work.options(scheduling_strategy=PlacementGroupSchedulingStrategy(it)).remote() for it in ready
                ]
                try:
                    treadle.get(tasks, timeout=45)
                except treadle.exceptions.GetTimeoutError:
                    *states, late = (placement_group_table(it)["state"] for it in [*ready, waiting])
                    return f"53 s after the partition the groups that were ready are {states}, the one that waited is {late}, and a task hangs"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
