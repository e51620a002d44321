"""A task with timeout=2 runs a shell loop under timeout(1), which puts it in a process group of its own. The loop appends
to a file.

After the task has failed with TaskTimeoutError and its job has ended, the loop is still writing. CHANGELOG.md says that
the processes that a task started are killed with its worker, and docs/ray.md admits that these are not, although Ray
kills them. The file must stop growing. With --control the loop runs without timeout(1).
"""

import os
import signal
import subprocess
import sys
import tempfile
import time

import treadle
from treadle.cluster_utils import Cluster


@treadle.remote(timeout=2, max_retries=0)
def run(command):
    subprocess.run(command)


signal.alarm(100)
with Cluster() as cluster, tempfile.NamedTemporaryFile() as file:
    cluster.add_node(object_store_memory=64 << 20)
    treadle.init(address=cluster.address)
    loop = ["sh", "-c", f"for _ in $(seq 150); do echo x >> {file.name}; sleep 0.1; done"]
    try:
        treadle.get(run.remote(loop if "--control" in sys.argv else ["timeout", "15", *loop]))
    except treadle.exceptions.TaskTimeoutError:
        pass
    treadle.shutdown()
    time.sleep(5)
    before = os.path.getsize(file.name)
    time.sleep(2)
    grew = os.path.getsize(file.name) - before
if not before:
    print("set-up failed: the loop never ran")
    sys.exit(2)
print(
    f"BUG: the child wrote {grew} more bytes, 5 to 7 s after its job had ended" if grew else "ok: the child was killed"
)
sys.exit(int(grew > 0))
