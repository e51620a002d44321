"""A task leaves a `threading.Timer` that writes one part and sets the next timer. None is a daemon. The job ends midway, the
rest is never written, and the job succeeds (J7; docs/sharing.md: "A thread counts if a function has left it").
With `--control` one thread writes all the parts.

Cause: the node follows only the thread ids of the task's end. When the first timer ends, `LeftWork::forget_ended` clears the list,
and nobody looks at the worker's threads again. The zygote cannot see threads. No fault is needed.
"""

import sys, tempfile
from pathlib import Path
from faultkit import Fleet
from support.command import attempt

SCRIPT = """
import os, sys, threading, time, treadle
folder, is_chained = sys.argv[1], sys.argv[2] == "True"
def write(part):
    open(f"{folder}/{part}", "w").close()
    if part < 199:
        threading.Timer(0.5, write, [part + 1]).start() if is_chained else (time.sleep(0.5), write(part + 1))
treadle.get(treadle.remote(lambda: threading.Timer(0.5, write, [0]).start()).remote())
while not os.path.exists(f"{folder}/3"):
    time.sleep(0.05)
"""
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start()
    done = attempt(
        "submit", "--address", node.address, "python", "-c", SCRIPT, folder, str("--control" not in sys.argv)
    )
    parts = len(list(Path(folder).iterdir()))
assert done.returncode in (0, 75), done
is_lost = done.returncode == 0 and parts < 200
print(f"{'BUG' if is_lost else 'ok'}: {parts} of 200 parts were written, and the job's status is {done.returncode}")
sys.exit(int(is_lost))
