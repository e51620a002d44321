"""`treadle scale --max 2` keeps one machine with four CPUs beside a node that has none. That machine has been idle, and a job arrives
while the scaler, which has just looked at the cluster, is waiting for `squeue`. The job creates an actor, and then runs tasks. There is no fault.

The job must finish (O13: "Shrinking ends no work"; O12: the scaler "grows for ready work"; docs/scaling.md: "A node stays while it has an
actor"). Instead the scaler drains the node on the strength of its old look. The drain waits for the actor with no time limit, the node
takes no more tasks although three CPUs are free, and the scaler starts no other. The job waits for ever, with no error or warning.
With `--control` the job arrives before the look.

Cause: `Scaler::step` in crates/treadle-node/src/cli/scale/mod.rs lists the machines between its look and its drains, and `Survey::drain`
in survey.rs begins a drain that the node cannot decline, that cannot be undone and that has no timeout. `Planner::start` in planner.rs
counts the draining machine towards `--max`, so nothing replaces it.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import treadle
from faultkit import Fleet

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


@treadle.remote(num_cpus=1)
class Total:
    def add(self, *numbers):
        return sum(numbers)


# These stand in for Slurm. While the file `slow` exists, each `squeue` takes 3 s, as it does on a busy controller.
SLURM = {
    "sbatch": 'echo "RUNNING $TREADLE_MACHINE_NAME" > "$TREADLE_MACHINE_NAME.job"',
    "scancel": 'rm -f "$TREADLE_MACHINE_NAME.job"',
    "squeue": "if [ -e slow ]; then echo >> asked; sleep 3; fi; cat *.job 2>/dev/null; true",
}


def start_what_was_asked_for():
    for job in cloud.glob("*.job"):
        if job.stem not in machines:
            machines[job.stem] = fleet.start(cpus=4, machine_name=job.stem)[0]
    return machines


def scale(*more):
    options = [
        "--max=2",
        "--cpus=4",
        "--slurm=sbatch",
        f"--address={first.address}",
        f"--key-file={fleet.key_file}",
        *more,
    ]
    variables = os.environ | {"PATH": f"{cloud}:{os.environ['PATH']}"}
    return subprocess.Popen([TREADLE, "scale", *options], cwd=cloud, env=variables, stdout=sys.stderr)


with Fleet() as fleet:
    (first,), cloud, machines = fleet.start(cpus=0), fleet.folder / "slurm", {}
    cloud.mkdir()
    for name, text in SLURM.items():
        (cloud / name).write_text(f"#!/bin/sh\n{text}\n")
        (cloud / name).chmod(0o755)
    treadle.init(first.address)
    scaler, earlier = scale(), treadle.remote(abs).remote(-1)
    require(start_what_was_asked_for, "the scaler started no machine")
    treadle.get(earlier, timeout=60)
    scaler.kill()

    # The machine is now spare, and has been for `--shrink-after` at the second look. The scaler also runs `squeue` as it starts.
    (cloud / "slow").touch()
    (cloud / "asked").touch()
    if "--control" not in sys.argv:
        scaler = scale("--shrink-after=3")
        require(lambda: len((cloud / "asked").read_text()) >= 3, "the scaler did not look twice")
    total = Total.remote()
    ready = total.add.remote()
    require(lambda: start_what_was_asked_for() and treadle.wait([ready], timeout=0)[0], "the actor did not start")
    if "--control" in sys.argv:
        scaler = scale("--shrink-after=3")
    require(lambda: len((cloud / "asked").read_text()) >= 4, "the scaler did not look again")
    (cloud / "slow").unlink()

    answer = total.add.remote(*[treadle.remote(abs).remote(-number) for number in range(4)])
    has_finished = comes_true(lambda: start_what_was_asked_for() and treadle.wait([answer], timeout=0)[0], 60)
    states = sorted(it["state"] for it in first.membership())
    scaler.kill()
    treadle.shutdown()
if not has_finished:
    print(f"BUG: four tiny tasks have not run after 60 s. The nodes are {states}, and the scaler starts no other")
    sys.exit(1)
print("ok: the job finished")
