"""A group must be in one rack. The scaler's machines set their own rack label when they start, so the scaler has no `--labels`. While
the pool is empty it starts no machine, and the group waits for ever (O12). `--control` gives the scaler `--labels=rack=c`.

A REGRESSION from 9677b56d and 9896d031, by f1c5f715.

Cause: `choose_domain` (cli/scale/sizing.rs) requires the label to be in an empty set if the new node's offer lacks it.
"""

import sys
import time

import treadle
from faultkit import Fleet
from support.command import COMMAND
from support.tools import running

with Fleet(cpus=0) as fleet:
    [first], machines = fleet.start(), {}
    options = ["--max=5", "--cpus=2", f"--address={first.address}", f"--key-file={fleet.key_file}"]
    options += ["--start=touch $TREADLE_MACHINE_NAME.start", "--stop=true"]
    options += ["--labels=rack=c"] if "--control" in sys.argv else []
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
