"""A submitted job's task starts an upload and returns. Its node crashes, which kills the upload. The job succeeds
without a word. `--control` leaves out the crash, and the job fails with 75.

Cause: files are reported as at risk before a result leaves, but processes only once the zygote has killed them.
"""

import subprocess
import sys
import traceback

from faultkit import Fleet
from support import eventually
from support.command import COMMAND

CONTROL = "--control" in sys.argv
PROGRAM = """
import os, pathlib, subprocess, sys, time, treadle

shared, control = pathlib.Path(sys.argv[1]), "--control" in sys.argv

def wait_for(name):
    while not (shared / name).exists():
        time.sleep(0.05)

(shared / "up").touch()
upload = lambda: subprocess.Popen(f"sleep 600; touch {shared}/uploaded", shell=True).pid
treadle.get(treadle.remote(resources={"other": 1})(upload).remote())
(shared / "ready").touch()
wait_for("go")
print("done")
"""


def submit(fleet, node, *options):
    command = [COMMAND, "submit", "--address", node.address, "--working-dir", fleet.folder / "project", *options]
    command += ["--", "python", "-c", PROGRAM, fleet.folder, *sys.argv[1:]]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def main(fleet):
    (fleet.folder / "project").mkdir()
    job = submit(fleet, fleet.start()[0])
    eventually((fleet.folder / "up").exists, 60)
    [other] = fleet.start(resources="other=2", cpus=2)
    eventually((fleet.folder / "ready").exists, 60)
    if not CONTROL:
        fleet.kill(other)
    (fleet.folder / "go").touch()
    output, errors = job.communicate(timeout=90)
    assert "done" in output, (output, errors)
    if job.returncode == 0:
        return "the job succeeded, and its upload was killed with its node"


if __name__ == "__main__":
    try:
        with Fleet() as fleet:
            problem = main(fleet)
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the job failed")
    sys.exit(1 if problem else 0)
