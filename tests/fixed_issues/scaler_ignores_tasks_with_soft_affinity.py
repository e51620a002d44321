"""A cluster has one lasting node with no CPUs, and `treadle scale` adds the machines that work. A job runs a first task, notes its node,
and pauses for longer than `--shrink-after`, so that node is drained. It then submits a task that prefers that node, with `soft=True`.

That task may run anywhere, so the scaler must start a machine for it (O12: the scaler "grows for ready work"; docs/scaling.md: "That includes
those that no present node could ever run"). Instead it starts none, and the task waits for ever. With `--control` the task has no preference.

Cause: `Placement::backlog` in crates/treadle-core/src/owner/placement/backlog.rs, like `LoadMeter::load` in node/load_meter.rs, leaves out
every `Strategy::OnNode`, including a soft one whose node has gone.
"""

import subprocess
import sys
import time
from pathlib import Path

import treadle
from faultkit import Fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

TREADLE = Path(sys.executable).with_name("treadle")


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return outcome


def require(condition, what, seconds=60):
    if not comes_true(condition, seconds):
        print(f"set-up failed: {what}")
        sys.exit(2)


@treadle.remote
def where():
    return treadle.get_runtime_context().get_node_id()


def has_finished(ref):
    for order in fleet.folder.glob("*.start"):
        if order.stem not in machines:
            machines[order.stem] = fleet.start(machine_name=order.stem)[0]
    return treadle.wait([ref], timeout=0)[0]


with Fleet() as fleet:
    (first,), machines = fleet.start(cpus=0), {}
    options = ["--max=4", "--cpus=1", "--shrink-after=3", f"--address={first.address}", f"--key-file={fleet.key_file}"]
    options += ["--start=touch $TREADLE_MACHINE_NAME.start", "--stop=true"]
    scaler = subprocess.Popen([TREADLE, "scale", *options], cwd=fleet.folder, stdout=sys.stderr)
    treadle.init(first.address)
    earlier = where.remote()
    require(lambda: has_finished(earlier), "the first task did not run")
    require(lambda: not any(node.is_running() for node in machines.values()), "the cluster did not shrink")
    strategy = "DEFAULT" if "--control" in sys.argv else NodeAffinitySchedulingStrategy(treadle.get(earlier), soft=True)
    later = where.options(scheduling_strategy=strategy).remote()
    is_done = comes_true(lambda: has_finished(later), 45)
    scaler.kill()
    treadle.shutdown()
if not is_done:
    print(
        "BUG: a task with soft affinity has waited for 45 s in a cluster with no CPUs, and the scaler has started no machine for it"
    )
    sys.exit(1)
print("ok: the scaler started a machine, and the task ran")
