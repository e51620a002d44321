"""A task is given a ref to a pending object, and an actor then passes that task's result into the object, inside a `put`
of the actor's own. The actor lives on. Once it and the program have dropped both, the result must be freed within a minute. With `--control` the actor
passes on something else.
"""

import sys
import time

import treadle
from support import KIB, eventually
from support.fleets import connected_fleet
from support.tasks import Keeper

with connected_fleet(1) as fleet:
    keeper = Keeper.remote()
    pending = treadle.remote(num_cpus=0)(lambda it: eventually(lambda: treadle.get(it.all.remote()))).remote(keeper)
    result = treadle.remote(lambda _: bytes(300 * KIB)).remote([pending])
    treadle.wait([result], fetch_local=False)
    passed_on = [None if "--control" in sys.argv else result]
    keeper.call.remote(lambda items, inside=passed_on: items.append(treadle.put(inside)))
    treadle.wait([pending])
    treadle.get(keeper.call.remote(list.clear))
    del pending, result, passed_on
    deadline = time.monotonic() + 60
    while (left := fleet.total("stored_parts")) and time.monotonic() < deadline:
        time.sleep(1)
print(f"BUG: {left:.0f} copies are left" if left else "ok: the result was freed")
sys.exit(int(left > 0))
