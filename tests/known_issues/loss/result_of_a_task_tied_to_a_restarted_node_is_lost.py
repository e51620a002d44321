"""A deterministic task with retries is tied to a node with `NodeAffinitySchedulingStrategy(soft=False)`, and has `copies=1`. That node is
restarted, on the same machine, port and folder. The result is lost for good, and the error says that no deterministic task with retries
made it. That breaks C13 ("Lost results are recomputed, except ..."), whose list has no such task, and C8. A result whose task only had a
subtask tied to a node, which has since been drained, is lost in the same way. `--control` makes the affinity soft.

Cause: `Tasks::fail_one_unschedulable_task` in owner/tasks/ending.rs frees a wanted rerun from a removed group, but not from a node that has
gone, whose id never returns. `Tasks::fail` then ends the hope of computing the result.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv
OK = "nothing was lost"
SIZE = 500_000


@treadle.remote(copies=1)
def make():
    return b"x" * SIZE


def problem_with(ref, expected, limit=60):
    deadline = time.monotonic() + limit
    while True:
        try:
            assert treadle.get(ref, timeout=limit) == expected
            return None
        except treadle.exceptions.ObjectLostError as error:
            if error.is_final or time.monotonic() > deadline:
                return f"the result was not computed again (is_final={error.is_final}): {str(error)[:200]}"
            time.sleep(1)


def main():
    with Fleet() as fleet:
        home, holder = fleet.start(2)
        with treadle.init(home.address):
            there = NodeAffinitySchedulingStrategy(holder.node_id, soft=CONTROL)
            result = make.options(scheduling_strategy=there).remote()
            assert (
                treadle.get(treadle.remote(scheduling_strategy=there)(lambda it: len(it)).remote(result), timeout=60)
                == SIZE
            )
            fleet.restart(holder)
            return problem_with(result, b"x" * SIZE)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
