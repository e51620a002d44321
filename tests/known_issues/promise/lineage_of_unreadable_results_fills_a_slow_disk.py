"""Four finished tasks keep their large arguments, and results that are wanted then fill the rest of two disks whose reads take 25 s.
The arguments must give way, so that 19 results fit. With `--control` a read takes 3 s.
"""

import sys
import time

import treadle
from faultkit import Fleet
from support import KIB, MIB

LATENCY = 3 if "--control" in sys.argv else 25
shorten = treadle.remote(lambda value: value[: 120 * KIB])
make = treadle.remote(lambda number: bytes([number]) * (3 * MIB))

with Fleet(object_store_memory="8MiB") as fleet:
    disks = [fleet.add_disk(64 * MIB) for _ in range(2)]
    nodes = [fleet.start(dir=disk.path / "node")[0] for disk in disks]
    with treadle.init(nodes[0].address):
        small = [shorten.remote(bytes([number]) * (3 * MIB)) for number in range(4)]
        treadle.get(small)
        for disk in disks:
            disk.slow_reads(LATENCY)
        kept, problem = [], None
        while len(kept) < 19 and not problem:
            began = time.monotonic()
            kept.append(ref := make.remote(len(kept)))
            try:
                if treadle.wait([ref], timeout=150, fetch_local=False)[0]:
                    treadle.get(ref, timeout=0.5)
                else:
                    problem = f"no answer ({treadle.why(ref)})"
            except treadle.exceptions.GetTimeoutError:
                pass
            except treadle.exceptions.OutOfDiskError:
                problem = "OutOfDiskError"
        took = time.monotonic() - began
        for disk in disks:
            disk.slow_reads(0)
print(f"BUG: result {len(kept)} had {problem} after {took:.0f} s" if problem else "ok: the lineage gave way")
sys.exit(int(bool(problem)))
