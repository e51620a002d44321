"""A task starts a launcher, which puts an upload in the background and exits after the task has returned. The node then crashes.
The upload dies, and the submitted job succeeds (J7; docs/sharing.md: "killed with its worker or its node. That fails the job").
With `--control` the launcher waits for the upload.

Cause: the worker lists only the launcher. When that exits, `LeftWork::forget_ended` takes the receipt back, without looking
for the orphans that the zygote has adopted. Only a later task of that worker could find them.
"""

import sys, tempfile
from faultkit import Fleet
from support.command import attempt

SCRIPT = """
import os, subprocess, sys, time, treadle
folder, far, ending = sys.argv[1:]
launcher = f"cd {folder}; until [ -e go ]; do sleep 0.05; done; (touch began; sleep 600; touch done) & {ending}"
treadle.get(treadle.remote(resources={"far": 1})(lambda: subprocess.Popen(launcher, shell=True).pid).remote())
open(f"{folder}/go", "w").close()
while not os.path.exists(f"{folder}/began"):
    time.sleep(0.05)
time.sleep(3)
os.kill(int(far), 9)
"""
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [near], [far] = fleet.start(), fleet.start(resources="far=1")
    ending = "wait" if "--control" in sys.argv else "true"
    done = attempt("submit", "--address", near.address, "python", "-c", SCRIPT, folder, far.pid, ending)
assert done.returncode in (0, 75), done
print("ok: the job failed with 75" if done.returncode else "BUG: the upload was killed, and the job succeeded")
sys.exit(int(not done.returncode))
