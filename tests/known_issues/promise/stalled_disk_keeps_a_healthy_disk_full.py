"""While one of a node's two disks is stalled, objects that are freed stay on the other, healthy disk for as long as the stall lasts.

A node spills 120 puts of 1 MiB to two disks. The second disk stalls, and the driver drops every ref. The store then holds nothing, but
a minute later the healthy disk still has most of its files.

S5: "Freed space comes back." S6: "A full or failing `--dir` is passed over."

`--control` does not stall the disk.

Cause: `IoPool::delete` (treadle-node/src/daemon/io_pool.rs) has one semaphore of 16 permits for all disks. Sixteen deletes that hang on
the stalled disk hold them all, so no file of any disk is deleted or trimmed, and `SpillQuota::release` is not called.
"""

import sys
import time

import treadle
from faultkit import Fleet

COUNT, SIZE, LIMIT_S = 120, 1 << 20, 60


def put_all(count):
    refs = []
    for n in range(count):
        refs.append(treadle.put(bytes([n]) * SIZE))
        treadle.wait(refs[-1:], timeout=20, fetch_local=False)
        assert treadle.get(refs[-1], timeout=5) == bytes([n]) * SIZE
    return refs


def mib_in(folder):
    try:
        return sum(file.stat().st_blocks for file in folder.iterdir()) * 512 >> 20
    except FileNotFoundError:
        return mib_in(folder)


def main():
    with Fleet() as fleet:
        healthy, bad = fleet.add_disk(200 << 20), fleet.add_disk(200 << 20)
        (node,) = fleet.start(
            dir=[healthy.path / "node", bad.path / "node"], object_store_memory="8MiB", spill_limit="125MiB"
        )
        treadle.init(address=node.address)
        refs = put_all(COUNT)
        before = mib_in(node.folder / "spill")
        if min(before, mib_in(bad.path / "node/spill")) < 30:
            return "set-up failed: the puts were not spilled to both disks"
        if "--control" not in sys.argv:
            bad.stall()
        del refs
        deadline = time.monotonic() + LIMIT_S
        while (left := mib_in(node.folder / "spill")) and time.monotonic() < deadline:
            time.sleep(0.2)
        stored = node.metrics()["stored_parts"]
        treadle.shutdown()
    if stored:
        return "set-up failed: the puts were not freed"
    if left:
        return f"BUG: {LIMIT_S} s after every object was freed, the healthy disk still has {left} of its {before} MiB"
    return "ok: the healthy disk's space came back"


verdict = main()
print(verdict)
sys.exit({"ok:": 0, "BUG": 1}.get(verdict[:3], 2))
