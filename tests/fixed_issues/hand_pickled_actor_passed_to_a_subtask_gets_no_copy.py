"""A task with `copies=1` unpickles an actor's handle by hand, and has a subtask call it. The result gets no second copy, and one restart
35 s after the actor's end loses it. docs/promises.md: "a result has two copies even with `copies=1` if its task used an actor ... that it
... unpickled by hand". `--control` passes the handle itself. Not a regression: 9677b56d and c0764ce8 lose it too.

Cause: `note_unpickled_by_hand` (owner/api.rs) marks the record only in this process, and only a call from here reads the mark.
`note_found_by_name` also calls `note_unrepeatable`.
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


@treadle.remote(num_cpus=0)
def ask(model):
    return treadle.get(model.size.remote())


@treadle.remote(resources={"far": 1}, copies=1)
def score(model):
    return bytes(treadle.get(ask.remote(model if CONTROL else pickle.loads(model))))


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
