"""A group of two bundles must be in one rack. The two lasting nodes have one CPU each, and are in different racks. One new node would
take the whole group, but the scaler starts none, and the group waits for ever (O12, G2). With `--control` the lasting nodes have no CPUs.

Cause: `owner/groups/backlog.rs::backlog` lists the bundles one by one, without the group's `topology_strategy`. So `cli/scale/sizing.rs`
fits them into free nodes of different racks, or into nodes that have no rack.
"""

import sys
import time

import treadle
from faultkit import Fleet
from support.command import COMMAND
from support.tools import running

with Fleet(cpus=0 if "--control" in sys.argv else 1) as fleet:
    [first], _, machines = fleet.start(labels="rack=a"), fleet.start(labels="rack=b"), {}
    options = ["--max=5", "--cpus=2", "--labels=rack=c", f"--address={first.address}", f"--key-file={fleet.key_file}"]
    options += ["--start=touch $TREADLE_MACHINE_NAME.start", "--stop=true"]
    with treadle.init(first.address), running(COMMAND, "scale", *options, cwd=fleet.folder, stdout=sys.stderr):
        group = treadle.util.placement_group([{"CPU": 1}] * 2, topology_strategy={"rack": "STRICT_PACK"})
        deadline = time.monotonic() + 30
        while not (is_ready := group.wait(0.2)) and time.monotonic() < deadline:
            for order in fleet.folder.glob("*.start"):
                if order.stem not in machines:
                    machines[order.stem] = fleet.start(machine_name=order.stem, cpus=2, labels="rack=c")
print(
    "ok: the cluster grew"
    if is_ready
    else f"BUG: a group has waited for 30 s, and {len(machines)} machines were started"
)
sys.exit(0 if is_ready else 1)
