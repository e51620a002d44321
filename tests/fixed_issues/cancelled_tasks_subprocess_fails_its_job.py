"""A submitted job cancels a task that is waiting in `subprocess.run` for a shell's pipeline. With `--control` it cancels
with `force=True`.

docs/sharing.md: "The processes of a `multiprocessing` or joblib pool do not count, nor do those of a task that is
itself cut short." The job fails with 75. A REGRESSION: it succeeds at 9677b56d.

Cause: the worker outlives the cancelled task, so `busy_since` is None when the job ends, and
`Leftovers::on_worker_ended` takes the pipeline for a finished task's.
"""

import subprocess
import sys
import traceback

from faultkit import Fleet
from support.command import COMMAND

CONTROL = "--control" in sys.argv
PROGRAM = """
import os, pathlib, subprocess, sys, time, treadle

shared, control = pathlib.Path(sys.argv[1]), "--control" in sys.argv

def wait_for(name):
    while not (shared / name).exists():
        time.sleep(0.05)

ref = treadle.remote(lambda: subprocess.run(f"(sleep 0.2; touch {shared}/began; sleep 600) | cat", shell=True)).remote()
wait_for("began")
treadle.cancel(ref, force=control)
try:
    treadle.get(ref)
except treadle.exceptions.TaskCancelledError:
    print("done")
"""


def submit(fleet, node, *options):
    command = [COMMAND, "submit", "--address", node.address, "--working-dir", fleet.folder / "project", *options]
    command += ["--", "python", "-c", PROGRAM, fleet.folder, *sys.argv[1:]]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def main(fleet):
    (fleet.folder / "project").mkdir()
    job = submit(fleet, fleet.start()[0])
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
