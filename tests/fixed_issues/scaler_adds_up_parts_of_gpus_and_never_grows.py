"""A node has two GPUs, and an actor has 0.6 of each. A third such actor fits nowhere, and would fit on a new node. The scaler starts no
machine, so the actor waits for ever (O12: it "grows for ready work"). With `--control` each actor asks for 0.7.

Cause: `cli/scale/sizing.rs::Offer::take` compares the request with the sum of a node's free GPUs, here 0.4 + 0.4, whereas the node's
scheduler needs that room on one GPU.
"""

import sys
import time

import treadle
from faultkit import Fleet
from support.command import COMMAND
from support.tools import running


@treadle.remote(num_gpus=0.7 if "--control" in sys.argv else 0.6, num_cpus=0)
class Model:
    def ping(self):
        pass


with Fleet(gpus=2) as fleet:
    [first], machines = fleet.start(), {}
    options = ["--max=4", "--cpus=1", "--gpus=2", f"--address={first.address}", f"--key-file={fleet.key_file}"]
    options += ["--start=touch $TREADLE_MACHINE_NAME.start", "--stop=true"]
    with treadle.init(first.address), running(COMMAND, "scale", *options, cwd=fleet.folder, stdout=sys.stderr):
        models = [Model.remote() for _ in range(3)]
        pings, deadline = [model.ping.remote() for model in models], time.monotonic() + 30
        while (waiting := treadle.wait(pings, num_returns=3, timeout=0.2)[1]) and time.monotonic() < deadline:
            for order in fleet.folder.glob("*.start"):
                if order.stem not in machines:
                    machines[order.stem] = fleet.start(machine_name=order.stem)
print(
    f"BUG: an actor has waited for 30 s, and {len(machines)} machines were started"
    if waiting
    else "ok: the cluster grew"
)
sys.exit(1 if waiting else 0)
