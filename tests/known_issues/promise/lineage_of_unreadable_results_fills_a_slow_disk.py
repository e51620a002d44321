"""Four finished tasks keep large puts, and results that are wanted then fill the rest of two disks whose reads take 25 s.
The puts must give way, so that 18 results fit. With `--control` reads are not slowed.
"""

import contextlib
import sys
import time

import treadle
from faultkit import Fleet
from support import KIB, MIB, eventually

LATENCY = 0 if "--control" in sys.argv else 25
shorten = treadle.remote(lambda value: value[: 120 * KIB])
make = treadle.remote(lambda number: bytes([number]) * (3 * MIB))


def find_problem():
    with Fleet(object_store_memory="8MiB") as fleet:
        disks = [fleet.add_disk(64 * MIB) for _ in range(2)]
        nodes = [fleet.start(dir=disk.path / "node")[0] for disk in disks]
        [large] = fleet.start(object_store_memory="64MiB")
        with treadle.init(nodes[0].address):
            # The lineage's budget goes by the most that the stores have ever added up to, and the puts must be within it.
            eventually(lambda: len(treadle.nodes()) == 3)
            large.drain()
            small = [shorten.remote(treadle.put(bytes([number]) * (3 * MIB))) for number in range(4)]
            treadle.get(small)
            # These just fit beside the puts. So room is needed at once, before the small results can be computed again.
            kept, problem = [make.remote(number) for number in range(14)], None
            treadle.wait(kept, num_returns=len(kept), fetch_local=False)
            for disk in disks:
                disk.slow_reads(LATENCY)
            # The small results have been spilled by now, and this read finds that out.
            with contextlib.suppress(treadle.exceptions.RayError):
                treadle.get(small, timeout=20)
            while len(kept) < 18 and not problem:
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
    return problem and f"result {len(kept)} had {problem} after {took:.0f} s"


problem = find_problem()
print(f"BUG: {problem}" if problem else "ok: the lineage gave way")
sys.exit(int(bool(problem)))
