"""A deterministic task asks an actor for a constant. The actor's last handle is dropped, and then the only copy of the task's
result is destroyed. The result must be computed again. In the control the driver keeps a handle.
"""

import sys
import traceback

import treadle
from faultkit import Fleet
from support import eventually
from support.processes import is_gone
from support.tasks import Keeper

CONTROL = "--control" in sys.argv
SIZE = 6 << 20


def make(actor):
    return bytes(SIZE) if treadle.get(actor.pid.remote()) else None


def main():
    with Fleet() as fleet:
        [home], [doomed] = fleet.start(resources="home=1"), fleet.start(resources="work=1")
        with treadle.init(home.address):
            actor = Keeper.options(resources={"home": 1}).remote()
            pid = treadle.get(actor.pid.remote())
            result = treadle.remote(copies=1, resources={"work": 1})(make).remote(actor)
            treadle.wait([result], fetch_local=False)
            if not CONTROL:
                del actor
                eventually(lambda: is_gone(pid))
            fleet.restart(doomed, folder="none")
            return read(result)


def read(result):
    for _ in range(3):
        try:
            assert treadle.get(result, timeout=60) == bytes(SIZE)
            return None
        except treadle.exceptions.ObjectLostError as error:
            if error.is_final:
                return f"the result was not computed again: {error}"
    return "the result stayed out of reach"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the result was computed again")
    sys.exit(1 if problem else 0)
