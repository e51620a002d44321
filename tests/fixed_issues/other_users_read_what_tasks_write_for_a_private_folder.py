"""A driver works in a folder that only its user may enter (mode 0700), and a task writes `pay.csv` by a relative path. The node's machine lacks that
folder, so the node makes one in its place, `treadle-JOB-NODE`, and keeps it after the job. Every user of that machine can read the
file there.

K4: "Other users cannot reach a node's files"; docs/cluster.md: they "can do only what anyone who reaches the node's ports can do". With `--control` the
node's machine has the driver's folder. A mount namespace stands for the driver's machine.

Cause: `JobSetup._stand_in` in python/treadle/_runtime_env/job_setup.py makes both folders with the mode 0755, whatever the mode of the folder that they stand for.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

STRANGER = 54321
JOB = """
import pathlib, treadle
treadle.init("auto")
treadle.get(treadle.remote(lambda: pathlib.Path("pay.csv").write_text("confidential")).remote())
"""


def main(folder):
    folder.chmod(0o755)
    for name in ("node", "home"):
        (folder / name).mkdir()
    subprocess.run(
        ["treadle", "up", "--cpus=1", "--object-store-memory=64MiB"],
        cwd=folder / "node",
        check=True,
        capture_output=True,
    )
    hide = "true" if "--control" in sys.argv else "mount -t tmpfs -o mode=755 none home"
    steps = f'{hide} && mkdir -m 700 home/ann && cd home/ann && exec "$0" -c "$1"'
    subprocess.run(["unshare", "--mount", "sh", "-c", steps, sys.executable, JOB], cwd=folder, check=True, timeout=90)
    found = subprocess.run(
        ["grep", "-rls", "confidential", folder],
        user=STRANGER,
        group=STRANGER,
        extra_groups=[],
        cwd="/",
        env={"PATH": "/usr/bin:/bin"},
        capture_output=True,
        text=True,
    ).stdout.split()
    return (
        (1, f"BUG: another user read {os.path.relpath(found[0], folder)}")
        if found
        else (0, "ok: another user read nothing")
    )


os.umask(0o022)
with tempfile.TemporaryDirectory(dir="/tmp") as name:
    try:
        status, verdict = main(Path(name))
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    finally:
        subprocess.run(["treadle", "down"], capture_output=True)
print(verdict)
sys.exit(status)
