"""One of three nodes has its folder deleted, as a cleaner of /tmp or an `rm -rf` would do, so no worker can start on it.
Then 100 short tasks with the default retries are submitted. None of them has ever been run by a worker that died, and two
healthy nodes are there, so all must succeed: a fault costs time, never a right answer (promise 7), and only a task
"whose process dies" may fail. `--control` leaves the folder alone.
"""

import collections
import shutil
import sys
import time

import treadle
from faultkit import Fleet


@treadle.remote
def work(n):
    time.sleep(0.2)
    return n


with Fleet(cpus=2, object_store_memory="64MiB") as fleet:
    nodes = fleet.start(3)
    treadle.init(address=nodes[0].address)
    if "--control" not in sys.argv:
        shutil.rmtree(nodes[2].folder, ignore_errors=True)  # The node may be writing its job history just now.
    failures, deadline = collections.Counter(), time.monotonic() + 80
    for n, ref in enumerate([work.remote(n) for n in range(100)]):
        try:
            assert treadle.get(ref, timeout=max(0.1, deadline - time.monotonic())) == n
        except treadle.exceptions.RayError as error:
            failures[type(error).__name__] += 1
    treadle.shutdown()
print(
    f"BUG: {failures.total()} of 100 tasks failed without ever running: {dict(failures)}"
    if failures
    else "ok: all tasks succeeded"
)
sys.exit(int(bool(failures)))
