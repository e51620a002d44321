"""A library keeps its own little pool: one `multiprocessing.Process` behind a queue, which an `atexit` hook ends. The task waits
for all its work, and plain Python runs this and exits with 0. The submitted job now fails with 75 (J7; docs/sharing.md excuses
`multiprocessing` pools). With `--control` the process is a daemon.

Cause: `_children_that_python_waits_for` counts every child that is no daemon, and a job's end kills the worker without running its hooks.
"""

import sys
from faultkit import Fleet
from support.command import attempt

SCRIPT = f"""
import atexit, multiprocessing, treadle
def serve(queue):
    while True:
        queue.get()
        queue.task_done()
def work():
    multiprocessing.kept = queue = multiprocessing.JoinableQueue()
    helper = multiprocessing.get_context("fork").Process(target=serve, args=[queue], daemon={"--control" in sys.argv})
    helper.start()
    atexit.register(helper.terminate)
    queue.put(1)
    queue.join()
treadle.get(treadle.remote(work).remote())
"""
with Fleet() as fleet:
    [node] = fleet.start()
    done = attempt("submit", "--address", node.address, "python", "-c", SCRIPT)
assert done.returncode in (0, 75), done
print("BUG: all work was done, and the job failed with 75" if done.returncode else "ok: the job succeeded")
sys.exit(int(bool(done.returncode)))
