"""A remote driver succeeds during a partition, and its container ends with it, which kills `treadle last-report`. After
the heal, its job is still listed as lost. With `--control` the driver has no container.
"""

import subprocess
import sys
import time

from faultkit import Fleet
from support import eventually
from support.command import ask


def outcomes(node):
    return [job["outcome"] for job in ask("jobs", "--all", "--address", node.address)["jobs"]]


container = [] if "--control" in sys.argv else ["unshare", "--pid", "--fork", "--mount-proc"]
with Fleet(networked=True) as fleet:
    [node] = fleet.start()
    command = [*container, sys.executable, "-c", f"import treadle; treadle.init({node.address!r}); input()"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, env=fleet.remote_environment()) as job:
        eventually(lambda: outcomes(node) == ["running"])
        fleet.cut_off(node)
        job.communicate(b"\n", timeout=40)
    assert job.returncode == 0
    eventually(lambda: outcomes(node) == ["lost"], 60)
    fleet.heal()
    deadline = time.monotonic() + 35
    while (listed := outcomes(node)) != ["succeeded"] and time.monotonic() < deadline:
        time.sleep(1)
print("ok: the job is listed as succeeded" if listed == ["succeeded"] else f"BUG: the job is listed as {listed}")
sys.exit(int(listed != ["succeeded"]))
