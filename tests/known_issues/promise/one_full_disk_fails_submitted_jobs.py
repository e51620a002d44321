"""One of three nodes has a full disk, and each of the others is running one submitted job. Five jobs are then submitted through a healthy
node, with `--working-dir` and `--retries 2`, so that Treadle chooses where they run.

S6: "A full or failing `--dir` is passed over", as it is for a task's `working_dir`. Instead all five are given to the full node, and fail
with 126 before their commands begin. That node stays the least busy, so it draws every job. With `--control` the disk is not filled.

Cause: `least_busy_node` in crates/treadle-node/src/cli/submit.rs counts only running commands. `run` in python/treadle/_job_runner.py reports
the failure to unpack as the command's own status, so neither `submit` nor a standby tries another node.
"""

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


with Fleet(networked=True) as fleet, tempfile.TemporaryDirectory() as folder:
    healthy, disk = fleet.start(2), fleet.add_disk(64 << 20)
    fleet.start(1, dir=disk.path / "node")
    assert until(lambda: [it["state"] for it in healthy[0].membership()] == ["alive"] * 3)
    for node in healthy:
        treadle(node, "submit", "--no-wait", "--", "sleep", "600").check_returncode()
    Path(folder, "project").mkdir()
    Path(folder, "project/night.py").write_text("print('done')\n" + "#" * 200_000)
    if "--control" not in sys.argv:
        assert subprocess.run(
            ["dd", "if=/dev/zero", f"of={disk.path}/other", "bs=4096"], capture_output=True
        ).returncode
    submit = ["submit", "--retries", "2", "--working-dir", "project", "--", "python", "night.py"]
    failed = [job for job in [treadle(healthy[0], *submit) for _ in range(5)] if job.returncode]
if failed:
    print(
        f"BUG: {len(failed)} of 5 jobs failed with {failed[0].returncode}, although two nodes have room: {failed[0].stdout.strip()[:90]}"
    )
    sys.exit(1)
print("ok: all five jobs succeeded")
