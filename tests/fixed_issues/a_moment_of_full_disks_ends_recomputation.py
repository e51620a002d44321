"""Known bug L3. Deterministic tasks with the default two copies are each given a `put` that the driver then drops. Another program
fills every disk for a few seconds, while the job tries to store more. Long after the disks have room again, two nodes of four crash
together.

A lost result whose argument had a copy on a surviving node must be computed again ("Lost results are recomputed", C13; exhaustion
gives only `OutOfDiskError`, S4). Instead it is lost for good. docs/promises.md states this as a limit. `--control` does not fill the
disks.

Cause: `Tasks::make_room_on_disk` forgets finished tasks for good, although that frees too little for the new object, which is
refused all the same. Only results with `copies=1` then get a further copy.
"""

import contextlib
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError, OutOfDiskError

CONTROL = "--control" in sys.argv
MIB, COUNT, SIZE = 1 << 20, 24, 150_000
OK = "every result was read or computed again"


@treadle.remote(resources={"work": 1})
def head(data):
    return data[:SIZE]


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
        disks = [fleet.add_disk(200 * MIB) for _ in range(4)]
        [home], _ = (fleet.start(dir=disk.path / "node") for disk in disks[:2])
        with treadle.init(home.address):
            # The arguments are saved before the other nodes join, so their copies are on the two nodes that survive.
            arguments = [treadle.put(bytes([number]) * 2 * SIZE) for number in range(COUNT)]
            treadle.wait(arguments, num_returns=COUNT)
            workers = [fleet.start(dir=disk.path / "node", resources="work=1")[0] for disk in disks[2:]]
            results = [head.remote(argument) for argument in arguments]
            treadle.wait(results, num_returns=COUNT, fetch_local=False)
            arguments.clear()
            others = []
            for disk in () if CONTROL else disks:
                disk.fill()
            with contextlib.suppress(OutOfDiskError):
                for _ in range(24):
                    others.append(treadle.put(bytes(2 * MIB)))
                    treadle.get(others[-1])
            others.clear()
            for disk in disks:
                (disk.path / "filler").unlink(missing_ok=True)
            time.sleep(35)  # Any repair is due within 30 s.
            fleet.kill(*workers)
            for worker in workers:
                fleet.restart(worker)
            lost = sum(is_lost(ref, bytes([number]) * SIZE) for number, ref in enumerate(results))
            return (
                lost
                and f"{lost} of {COUNT} deterministic results are lost for good, 35 s after the disks had room again"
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
