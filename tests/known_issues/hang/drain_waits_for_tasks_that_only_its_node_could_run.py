# also: --actors
"""An actor on the only node with a "card" has submitted tasks that need that card, and no other process has a ref to them. The
drain of that node must end. With `--actors` it has called actors of its own instead. With `--control` another node has cards too.
"""

import sys
import time

import treadle
from drills.repair import drain
from drills.waiters import pinned
from faultkit import Fleet
from support.tasks import Keeper


def submit(items, with_actors="--actors" in sys.argv):
    for _ in range(2):
        if with_actors:
            items.append(Keeper.options(resources={"card": 1}).remote())
            items[-1].pid.remote()
        else:
            treadle.remote(resources={"card": 1})(lambda: time.sleep(5)).remote()


with Fleet(cpus=2) as fleet:
    [staying] = fleet.start(resources="card=2" if "--control" in sys.argv else "other=1")
    [leaving] = fleet.start(resources="card=1")
    with treadle.init(staying.address):
        parent = pinned(Keeper, leaving).remote()
        treadle.get(parent.call.remote(submit))
        has_failed = drain(leaving, "--timeout=0").returncode != 0
print("BUG: the drain failed" if has_failed else "ok: the node has left")
sys.exit(int(has_failed))
