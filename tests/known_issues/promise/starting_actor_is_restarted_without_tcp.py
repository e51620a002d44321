"""An actor with `max_restarts` is in its constructor on a healthy node when its driver's machine loses all TCP packets,
while UDP still passes. It must not be restarted. With `--control` that machine loses every packet.
"""

import sys
import time

import treadle
from faultkit import Fleet
from support import eventually
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@treadle.remote(num_cpus=0, max_restarts=-1)
class Slow:
    def __init__(self, births, gate):
        with births.open("a") as file:
            file.write("x")
        while not gate.exists():
            time.sleep(0.05)


with Fleet(networked=True) as fleet:
    home, other, *_ = fleet.start(4)
    births, gate = fleet.folder / "births", fleet.folder / "gate"
    with home.host.entered(), treadle.init(home.address):
        strategy = NodeAffinitySchedulingStrategy(other.node_id, soft=True)
        actor = Slow.options(scheduling_strategy=strategy).remote(births, gate)
        eventually(births.exists)
        if "--control" in sys.argv:
            fleet.cut_off(home)
        else:
            fleet.network.drop_tcp(home.host)
        gate.touch()
        deadline = time.monotonic() + 35
        while (count := len(births.read_text())) < 2 and time.monotonic() < deadline:
            time.sleep(0.2)
        fleet.heal()
print("BUG: the actor was started again" if count > 1 else "ok: the actor was started once")
sys.exit(int(count > 1))
