"""A deterministic task is given a placement group, runs one subtask in it, and returns the subtask's value. The driver reads the
result and removes the group. The node that has the result's one copy is then restarted. The result must be computed again:
"Saved results stay, and a lost one is computed again outside the group" (G3), and this is none of C13's exceptions.
`--control` does not remove the group.

Cause: `Tasks::fail_one_unschedulable_task` in owner/tasks/ending.rs takes a task out of a removed group only if that task is itself
the rerun (`is_wanted_rerun`). A subtask of the rerun (`serves_rerun`) fails with TaskPlacementGroupRemoved, so the rerun raises,
and `Tasks::fail` ends the hope of computing the result.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

CONTROL = "--control" in sys.argv
SIZE = 500_000


@treadle.remote
def rank():
    return 7


@treadle.remote(resources={"far": 1}, copies=1)
def coordinate(group):
    return (
        bytes([treadle.get(rank.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote())]) * SIZE
    )


def main():
    with Fleet() as fleet:
        [home], [holder] = fleet.start(resources='{"near": 1}'), fleet.start(resources='{"far": 1}')
        with treadle.init(home.address):
            group = placement_group([{"CPU": 1, "near": 1}])
            result = coordinate.remote(group)
            assert (
                treadle.get(treadle.remote(resources={"far": 1})(lambda it: len(it)).remote(result), timeout=60) == SIZE
            )
            if not CONTROL:
                remove_placement_group(group)
            fleet.restart(holder)
            deadline = time.monotonic() + 60
            while True:
                try:
                    assert treadle.get(result, timeout=60) == bytes([7]) * SIZE
                    return None
                except treadle.exceptions.ObjectLostError as error:
                    if error.is_final or time.monotonic() > deadline:
                        return f"the result was not computed again (is_final={error.is_final}): {error}"
                    time.sleep(1)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: nothing was lost")
    sys.exit(1 if problem else 0)
