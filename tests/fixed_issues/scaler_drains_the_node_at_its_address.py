"""`treadle scale --address localhost:PORT` is pointed, by a host name, at one of its pool's nodes, which advertises an IP address.

That node must stay (O12, O13; docs/scaling.md: "A node stays while ... So does the node at `--address`", and "You can kill the scaler at any
time, and start it again"). Instead the scaler drains it, and the same `treadle scale` command can then not be started again.
With `--control` the address is spelt as the node advertises it.

Cause: `Survey::look` in crates/treadle-node/src/cli/scale/survey.rs compares `member.address()` with `--address` as text.
"""

import subprocess
import sys
import time
from pathlib import Path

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


def scale(address):
    options = [
        "--max=3",
        "--cpus=1",
        "--shrink-after=1",
        "--start=true",
        "--stop=true",
        f"--address={address}",
        f"--key-file={fleet.key_file}",
    ]
    return subprocess.Popen([TREADLE, "scale", *options], stdout=subprocess.PIPE, text=True)


with Fleet() as fleet:
    (first,) = fleet.start()
    scaler = scale(first.address)
    prefix = scaler.stdout.readline().split()[-1].removesuffix("N.")
    scaler.kill()
    named, spare = (fleet.start(machine_name=f"{prefix}{number}")[0] for number in (1, 2))
    scaler = scale(named.address if "--control" in sys.argv else f"localhost:{named.port}")
    require(lambda: not spare.is_running(), "the scaler did not shrink the cluster")
    has_left = comes_true(lambda: not named.is_running(), 8)
    scaler.kill()
if has_left:
    print("BUG: the scaler drained the node at its own --address")
    sys.exit(1)
print("ok: the node at --address stayed")
