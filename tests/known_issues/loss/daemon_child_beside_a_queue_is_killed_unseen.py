"""A task leaves an upload in a `multiprocessing` child with `daemon=True`, and its worker has a queue. The upload is
killed, and the submitted job succeeds. With `--control` there is no queue.

Cause: a daemon beside a queue passes for part of a pool.
"""

import sys

from faultkit import Fleet
from support.command import attempt

SCRIPT = f"""
import multiprocessing, sys, time, treadle
def start():
    sys.queue = {"--control" in sys.argv} or multiprocessing.Queue()
    multiprocessing.get_context("fork").Process(target=time.sleep, args=[600], daemon=True).start()
treadle.get(treadle.remote(start).remote())
"""
with Fleet() as fleet:
    [node] = fleet.start()
    done = attempt("submit", "--address", node.address, "python", "-c", SCRIPT)
assert done.returncode in (0, 75), done
print("ok: the job failed with 75" if done.returncode else "BUG: the upload was killed, and the job succeeded")
sys.exit(int(not done.returncode))
