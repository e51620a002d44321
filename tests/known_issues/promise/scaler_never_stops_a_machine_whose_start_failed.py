"""The `--start` command of `treadle scale` creates a machine, and then fails, as when the `ssh` that starts its node times out. The
work that needed the machine is cancelled, or finishes elsewhere.

The scaler must stop that machine (O12; docs/scaling.md: it stops a machine that "has not joined within `--start-timeout`"). Instead it
never runs `--stop` for it, so the machine runs, and is paid for, until someone notices. With `--control` the command exits with 0.

Cause: `Planner::on_failed` in crates/treadle-node/src/cli/scale/planner.rs forgets a machine whose start has failed, and does not stop it.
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


def machines():
    return list(fleet.folder.glob("*.machine"))


with Fleet() as fleet:
    (first,) = fleet.start(cpus=0)
    treadle.init(first.address)
    work = treadle.remote(abs).remote(-1)
    options = [
        "--max=2",
        "--cpus=1",
        "--start-timeout=5",
        "--shrink-after=1",
        f"--address={first.address}",
        f"--key-file={fleet.key_file}",
    ]
    options += [
        f"--start=touch $TREADLE_MACHINE_NAME.machine; exit {int('--control' not in sys.argv)}",
        "--stop=rm -f $TREADLE_MACHINE_NAME.machine",
    ]
    scaler = subprocess.Popen([TREADLE, "scale", *options], cwd=fleet.folder, stdout=sys.stderr)
    require(machines, "the scaler started no machine")
    treadle.shutdown()
    is_stopped = comes_true(lambda: not machines(), 40)
    scaler.kill()
if not is_stopped:
    print("BUG: with --start-timeout 5, a machine that never joined has not been stopped after 40 s")
    sys.exit(1)
print("ok: the machine was stopped")
