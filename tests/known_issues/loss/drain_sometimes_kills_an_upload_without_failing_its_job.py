# shows: sometimes
"""A submitted job's task starts an upload and returns. Its worker is running a later task when a drain runs out of time,
which kills the upload. Usually the job fails with 75, but sometimes it succeeds. This tries for 45 s. `--control`
leaves out the drain.

Likely cause: the leaving node sends its final statement before the zygote's report of the killed processes has been
handled.
"""

import subprocess
import sys
import time
import traceback

from faultkit import Fleet
from support import eventually
from support.command import COMMAND, attempt

CONTROL = "--control" in sys.argv
PROGRAM = """
import os, pathlib, subprocess, sys, time, treadle

shared, control = pathlib.Path(sys.argv[1]), "--control" in sys.argv

def wait_for(name):
    while not (shared / name).exists():
        time.sleep(0.05)

(shared / "up").touch()
upload = lambda: subprocess.Popen(["sleep", "600"]).pid
treadle.get(treadle.remote(resources={"other": 1})(upload).remote())
later = treadle.remote(resources={"other": 1})(lambda: (shared / "ready").touch() or time.sleep(600))
time.sleep(0.1)
ref = later.remote()
wait_for("go")
print("done")
"""


def submit(fleet, node, *options):
    command = [COMMAND, "submit", "--address", node.address, "--working-dir", fleet.folder / "project", *options]
    command += ["--", "python", "-c", PROGRAM, fleet.folder, *sys.argv[1:]]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def main(fleet):
    (fleet.folder / "project").mkdir()
    [home], deadline, tries = fleet.start(), time.monotonic() + (10 if CONTROL else 45), 0
    while time.monotonic() < deadline:
        job, tries = submit(fleet, home), tries + 1
        eventually((fleet.folder / "up").exists, 60)
        if tries == 1 or not CONTROL:
            [other] = fleet.start(resources="other=1")
        eventually((fleet.folder / "ready").exists, 60)
        if not CONTROL:
            attempt("drain", other.address, "--timeout=0", "--address", home.address)
            eventually(lambda: not other.is_running(), 30)
        (fleet.folder / "go").touch()
        _, errors = job.communicate(timeout=90)
        if job.returncode == 0:
            return f"in try {tries} the job succeeded, and its upload was killed. It said {errors.splitlines()[1:]}"
        for name in ("up", "ready", "go"):
            (fleet.folder / name).unlink()
    print(tries, "tries")


if __name__ == "__main__":
    try:
        with Fleet() as fleet:
            problem = main(fleet)
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: every job failed")
    sys.exit(1 if problem else 0)
