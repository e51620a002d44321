"""An actor passes the result of a task that no node can run to another process's actor. The drain of its node must end. With
`--control` it only submits the task, which the driver then takes over.
"""

import sys

import treadle
from drills.repair import drain
from drills.waiters import pinned
from support.fleets import connected_fleet
from support.tasks import Keeper

is_control = "--control" in sys.argv


def submit(items):
    result = treadle.remote(resources={"absent": 1})(lambda: 7).remote()
    if not is_control:
        items[0].add.remote(result)


with connected_fleet(2) as fleet:
    staying, leaving = fleet.members
    caller = pinned(Keeper, leaving).remote(pinned(Keeper, staying).remote())
    treadle.get(caller.call.remote(submit))
    has_failed = drain(leaving, "--timeout=0").returncode != 0
print("BUG: the drain failed" if has_failed else "ok: the node has left")
sys.exit(int(has_failed))
