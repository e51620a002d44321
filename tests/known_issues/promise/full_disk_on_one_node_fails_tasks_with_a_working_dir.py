"""The disk of one of three nodes is full, and a job with a small `working_dir` submits 100 short tasks with the default
retries. Two nodes have room, so the tasks should run there: a fault costs time, never a right answer (promise 7).
`--control` leaves room on the disk.
"""

import collections
import sys
import time

import treadle
from faultkit import Fleet


@treadle.remote
def work(n):
    time.sleep(0.2)
    return n


with Fleet(cpus=2, object_store_memory="64MiB") as fleet:
    disk = fleet.add_disk(64 << 20)
    healthy, _ = fleet.start(2)
    fleet.start(1, dir=disk.path / "node")
    (project := fleet.folder / "project").mkdir()
    (project / "settings.py").write_text("#" * 100_000)
    if "--control" not in sys.argv:
        disk.fill()
    treadle.init(address=healthy.address, runtime_env={"working_dir": str(project)})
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
    else "ok: no task failed"
)
sys.exit(int(bool(failures)))
