"""A task uses a GPU actor, and its node freezes. Its retry finishes, and the driver drops the actor. The next actor must then get
the GPU within a minute. In the control the driver kills the first actor.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import treadle
from support.fleets import connected_fleet
from support.signals import Gate
from support.tasks import Keeper

CONTROL = "--control" in sys.argv


@treadle.remote(resources={"spot": 1})
def use(model, gate):
    treadle.get(model.pid.remote())
    gate.hold()


def main():
    with tempfile.TemporaryDirectory() as folder, connected_fleet(1) as fleet:
        fleet.start(gpus=1)
        [node], gate = fleet.start(resources="spot=1"), Gate(Path(folder, "gate"))
        model = Keeper.options(num_gpus=1).remote()
        used = use.remote(model, gate)
        gate.wait_for()
        fleet.start(resources="spot=1")
        node.freeze()
        gate.open()
        treadle.get(used)
        if CONTROL:
            treadle.kill(model)
        del model, used
        started = Keeper.options(num_gpus=1).remote().pid.remote()
        return not treadle.wait([started], timeout=60)[0] and treadle.why(started)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the next actor had the GPU")
    sys.exit(1 if problem else 0)
