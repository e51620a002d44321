"""An actor reads an endless generator with backpressure, which runs on another node and which no other process has a ref to. The
drain of the actor's node must end. With `--control` the generator has an end.
"""

import itertools
import sys
import time

import treadle
from drills.repair import drain
from drills.waiters import pinned
from support.fleets import connected_fleet
from support.tasks import Keeper


def generate(count):
    for number in itertools.islice(itertools.count(), count):
        yield number
        time.sleep(0.01)


with connected_fleet(2) as fleet:
    staying, leaving = fleet.members
    paced = pinned(treadle.remote(num_cpus=0, _generator_backpressure_num_objects=2)(generate), staying)
    reader, count = pinned(Keeper, leaving).remote(), 100 if "--control" in sys.argv else None
    treadle.get(reader.call.remote(lambda items: items.append(paced.remote(count)) or treadle.get(next(items[0]))))
    has_failed = drain(leaving, "--timeout=0").returncode != 0
print("BUG: the drain failed" if has_failed else "ok: the node has left")
sys.exit(int(has_failed))
