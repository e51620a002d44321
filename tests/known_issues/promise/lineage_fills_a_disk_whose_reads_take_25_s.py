"""Finished tasks keep their large arguments until the disks are full, and each read of those disks takes 25 s. The arguments must
give way to new objects. With `--control` a read takes 3 s.
"""

import sys

import treadle
from faultkit import Fleet
from support import KIB, MIB

shorten = treadle.remote(lambda value: value[: 120 * KIB])

with Fleet(object_store_memory="8MiB") as fleet:
    disks = [fleet.add_disk(64 * MIB) for _ in range(2)]
    nodes = [fleet.start(dir=disk.path / "node")[0] for disk in disks]
    with treadle.init(nodes[0].address):
        for disk in disks:
            disk.slow_reads(3 if "--control" in sys.argv else 25)
        results, is_refused = [], False
        try:
            for number in range(30):
                results.append(shorten.remote(bytes([number]) * (3 * MIB)))
                treadle.get(results[-1])
        except treadle.exceptions.OutOfDiskError:
            is_refused = True
        for disk in disks:
            disk.slow_reads(0)
print("BUG: a task failed for lack of room that only lineage took" if is_refused else "ok: the lineage gave way")
sys.exit(int(is_refused))
