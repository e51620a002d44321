"""A submitted job's task is waiting in `subprocess.run` when a drain's timeout ends it. It is run again on another node,
and the command gets the right result. With `--control` the first attempt sleeps in Python.

O4, and docs/sharing.md: "The processes of a `multiprocessing` or joblib pool do not count, nor do those of a task
that is itself cut short." The job fails with 75. A REGRESSION: it succeeds at 9677b56d.

Likely cause: `Leftovers::on_worker_ended` gets no `busy_since` for a worker that a drain has ended, and so takes its child
for a finished task's.
"""

import subprocess
import sys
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

@treadle.remote(resources={"tool": 1})
def convert():
    if not (shared / "began").exists():
        subprocess.run(f"sleep 0.2; touch {shared}/began; sleep {0 if control else 600}", shell=True)
        time.sleep(600)
    return "done"

(shared / "up").touch()
print(treadle.get(convert.remote()))
"""


def submit(fleet, node, *options):
    command = [COMMAND, "submit", "--address", node.address, "--working-dir", fleet.folder / "project", *options]
    command += ["--", "python", "-c", PROGRAM, fleet.folder, *sys.argv[1:]]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def main(fleet):
    (fleet.folder / "project").mkdir()
    [home] = fleet.start()
    job = submit(fleet, home)
    eventually((fleet.folder / "up").exists, 60)
    [leaving] = fleet.start(resources="tool=1")
    eventually((fleet.folder / "began").exists, 60)
    fleet.start(resources="tool=1")
    attempt("drain", leaving.address, "--timeout=1", "--address", home.address)
    output, errors = job.communicate(timeout=90)
    assert "done" in output, (output, errors)
    if job.returncode:
        return f"the command succeeded, but the job has status {job.returncode}: {errors.splitlines()[-2]}"


if __name__ == "__main__":
    try:
        for _ in range(3):  # It shows about nine times in ten.
            with Fleet() as fleet:
                if problem := main(fleet):
                    break
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the job succeeded")
    sys.exit(1 if problem else 0)
