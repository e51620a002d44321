"""A loop keeps 120 kB results of 3 MiB arguments, on two disks of 64 MiB whose reads are slow but succeed. All that it holds would fit, so
the arguments that are kept only for reruns must give way. In the control the reads are fast.
"""

import os
import sys
import traceback

import treadle
from faultkit import Fleet
from support import KIB, MIB

CONTROL = "--control" in sys.argv
DELAY_S = float(os.environ.get("DELAY_S", 3))


@treadle.remote
def shorten(data):
    return data[: 120 * KIB]


def main():
    with Fleet(object_store_memory="8MiB") as fleet:
        disks = [fleet.add_disk(64 * MIB) for _ in range(2)]
        nodes = [fleet.start(dir=disk.path / "node")[0] for disk in disks]
        with treadle.init(nodes[0].address):
            for disk in disks:
                disk.slow_reads(0 if CONTROL else DELAY_S)
            results = []
            try:
                for number in range(70):
                    results.append(shorten.remote(bytes([number]) * (3 * MIB)))
                    treadle.wait(results[-1:], fetch_local=False)
                for disk in disks:
                    disk.slow_reads(0)
                for number, result in enumerate(results):
                    assert treadle.get(result) == bytes([number]) * (120 * KIB)
            except treadle.exceptions.OutOfDiskError as error:
                return f"task {number} failed, while the program held under 9 MiB: {error}"
            finally:
                for disk in disks:
                    disk.slow_reads(0)
    return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the lineage gave way")
    sys.exit(1 if problem else 0)
