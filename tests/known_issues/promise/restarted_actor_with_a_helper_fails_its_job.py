"""An actor with `max_restarts` starts a helper process in `__init__`, and ends it in `close`. Its node crashes. It restarts with a
new helper, and is closed. The submitted job now fails with 75, although the restart has repeated what was killed.
With `--control` nothing crashes.

Cause: a constructor's process counts as a finished task's left work, of which "nothing does their work again", even if the actor restarts.
"""

import sys
from faultkit import Fleet
from support.command import attempt

SCRIPT = """
import os, subprocess, sys, psutil, treadle
@treadle.remote(resources={"far": 1}, max_restarts=1, max_task_retries=1)
class Client:
    def __init__(self):
        self.server = subprocess.Popen(["sleep", "600"])
    def ancestors(self):
        return [it.pid for it in psutil.Process().parents()]
    def close(self):
        self.server.kill()
        self.server.wait()
client = Client.remote()
for node in set(treadle.get(client.ancestors.remote())) & set(map(int, sys.argv[1:])):
    os.kill(node, 9)
    print("crashed")
treadle.get(client.close.remote())
print("closed")
"""
with Fleet() as fleet:
    [near], far = fleet.start(), fleet.start(2, resources="far=1")
    pids = [] if "--control" in sys.argv else [it.pid for it in far]
    done = attempt("submit", "--address", near.address, "python", "-c", SCRIPT, *pids)
assert done.returncode in (0, 75) and "closed" in done.stdout and ("crashed" in done.stdout) == bool(pids), done
print("BUG: the actor recovered, and the job failed with 75" if done.returncode else "ok: the job succeeded")
sys.exit(int(bool(done.returncode)))
