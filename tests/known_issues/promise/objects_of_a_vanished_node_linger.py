# also: --bystander
"""An actor returns a ref to its `put`, and its node is then killed and not started again. Once the driver has dropped that
ref, the other nodes must free the object within a minute. With `--control` the node is started again. With
`--bystander` only the actor's process is killed, together with a node that has nothing to do with it.
"""

import os
import sys
import time

import treadle
from faultkit import Fleet
from support import eventually


@treadle.remote(resources={"doomed": 1})
class Maker:
    def make(self):
        ref = treadle.put(os.urandom(300_000))
        treadle.wait([ref])
        return [ref]

    def crash(self):
        os._exit(1)


with Fleet(networked=True) as fleet:
    survivors, [doomed] = fleet.start(2), fleet.start(resources="doomed=1")
    with survivors[0].host.entered(), treadle.init(survivors[0].address):
        maker = Maker.remote()
        refs = treadle.get(maker.make.remote())
        eventually(lambda: fleet.total("stored_parts", survivors))
        if "--bystander" in sys.argv:
            [doomed] = fleet.start()
            treadle.wait([maker.crash.remote()])
        fleet.kill(doomed)
        if "--control" in sys.argv:
            fleet.restart(doomed)
        del refs, maker
        deadline = time.monotonic() + 60
        while (left := fleet.total("stored_parts")) and time.monotonic() < deadline:
            time.sleep(1)
print(f"BUG: {left:.0f} copies are left" if left else "ok: the object was freed")
sys.exit(int(left > 0))
