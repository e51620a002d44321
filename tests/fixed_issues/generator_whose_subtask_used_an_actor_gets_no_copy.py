"""A running generator with `copies=1` was given an actor, and has a subtask call it. The actor ends, the item gets no further copy, and one
restart 35 s later loses it. docs/promises.md: "A result gets a further copy ... when an actor that its task was given ends".
With `--control` the generator calls the actor itself. Not a regression: 9677b56d and c0764ce8 lose it too.

Cause: `start_task` (owner/api.rs) notes only a generator's own calls, and `copy_what_rests_on_actors` looks only at finished tasks.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError

CONTROL = "--control" in sys.argv


def loss_of(ref, value, within_s=60):
    deadline = time.monotonic() + within_s
    while time.monotonic() < deadline:
        try:
            assert treadle.get(ref, timeout=60) == value
            return None
        except ObjectLostError as error:
            if error.is_final:
                return f"lost for good: {' '.join(str(error).split())[:250]}"
            time.sleep(0.5)
    return "the value did not come back"


OK = "the item outlived its node"


@treadle.remote(resources={"home": 1})
class Model:
    def size(self):
        return 300_000


@treadle.remote(num_cpus=0)
def ask(model):
    return treadle.get(model.size.remote())


@treadle.remote(resources={"far": 1}, copies=1)
def generate(model, done):
    yield bytes(treadle.get(model.size.remote() if CONTROL else ask.remote(model)))
    while not done.exists():
        time.sleep(0.05)


def main():
    with Fleet() as fleet:
        [home], [far] = fleet.start(resources="home=1"), fleet.start(resources="far=1")
        with treadle.init(home.address):
            model = Model.remote()
            items = generate.remote(model, fleet.folder / "done")
            item = next(items)
            treadle.wait([item], fetch_local=False)
            treadle.kill(model)
            deadline = time.monotonic() + 35
            while fleet.total("stored_parts") < 2 and time.monotonic() < deadline:
                time.sleep(0.5)
            fleet.restart(far)
            return loss_of(item, bytes(300_000))


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
