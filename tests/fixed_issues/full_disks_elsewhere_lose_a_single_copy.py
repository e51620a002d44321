"""Known bug L1. Deterministic tasks with `copies=1` are each given a `put` that the driver then drops. Another program fills the
disks of the other nodes for a few seconds, while the job stores more objects. The results' own node has room all along. The disks
are emptied again, and just afterwards that one node crashes.

The results must be computed again: "Killing, pausing, cutting off or restarting a node loses nothing saved" (C8), "Lost results are
recomputed" (C13). The documents cut lineage only "when an object finds no room on any disk". Instead all are lost for good.
`--control` does not fill the disks.

Cause: a new object needs a second machine, so `Push::ask_for_room` has the full nodes ask for room, and `Tasks::make_room_on_disk`
forgets the tasks whose arguments lie there, before their results have a further copy.
"""

import contextlib
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError, OutOfDiskError

CONTROL = "--control" in sys.argv
MIB, COUNT, SIZE = 1 << 20, 6, 3_000_000
OK = "every result was computed again"


@treadle.remote(resources={"work": 1}, copies=1)
def repeat(data):
    return data * 10


def is_lost(ref, expected):
    deadline = time.monotonic() + 60
    while True:
        try:
            return treadle.get(ref, timeout=60) != expected
        except ObjectLostError as error:
            if error.is_final or time.monotonic() > deadline:
                return True
            time.sleep(0.5)


def main():
    with Fleet(networked=True, object_store_memory="8MiB") as fleet:
        disks = [fleet.add_disk(200 * MIB) for _ in range(2)]
        [home], _ = (fleet.start(dir=disk.path / "node") for disk in disks)
        [holder] = fleet.start(resources="work=1")
        with treadle.init(home.address):
            results = [repeat.remote(treadle.put(bytes([number]) * (SIZE // 10))) for number in range(COUNT)]
            treadle.wait(results, num_returns=COUNT, fetch_local=False)
            started, others = time.monotonic(), []
            for disk in () if CONTROL else disks:
                disk.fill()
            with contextlib.suppress(OutOfDiskError):
                for _ in range(16):
                    others.append(treadle.put(bytes(2 * MIB)))
                    treadle.get(others[-1])
            for disk in disks:
                (disk.path / "filler").unlink(missing_ok=True)
            full_s = time.monotonic() - started
            fleet.restart(holder)
            lost = sum(is_lost(ref, bytes([number]) * SIZE) for number, ref in enumerate(results))
            return (
                lost
                and f"{lost} of {COUNT} deterministic results are lost for good after one crash; other disks had been full for {full_s:.0f} s"
            )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
