"""A task with `copies=1` is given an actor's handle that was pickled by hand. The actor ends, the result gets no further copy, and one
restart 35 s later loses it. docs/promises.md: "A result gets a further copy ... when an actor that its task was given ends".
`--control` passes the handle itself.

Cause: the owner sees no handle in the arguments, and the worker reports `may_not_repeat` only for an actor found by name (owner/api.rs).
"""

import pickle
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


OK = "the result outlived its node"


@treadle.remote(resources={"home": 1})
class Model:
    def size(self):
        return 300_000


@treadle.remote(resources={"far": 1}, copies=1)
def score(model):
    return bytes(treadle.get((model if CONTROL else pickle.loads(model)).size.remote()))


def main():
    with Fleet() as fleet:
        [home], [far] = fleet.start(resources="home=1"), fleet.start(resources="far=1")
        with treadle.init(home.address):
            model = Model.remote()
            result = score.remote(model if CONTROL else pickle.dumps(model))
            treadle.wait([result], fetch_local=False)
            treadle.kill(model)
            deadline = time.monotonic() + 35
            while fleet.total("stored_parts") < 2 and time.monotonic() < deadline:
                time.sleep(0.5)
            fleet.restart(far)
            return loss_of(result, bytes(300_000))


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
