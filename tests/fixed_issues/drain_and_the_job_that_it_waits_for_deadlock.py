# venv: .venv-ray
"""The node of a submitted job is drained with `--timeout 28800`, which docs/sharing.md gives as the way to let that job finish. The job
then reads a Ray dataset with `streaming_split`. Two other nodes are idle, and there is no fault. Ray Train's `fit` does the same.

The job must finish, or get an error as it would with hard node affinity (O4; O1: "Drivers move off ... drained nodes"; docs/sharing.md:
the drain "would wait eight hours for it"). Instead it hangs with no error or warning, while the drain waits for it. After the eight hours
it would be ended, having done nothing. With `--control` another node is drained.

Cause: the library ties an actor to the driver's node by the label `ray.io/node-id`, and the driver stays at the draining node.
`judge_stuck_class` in crates/treadle-core/src/owner/placement/candidates.rs lets such work wait in silence, because
`selects_only_absent_nodes` does not count a draining node, which will never take it.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from faultkit import Fleet

SCRIPT = """
import pathlib, time, treadle
treadle.install_as_ray()
import ray.data

ray.init()
pathlib.Path("started").touch()
while not pathlib.Path("go").exists():
    time.sleep(0.05)
(shard,) = ray.data.range(100).streaming_split(1)
print(sum(row["id"] for row in shard.iter_rows()))
"""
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


with Fleet(cpus=2) as fleet:
    own, other, spare = fleet.start(3)
    variables = os.environ | {"TREADLE_ADDRESS": own.address, "TREADLE_KEY_FILE": str(fleet.key_file)}
    submit = subprocess.Popen(
        [TREADLE, "submit", "--", "python", "-c", SCRIPT], cwd=fleet.folder, env=variables, stdout=sys.stderr
    )
    require((fleet.folder / "started").exists, "the job did not start")
    drained = spare if "--control" in sys.argv else own
    drain = subprocess.Popen([TREADLE, "drain", "--timeout=28800", drained.address], env=variables, stdout=sys.stderr)
    require(lambda: any(it["state"] in ("draining", "dead") for it in other.membership()), "the drain did not begin")
    (fleet.folder / "go").touch()
    comes_true(lambda: submit.poll() is not None, 90)
    status = submit.poll()
    submit.kill()
    drain.kill()
if status is None:
    print("BUG: after 90 s the job has neither read its 100 rows nor failed, and the drain is still waiting for it")
    sys.exit(1)
print(f"ok: the job ended with status {status}")
