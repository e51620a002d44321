"""A generator with `copies=1` reports its progress to the driver's living actor. Its items take 100 of the 160 MiB of room, and there is
no fault. It must finish, as it does with `--control`, which leaves out the call. Instead it fails with `OutOfDiskError`.
A regression of 58b3b0de: 9677b56d and c0764ce8 pass. That commit added "or is a generator that used any" to docs/promises.md.

Cause: `start_task` (owner/api.rs) makes the second copy a condition of saving, so unlike a further copy it never gives up its room.
"""

import sys, traceback
import treadle
from faultkit import Fleet
from treadle.exceptions import OutOfDiskError

CONTROL = "--control" in sys.argv
MIB, COUNT = 1 << 20, 100
OK = "every item was saved"


@treadle.remote(num_cpus=0)
class Progress:
    def note(self):
        pass


@treadle.remote(copies=1)
def generate(progress):
    for nth in range(COUNT // 2):
        if not CONTROL:
            progress.note.remote()
        yield bytes([nth]) * MIB


def main():
    with Fleet(networked=True, object_store_memory="16MiB", spill_limit="64MiB") as fleet:
        [home], _ = fleet.start(resources="a=1"), fleet.start(resources="b=1")
        with treadle.init(home.address):
            progress = Progress.remote()
            try:
                generators = [generate.options(resources={node: 1}).remote(progress) for node in "ab"]
                items = [item for generator in generators for item in generator]
                assert sum(len(treadle.get(item)) for item in items) == COUNT * MIB
            except OutOfDiskError as error:
                return f"OutOfDiskError: {' '.join(str(error).split())[:200]}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
