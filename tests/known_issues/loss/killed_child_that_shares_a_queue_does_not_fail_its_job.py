"""A submitted job's task starts a `multiprocessing` child with a queue, and returns. The child is killed with its worker, and passes for a
pool's, so the job succeeds with only a warning. With `--control` there is no queue.
"""

import sys

from faultkit import Fleet
from support.command import attempt

PROGRAM = """
import multiprocessing, sys, time, treadle

def start(has_queue):
    sys.queue = has_queue and multiprocessing.Queue()
    multiprocessing.get_context("fork").Process(target=time.sleep, args=[600]).start()

treadle.get(treadle.remote(start).remote("--control" not in sys.argv))
"""

with Fleet() as fleet:
    done = attempt("submit", "--address", fleet.start()[0].address, "--", "python", "-c", PROGRAM, *sys.argv[1:])
assert done.returncode in (0, 75), done
print("ok: the job has failed" if done.returncode else "BUG: the job succeeded, and its task's child was killed")
sys.exit(int(not done.returncode))
