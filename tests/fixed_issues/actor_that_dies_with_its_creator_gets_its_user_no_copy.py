"""A task makes an actor, gives it to a generator with `copies=1`, and returns the saved item. Its worker later
crashes, which ends the actor. The item gets no further copy, and one restart loses it. docs/promises.md: "A result
gets a further copy ... when an actor that its task was given ends". With `--control` only the actor is killed.
9677b56d and c0764ce8 have it too.

Cause: "The driver does not review the tasks that it inherits" (owner/tasks/prospects.rs), and a worker that crashes
reviews nothing.
"""

import os
import signal
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError

CONTROL, SIZE = "--control" in sys.argv, 300_000
at_home = treadle.remote(num_cpus=0, resources={"home": 0.1})


@at_home
class Model:
    def size(self):
        return SIZE


@treadle.remote(resources={"far": 1}, copies=1)
def generate(model):
    yield bytes(treadle.get(model.size.remote()))
    time.sleep(600)


@at_home
def plan():
    model = Model.remote()
    item = next(generate.remote(model))
    treadle.wait([item], fetch_local=False)
    return item, model, os.getpid()


def main():
    with Fleet() as fleet:
        [home], [far] = fleet.start(resources="home=1"), fleet.start(resources="far=1")
        with treadle.init(home.address):
            item, model, pid = treadle.get(plan.remote())
            treadle.kill(model) if CONTROL else os.kill(pid, signal.SIGKILL)
            deadline = time.monotonic() + 10
            while fleet.total("stored_parts") < 2 and time.monotonic() < deadline:
                time.sleep(0.5)
            fleet.restart(far)
            for _ in range(20):
                try:
                    assert treadle.get(item, timeout=20) == bytes(SIZE)
                    return None
                except ObjectLostError as error:
                    if error.is_final:
                        return "the item got no further copy, and was lost for good with its node"
                    time.sleep(0.5)
            raise TimeoutError


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the item outlived its node")
    sys.exit(1 if problem else 0)
