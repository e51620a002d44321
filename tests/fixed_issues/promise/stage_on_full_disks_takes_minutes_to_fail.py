"""Every disk is full, and the driver has kept an argument for a rerun. Each attempt at a task then waits seconds for the driver to
make room, although it has none left to make, and later tasks queue behind. With `--control` no argument was kept.
"""

import contextlib
import os
import sys

import treadle
from faultkit import Fleet
from treadle.exceptions import OutOfDiskError

with (
    Fleet(object_store_memory="8MiB", spill_limit="8MiB") as fleet,
    treadle.init(address=fleet.start(2)[0].address),
):
    make = treadle.remote(lambda *_: bytes(2_000_000))
    kept = [] if "--control" in sys.argv else [make.remote(treadle.put(bytes(150_000)))]
    treadle.get(kept)
    with contextlib.suppress(OutOfDiskError):
        while True:
            kept.append(treadle.put(os.urandom(300_000)))
            treadle.get(kept[-1])
    _, pending = treadle.wait([make.remote() for _ in range(60)], num_returns=60, timeout=30)

print(f"BUG: {len(pending)} of 60 tasks have no outcome after 30 s" if pending else "ok: every task has its outcome")
sys.exit(bool(pending))
