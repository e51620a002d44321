"""A deterministic task asks an actor for a constant. The actor may be restarted, and its calls may be repeated. Its last handle is
dropped, and then the only copy of the task's result is destroyed. The result must be computed again. With `--control` the driver
keeps a handle.
"""

import sys

import treadle
from faultkit import Fleet
from support import MIB, eventually
from support.processes import is_gone
from support.tasks import Keeper


@treadle.remote(copies=1, resources={"work": 1})
def make(actor):
    return bytes(MIB) if treadle.get(actor.pid.remote()) else None


def outcome(ref):
    try:
        return treadle.get(ref)
    except treadle.exceptions.ObjectLostError as error:
        return error.is_final and error


with Fleet() as fleet:
    [home], [doomed] = fleet.start(resources="home=1"), fleet.start(resources="work=1")
    with treadle.init(home.address):
        actor = Keeper.options(resources={"home": 1}, max_restarts=-1, max_task_retries=-1).remote()
        pid, result = treadle.get(actor.pid.remote()), make.remote(actor)
        treadle.wait([result], fetch_local=False)
        if "--control" not in sys.argv:
            del actor
            eventually(lambda: is_gone(pid))
        fleet.restart(doomed, folder="none")
        is_lost = eventually(lambda: outcome(result), within_s=60) != bytes(MIB)
print("BUG: the result is lost for good" if is_lost else "ok: the result was computed again")
sys.exit(int(is_lost))
