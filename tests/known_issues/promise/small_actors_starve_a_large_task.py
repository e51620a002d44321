"""A task of two CPUs waits for as long as overlapping actors of one CPU keep coming, each of which lives for 26 s. That breaks O14.

Cause: an actor that is older than `AGE_OF_A_LASTING_ACTOR` is not expected to end. With `--control` each lives for 2 s.
"""

import sys
import time

import treadle
from support.fleets import connected_fleet
from support.tasks import Keeper

with connected_fleet(1, cpus=2):
    actors = [Keeper.options(num_cpus=1).remote() for _ in range(2)]
    treadle.get([actor.all.remote() for actor in actors])
    large = treadle.remote(num_cpus=2)(lambda: None).remote()
    for _ in range(5):
        actors.append(Keeper.options(num_cpus=1).remote())
        time.sleep(1 if "--control" in sys.argv else 13)
        treadle.kill(actors.pop(0))
    ready, _ = treadle.wait([large], timeout=5)
print("ok: the large task ran" if ready else "BUG: five later actors passed the large task")
sys.exit(int(not ready))
