"""A worker has joblib's idle pool from one task. A later task, which the program no longer needs, is in
`subprocess.run` there when the job ends. `--control` makes no pool.

docs/sharing.md: "The processes of a `multiprocessing` or joblib pool do not count, nor do those of a task that is
itself cut short." The job fails with 75. A REGRESSION: it succeeds at 9677b56d.

Cause: `_end_leftovers` in _worker/zygote.py excuses a pool only if all leftovers are in it. Otherwise it reports the
earliest start of them all, which is the pool's.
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

@treadle.remote
def fit():
    import joblib
    return joblib.Parallel(1 if control else 2)(joblib.delayed(abs)(i) for i in range(9))

treadle.get(fit.remote())
ref = treadle.remote(lambda: time.sleep(0.1) or subprocess.run(f"touch {shared}/began; sleep 600", shell=True)).remote()
wait_for("began")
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
