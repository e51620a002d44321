"""Two nodes run 200 tasks, with the default retries, whose results are spilled. One node's disk, which has plenty of room,
stalls for 8 s. docs/promises.md says that a fault costs time and never a right answer, and that a task does not use up a
retry on a transient fault, so every task must give its value. OutOfDiskError is only for a disk that is exhausted.
`--control` leaves out the stall.
"""

import collections
import sys
import time

import treadle
from faultkit import Fleet


@treadle.remote
def make(n):
    time.sleep(0.05)
    return bytes([n]) * (2 << 20)


with Fleet(object_store_memory="32MiB") as fleet:
    disk = fleet.add_disk(900 << 20)
    (node,) = fleet.start(1, dir=disk.path / "node")
    fleet.start(1)
    treadle.init(address=node.address)
    refs = [make.remote(n) for n in range(200)]
    time.sleep(1)
    if "--control" not in sys.argv:
        disk.stall()
        time.sleep(8)
        disk.resume()
    time.sleep(6)
    failures, deadline = collections.Counter(), time.monotonic() + 80
    for n, ref in enumerate(refs):
        try:
            assert treadle.get(ref, timeout=max(0.1, deadline - time.monotonic())) == bytes([n]) * (2 << 20)
        except treadle.exceptions.RayError as error:
            failures[type(error).__name__] += 1
    treadle.shutdown()
print(
    f"BUG: a stall of 8 s failed {failures.total()} of 200 tasks for good: {dict(failures)}"
    if failures
    else "ok: every task gave its value"
)
sys.exit(int(bool(failures)))
