"""`treadle scale` runs with `--start` and `--stop` commands. A machine fails to boot, so the scaler stops it after `--start-timeout`. That
command is slow, as a cloud's often is: it deletes the machine of that name, waits 30 s, and repeats this until the machine is gone. The
scaler does not wait for it, and after 15 s starts a new machine under the same name. The new one joins, and a job's actor starts on it.

A machine whose node is working must not be stopped (O13: "Shrinking ends no work, loses no object"; docs/scaling.md: "A node stays while
it has an actor"). Both commands are "safe to repeat for the same name", which is all that is asked of them. Instead the old stop deletes the
new machine, with no drain, and the actor's state is lost. With `--control` the stop command takes no time.

Cause: `Planner::review_machines` in crates/treadle-node/src/cli/scale/planner.rs drops a name from `stopping` at the next look if it never
had a node, although `Scaler::commands` in mod.rs still has its stop running. `Planner::start` then takes that name as the lowest that is free.
"""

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
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


def machines():
    return list(fleet.folder.glob("*.machine"))


with Fleet() as fleet:
    (first,) = fleet.start(cpus=0)
    treadle.init(first.address)
    counter, file = Counter.remote(), "$TREADLE_MACHINE_NAME.machine"
    stop = f"while [ -e {file} ]; do rm {file}; sleep {0 if '--control' in sys.argv else 30}; done"
    options = ["--max=2", "--cpus=1", "--start-timeout=8", f"--address={first.address}", f"--key-file={fleet.key_file}"]
    scaler = subprocess.Popen(
        [TREADLE, "scale", *options, f"--start=touch {file}", f"--stop={stop}"], cwd=fleet.folder, stdout=sys.stderr
    )
    require(machines, "the scaler started no machine")
    require(lambda: not machines(), "the machine that did not boot was not stopped")
    require(machines, "the scaler started no second machine")
    (second,) = machines()
    (node,) = fleet.start(machine_name=second.stem)
    treadle.get(counter.add.remote(), timeout=60)
    if comes_true(lambda: not second.exists(), 30):
        fleet.kill(node)
    try:
        outcome = treadle.get(counter.add.remote(), timeout=60)
    except treadle.exceptions.RayActorError as error:
        outcome = type(error).__name__
    scaler.kill()
    treadle.shutdown()
if outcome != 2:
    print(
        f"BUG: the scaler reused the name {second.stem} while its stop was running, which deleted a working machine: {outcome}"
    )
    sys.exit(1)
print("ok: the second machine stayed, and the actor kept its state")
