# shows: sometimes
"""The only copies of some deterministic results are on a disk that can be written and no longer read. The tasks prefer
that node, and another is free. Each result must be computed again where it can be read, but the reruns go back to the
same disk, and `get` raises an error that is not final. The control kills the node, and leaves its disk alone.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv
SIZE, COUNT = 2 << 20, 3


def value(index):
    return bytes([index]) * SIZE


def main():
    with Fleet() as fleet:
        disk = fleet.add_disk(200 << 20)
        [first], [bad] = fleet.start(), fleet.start(dir=disk.path / "node", object_store_memory="1MiB")
        treadle.init(address=first.address)
        there = NodeAffinitySchedulingStrategy(bad.node_id, soft=True)
        refs = [treadle.remote(value).options(copies=1, scheduling_strategy=there).remote(at) for at in range(COUNT)]
        treadle.wait(refs, num_returns=COUNT, fetch_local=False)
        fleet.kill(bad) if CONTROL else disk.fail_reads()
        deadline = time.monotonic() + 45
        while True:
            try:
                assert treadle.get(refs, timeout=40) == [value(at) for at in range(COUNT)]
                return None
            except treadle.exceptions.ObjectLostError as error:
                if time.monotonic() > deadline:
                    return f"the results had not been computed again on the healthy node after 45 s: {type(error).__name__}"
            time.sleep(1)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the results were computed again")
    sys.exit(1 if problem else 0)
