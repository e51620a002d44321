"""A job has two ready placement groups: one of CPUs on the plain node, and one with a GPU on the GPU node. Nothing else runs or waits. The
driver is paused for 20 s (Ctrl-Z, a debugger, a laptop's lid). When it returns, the group of CPUs is placed on the GPU node, and the GPU group
stays RESCHEDULING for good, beside an idle plain node. Its tasks hang with no error. That breaks G5 (a silent creator's empty bundles are
"placed again if the creator returns") and C9. Unlike in known bug P30, there is no other job and no waiting group. `--control` pauses for 8 s.

Cause: `Groups::on_lost` in owner/groups/rounds.rs forgets where a bundle was. `Groups::place` then plans each group alone, oldest first, in the
job's fixed order of nodes, with no preference for its old node and no regard for what the job's other lost groups need. The older group
was not on the job's first node if that was busy at the time. The order is a hash of the job's id, so the script looks for a job that has it.
"""

import os
import subprocess
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.util import placement_group, placement_group_table, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

CONTROL = "--control" in sys.argv
OK = "both groups run tasks after the pause"


@treadle.remote
def work():
    return 7


def ready_group(**bundle):
    group = placement_group([bundle])
    assert group.wait(30)
    return group


def node_of(group):
    return placement_group_table(group)["bundles_to_node_id"][0]


def main():
    with Fleet(cpus=2) as fleet:
        [plain], [with_gpu], pauses = fleet.start(1), fleet.start(gpus=1), 0
        while pauses < 3:
            with treadle.init(plain.address):
                earlier_step = ready_group(CPU=2)
                if node_of(earlier_step) != with_gpu.node_id:
                    continue
                loaders = ready_group(CPU=2)
                remove_placement_group(earlier_step)
                training = ready_group(CPU=2, GPU=1)
                time.sleep(3)
                subprocess.run(
                    f"kill -STOP {os.getpid()}; sleep {8 if CONTROL else 20}; kill -CONT {os.getpid()}",
                    shell=True,
                    check=True,
                )
                pauses += 1
                tasks = [
                    work.options(scheduling_strategy=PlacementGroupSchedulingStrategy(it)).remote()
                    for it in (loaders, training)
                ]
                try:
                    treadle.get(tasks, timeout=45)
                except treadle.exceptions.GetTimeoutError:
                    state, has_moved = placement_group_table(training)["state"], node_of(loaders) == with_gpu.node_id
                    return f"45 s after the pause the GPU group is {state} and its task hangs (the CPU group moved to its node: {has_moved})"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
