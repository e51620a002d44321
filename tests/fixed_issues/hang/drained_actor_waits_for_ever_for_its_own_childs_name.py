"""After a drain, calls to a restartable actor waited without end if its named child ran a service loop that the actor had started.

The restart waited with no limit for the halted process, which stays for its endless call. The control gives the child no name.
"""

import subprocess
import sys
import time

import treadle
from support import eventually
from support.fleets import connected_fleet


@treadle.remote(resources={"near": 1}, num_cpus=0)
class Child:
    def serve(self, folder):
        (folder / "serving").touch()
        while True:
            time.sleep(0.1)


@treadle.remote(resources={"far": 1}, max_restarts=-1, max_task_retries=-1)
class Parent:
    def __init__(self, folder, name):
        if (folder / "serving").exists():
            (folder / "restarted").touch()
        self.child = Child.options(name=name).remote()
        self.loop = self.child.serve.remote(folder)

    def ping(self):
        pass


with connected_fleet(1, cpus=2, resources="near=4") as fleet:
    [old] = fleet.start(resources="far=1")
    parent = Parent.remote(fleet.folder, None if "--control" in sys.argv else "child")
    eventually((fleet.folder / "serving").exists)
    treadle.get(parent.ping.remote())
    fleet.start(resources="far=1")
    if "--kill" in sys.argv:
        treadle.kill(parent, no_restart=False)
    else:
        subprocess.Popen(["treadle", "drain", old.address, f"--address={old.address}", "--timeout=0"])
    eventually((fleet.folder / "restarted").exists)
    ready, _ = treadle.wait([parent.ping.remote()], timeout=180)
    answer = ready and repr(ready[0].future().exception())[:80]
print(f"ok: the call ended, with error {answer}" if ready else "BUG: no answer or error 180 s after the restart began")
sys.exit(int(not ready))
