"""Two equal nodes have 1 GiB each. An idle actor holds 600 MiB on one, and the other is empty. Tasks need 500 MiB each.

"A task killed for memory ... fails only if it fits nowhere or has `max_retries=0`" (S8). But each task that lands beside the actor fails
with `OutOfMemoryError`, with `max_retries=-1`, and is never tried on the empty node. `--control` leaves the actor small. `--groups`
limits the nodes with control groups, and not with `--memory`.

Cause: an actor is no competitor (executor/memory_monitor.rs), so the task counts as too large for its node. `move_to_larger_node`
(owner/tasks/retries.rs) then compares only the nodes' total `memory`, and not what was left for the task.
"""
# also: --groups

import contextlib
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from support.control_groups import MemoryGroups

CONTROL, GROUPS = "--control" in sys.argv, "--groups" in sys.argv
OK = "every task finished"


def take(mib):
    return [(b"x" * (10 << 20), time.sleep(0.01)) for _ in range(mib // 10)]


@treadle.remote(resources={"home": 1}, num_cpus=0)
class Model:
    def load(self, mib):
        self.weights = take(mib)


@treadle.remote(max_retries=-1)
def work():
    data = take(500)
    time.sleep(1)
    return len(data)


def main():
    with MemoryGroups() as groups, Fleet(object_store_memory="64MiB") as fleet:
        for resources in ("home=1", "other=1"):
            with groups.new(1 << 30) if GROUPS else contextlib.nullcontext():
                fleet.start(resources=resources, **({} if GROUPS else {"memory": "1GiB"}))
        with treadle.init(fleet.members[0].address):
            model = Model.remote()
            treadle.get(model.load.remote(10 if CONTROL else 600))
            failures = []
            for ref in [work.remote() for _ in range(6)]:
                try:
                    treadle.get(ref, timeout=100)
                except treadle.exceptions.OutOfMemoryError as error:
                    failures.append(error)
            assert treadle.get(work.options(resources={"other": 1}).remote(), timeout=60) == 50
            if failures:
                return f"{len(failures)} of 6 tasks failed, although each fits on the other node: {failures[0]}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
