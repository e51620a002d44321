"""The node of a running generator with `copies=1` is paused for 21 s, and the generator's actor ends meanwhile. The
node comes back, but the item never gets its further copy (docs/promises.md: "when an actor that its task was given
ends"), and a restart 20 s later loses it. `--control` leaves out the pause. 9677b56d and c0764ce8 have it too.

Cause, from reading: `ask_for_copies` passes over a holder that is given up on, and `copy_items_that_rest_on_actors`
still marks the item.
"""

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


def main():
    with Fleet() as fleet:
        [home], [far] = fleet.start(resources="home=1"), fleet.start(resources="far=1")
        with treadle.init(home.address):
            model = Model.remote()
            items = generate.remote(model)
            item = next(items)
            treadle.wait([item], fetch_local=False)
            if not CONTROL:
                far.freeze()
                time.sleep(18)
            treadle.kill(model)
            if not CONTROL:
                time.sleep(3)
                far.thaw()
            deadline = time.monotonic() + 20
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
