"""One of two machines loses power and is given up on, and six more join. They have small stores and a full disk, and 60 tasks
then return 2 MiB each. docs/promises.md ("Running out") says that exhausted memory or disk gives a typed error, so each task must
succeed or fail with OutOfDiskError, and none may hang. `--control` leaves out the machine that loses power.
"""

import collections
import sys
import time

import treadle
from faultkit import Fleet


@treadle.remote(max_retries=0)
def make():
    return bytes(2 << 20)


with Fleet(networked=True, object_store_memory="8MiB") as fleet:
    disk = fleet.add_disk(64 << 20)
    fleet.start(1, dir=disk.path / "first")
    if "--control" not in sys.argv:
        fleet.power_off(fleet.start(1)[0].host)
        time.sleep(17)
    nodes = [fleet.start(1, dir=disk.path / f"node-{n}")[0] for n in range(6)]
    time.sleep(17)
    disk.fill()
    treadle.init(address=nodes[-1].address)
    refs, deadline, seen = [make.remote() for _ in range(60)], time.monotonic() + 50, collections.Counter()
    for ref in refs:
        try:
            seen[type(treadle.get(ref, timeout=max(0.05, deadline - time.monotonic()))).__name__] += 1
        except treadle.exceptions.RayError as error:
            seen[type(error).__name__] += 1
    treadle.shutdown()
hung = seen.pop("GetTimeoutError", 0)
print(
    f"BUG: {hung} of 60 tasks have neither a value nor an error after 50 s; the rest: {dict(seen)}"
    if hung
    else f"ok: {dict(seen)}"
)
sys.exit(int(bool(hung)))
