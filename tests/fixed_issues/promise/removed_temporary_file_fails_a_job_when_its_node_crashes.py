"""A task has a temporary file in its folder while another task ends. It removes the file and goes on. The node then
crashes with a clean copy, the task is run again, and the command succeeds. The job fails with 75 for a file that did
not exist. `--control` leaves out the crash.

Cause: `Custodian` takes `AtRisk` back only at the node's next result, although inotify has told it of the removal. It
also counts the files of attempts that are run again.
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

import tempfile

@treadle.remote(resources={"other": 1})
def long():
    with tempfile.NamedTemporaryFile(dir="."):
        (shared / "made").touch()
        wait_for("short")
    time.sleep(2)
    (shared / "ready").touch()
    wait_for("go")
    return "done"

(shared / "up").touch()
ref = long.remote()
wait_for("made")
treadle.get(treadle.remote(resources={"other": 1})(lambda: 1).remote())
(shared / "short").touch()
print(treadle.get(ref))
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
        fleet.start(resources="other=2")
    (fleet.folder / "go").touch()
    output, errors = job.communicate(timeout=90)
    assert "done" in output, (output, errors)
    if job.returncode:
        return f"the command succeeded, but the job has status {job.returncode}: {errors.splitlines()[-2]}"


if __name__ == "__main__":
    try:
        with Fleet() as fleet:
            problem = main(fleet)
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the job succeeded")
    sys.exit(1 if problem else 0)
