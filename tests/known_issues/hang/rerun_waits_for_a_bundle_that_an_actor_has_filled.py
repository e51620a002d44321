"""A task prepares data in a placement group's bundle, a second task on another node transforms it, and an actor then takes the bundle to
consume the result. The node with the result's one copy is restarted. The first task's rerun waits for room in the bundle, which the actor
never gives up, since it waits for that very result. Every read, and the actor's call, gives an error that is not final for ever, on a healthy
cluster with idle CPUs. That breaks C13 ("Lost results are recomputed") and C9 ("Within 5 s of any fault's end, everything saved is
readable"). With patience the job hangs. `--control` gives the actor no CPU, so that the bundle has room.

Cause: a rerun keeps `template.resources.bundle` for as long as its group lives. Only `Tasks::fail_one_unschedulable_task` in
owner/tasks/ending.rs lets it run outside, and only once the group has been removed.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.util import placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

CONTROL = "--control" in sys.argv
OK = "the result was computed again"
SIZE = 500_000


@treadle.remote
def prepare():
    return b"x" * SIZE


@treadle.remote(resources={"far": 1}, copies=1)
def transform(data):
    return data.upper()


@treadle.remote
class Trainer:
    def train(self, data):
        return len(data)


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
    with Fleet(cpus=2) as fleet:
        [home], [holder] = fleet.start(resources='{"near": 1}'), fleet.start(resources='{"far": 1}')
        with treadle.init(home.address):
            inside = PlacementGroupSchedulingStrategy(placement_group([{"CPU": 1, "near": 1}]))
            data = transform.remote(prepare.options(scheduling_strategy=inside).remote())
            assert (
                treadle.get(treadle.remote(resources={"far": 1})(lambda it: len(it)).remote(data), timeout=60) == SIZE
            )
            trainer = Trainer.options(num_cpus=0 if CONTROL else 1, scheduling_strategy=inside).remote()
            assert treadle.get(trainer.train.remote(b""), timeout=60) == 0
            time.sleep(3)  # The first task's result, which has no ref, is freed meanwhile.
            fleet.restart(holder)
            return problem_with(trainer.train.remote(data), SIZE, limit=75)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
