"""A driver shares a control group of 512 MiB with its node, as in one small pod. It keeps the refs of 20,000 results of 30 kB, and reads
none of them. The tasks run on another node. With no fault, the kernel kills the driver, and the job is lost.

"A node acts before the kernel, and kills nothing while spilling would do" (S7), "a driver gets room in the same way", and exhaustion gives
a typed error (S4). `--control` has results of 40 kB, which are stored and spilled, and so has more data.

Cause: results of up to 32 KiB are kept in their owner's memory, up to a fixed 512 MiB (`MOST_BYTES_IN_MEMORY`), whatever the owner's
limit is. The lineage's budget does go by that limit.
"""

import subprocess
import sys
import traceback

from faultkit import Fleet
from support.control_groups import MemoryGroups

CONTROL = "--control" in sys.argv
OK = "the driver finished"
DRIVER = """
import os, sys, treadle

@treadle.remote
def make(size):
    return os.urandom(size)

with treadle.init(sys.argv[1]):
    refs = [make.remote(int(sys.argv[2])) for _ in range(20_000)]
    assert not treadle.wait(refs, num_returns=len(refs), fetch_local=False, timeout=100)[1]
"""


def main():
    with MemoryGroups() as groups, Fleet() as fleet:
        fleet.start(cpus=2)
        with groups.new(512 << 20):
            [home] = fleet.start(cpus=0, object_store_memory="200MiB")
            driver = subprocess.Popen([sys.executable, "-c", DRIVER, home.address, "40000" if CONTROL else "30000"])
        status = driver.wait()
        if groups.kills_by_kernel():
            return f"the driver's status is {status}, and the kernel killed {groups.kills_by_kernel()} processes"
        assert status == 0


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
