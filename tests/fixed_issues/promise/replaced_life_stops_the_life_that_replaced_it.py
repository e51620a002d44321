# also: --named
"""A job with `--retries 3` prepares for a while before it calls `init`. Meanwhile its node is cut off,
so a second life starts on a healthy node. The first life reaches `init` later than the second, and then the fault ends.

The first life must be killed, and the second must finish: a partition costs only time, and it is the later life that stops
the earlier one (J5, R7). Instead the first life's `init` stops the second life's driver. The first is then killed as superseded, and
the job ends as `stopped`, with retries left. With `--named` the command names its run itself.
With `--control` the fault is the same, but the first life never reaches `init`.

Cause: `RunState::begin_life` in crates/treadle-core/src/protocol/resume.rs orders a run's lives by when their drivers connect, and
knows nothing of the submitted job's `Life::number`. `Runs::merge` in crates/treadle-core/src/node/runs.rs then stops the wrong one.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from faultkit import Fleet

SCRIPT = """
import pathlib, time, treadle

def reach(point):
    pathlib.Path(f"{life}-{point}").touch()
    while not pathlib.Path(f"{life}-{point}-passed").exists():
        time.sleep(0.005)

life = "second" if pathlib.Path("first-preparing").exists() else "first"
reach("preparing")
treadle.init()
reach("working")
print("answer", treadle.get(treadle.remote(sum).remote([1, 2])))
"""
NAMED = ["env", "TREADLE_RESUME=sums"] if "--named" in sys.argv else []


def appears(name, seconds):
    deadline = time.monotonic() + seconds
    while not Path(folder, name).exists() and time.monotonic() < deadline:
        time.sleep(0.05)
    return Path(folder, name).exists()


def treadle(node, *arguments):
    variables = os.environ | {"TREADLE_ADDRESS": node.address, "TREADLE_KEY_FILE": str(fleet.key_file)}
    command = [Path(sys.executable).with_name("treadle"), *arguments]
    return subprocess.run(
        command, cwd=folder, env=variables, capture_output=True, text=True, timeout=60, check=True
    ).stdout


with Fleet(networked=True) as fleet, tempfile.TemporaryDirectory() as folder:
    victim, healthy, _ = fleet.start(3)
    Path(folder, "night.py").write_text(SCRIPT)
    Path(folder, "second-preparing-passed").touch()
    treadle(victim, "submit", "--no-wait", "--id", "night", "--retries", "3", "--", *NAMED, "python", "night.py")
    assert appears("first-preparing", 30)
    fleet.cut_off(victim)
    assert appears("second-working", 60)
    time.sleep(2)
    if "--control" not in sys.argv:
        Path(folder, "first-preparing-passed").touch()
    appears("first-working", 8)
    fleet.heal()
    time.sleep(12)
    Path(folder, "second-working-passed").touch()
    deadline = time.monotonic() + 60
    while (job := json.loads(treadle(healthy, "jobs", "--json", "night")))["outcome"] in ("running", "lost"):
        assert time.monotonic() < deadline, job
        time.sleep(0.5)
if job["outcome"] != "succeeded":
    print(
        f"BUG: the job is {job['outcome']} with {job['retries_left']} retries left, although nobody ran `treadle stop`"
    )
    sys.exit(1)
print("ok: the second life finished")
