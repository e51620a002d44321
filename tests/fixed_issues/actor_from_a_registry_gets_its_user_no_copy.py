"""A generator with `copies=1` fetches an actor's handle from a registry actor. That actor ends, the item gets no
further copy, and one restart loses it. README.md: a result whose task needs an ended actor "gets a further copy
instead". `--control` also passes the handle. 9677b56d and c0764ce8 have it too.

Cause: the owner sees only handles among the arguments (owner/tasks/prospects.rs), and a worker noted only
the use of those found by name.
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


@at_home
class Registry:
    def __init__(self, model):
        self.model = model

    def get(self):
        return self.model


@treadle.remote(resources={"far": 1}, copies=1)
def generate(registry, _):
    model = treadle.get(registry.get.remote())
    yield bytes(treadle.get(model.size.remote()))
    time.sleep(600)


def main():
    with Fleet() as fleet:
        [home], [far] = fleet.start(resources="home=1"), fleet.start(resources="far=1")
        with treadle.init(home.address):
            model = Model.remote()
            registry = Registry.remote(model)
            items = generate.remote(registry, model if CONTROL else None)
            item = next(items)
            treadle.wait([item], fetch_local=False)
            treadle.kill(model)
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
