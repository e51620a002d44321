"""A submitted script connects with `init(address="auto")`, as Ray's scripts do, on a machine with several nodes. `--by-address` gives a
fixed node's address instead. Its task writes a result by a relative path, in a copy of the job's folder. There is no fault.

J3: "Files left in a copied folder fail the job with 75, except with `--discard-files` or on a crashed or silent node." Instead the file
is deleted and the job succeeds without a word, unless the command's node happens to be the driver's, or one of the three that keep the
history. With `--control` the script calls `init()`, and every job fails with 75.

Cause: `Supervisor::notice_losses_of_workers` in crates/treadle-node/src/daemon/jobs/submitted.rs looks for the command's drivers only in
its own node's records, finds none, and asks nobody. `take_last_report` in jobs/mod.rs withholds the driver's own warning, because "the
node of a submitted command collects these itself".
"""
# also: --by-address

import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from faultkit import Fleet

PROGRAM = Path(sys.executable).with_name("treadle")
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))


def until(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not (is_met := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return is_met


def treadle(node, *arguments):
    variables = fleet.remote_environment() | {"TREADLE_ADDRESS": node.address}
    return subprocess.run([PROGRAM, *arguments], cwd=folder, env=variables, capture_output=True, text=True, timeout=120)


SCRIPT = """
import os, pathlib, sys, treadle

@treadle.remote
def write():
    pathlib.Path("result.csv").write_text("a night's work")
    return os.path.abspath("result.csv")

treadle.init(*sys.argv[1:])
print(treadle.get(write.remote()))
"""

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    first = fleet.start(10)[0]
    assert until(lambda: [it["state"] for it in first.membership()] == ["alive"] * 10)
    Path(folder, "project").mkdir()
    Path(folder, "project/night.py").write_text(SCRIPT)
    address = [] if "--control" in sys.argv else [first.address] if "--by-address" in sys.argv else ["auto"]
    jobs = [
        treadle(first, "submit", "--working-dir", "project", "--", "python", "night.py", *address) for _ in range(12)
    ]
    assert all("result.csv" in job.stdout for job in jobs)
    silent = [
        job for job in jobs if job.returncode == 0 and until(lambda: not os.path.exists(job.stdout.split()[0]), 5)
    ]
if silent:
    print(f"BUG: {len(silent)} of 12 jobs exited with 0, although the result.csv that their task wrote was deleted")
    sys.exit(1)
print("ok: no job succeeded without its file")
