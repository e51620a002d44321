"""Machine A runs eight nodes and machine B one. An actor on A keeps returning four values of 100 kB, of which the driver
keeps the last few, and B's node is restarted. What the old node held is replaced within a second or two, so the new node
must stop "catching up" (docs/cluster.md, "Restarting nodes"); until it does, `treadle up` and `systemctl restart` do not
return. `--control` returns three values in each call.
"""

import collections
import sys
import time

import treadle
from faultkit import Fleet

RETURNS = 3 if "--control" in sys.argv else 4


@treadle.remote(resources={"a": 1})
class Maker:
    def make(self):
        time.sleep(0.01)
        return [bytes(100_000)] * RETURNS


with Fleet(networked=True, object_store_memory="64MiB") as fleet:
    hosts = [fleet.network.add_host() for _ in range(2)]
    # Nodes are ordered by a hash of their machine, and the fault shows when B's node is not the first.
    a, b = sorted((fleet._launch(host, {}) for host in hosts), key=lambda node: node.node_id)
    for _ in range(7):
        fleet._launch(a.host, {"resources": "a=1"})
    time.sleep(2)
    treadle.init(address=a.address)
    make, recent = Maker.remote().make.options(num_returns=RETURNS), collections.deque(maxlen=50)

    def work_for(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            recent.append(make.remote())
            treadle.wait(recent[-1], timeout=30, fetch_local=False)

    work_for(2)
    recent.extend(make.remote() for _ in range(30))
    b, began = fleet.restart(b), time.monotonic()
    while (is_catching_up := b.metrics()["catching_up"]) and time.monotonic() - began < 60:
        work_for(1)
    took = time.monotonic() - began
    treadle.shutdown()
print(
    f"BUG: the node is still catching up after {took:.0f} s"
    if is_catching_up
    else f"ok: the node caught up in {took:.0f} s"
)
sys.exit(int(bool(is_catching_up)))
