# shows: sometimes
"""A task returns a set of tuples that contain None, and both nodes that hold the result are then killed. The result
must be computed again on a new node. In Python 3.11 the hash of None is its address, so the set has another order
there, and its bytes differ. The control has 0 in place of None.
"""

import os
import sys
import time
import traceback

import treadle
from treadle.cluster_utils import Cluster

CONTROL = "--control" in sys.argv


def vocabulary():
    return {(f"word{number}", 0 if CONTROL else None) for number in range(100_000)}


def main():
    os.environ.pop("PYTHONHASHSEED", None)
    with Cluster() as cluster:
        holders = [cluster.add_node(object_store_memory=200e6) for _ in range(2)]
        driver_node = cluster.add_node(num_cpus=0, object_store_memory=200e6)
        treadle.init(driver_node.address)
        # The second copy may land on the driver's node, so enough results are made for some to avoid it.
        refs = [treadle.remote(vocabulary).remote() for _ in range(12)]
        treadle.wait(refs, num_returns=len(refs))
        for node in holders:
            os.kill(node.pid, 9)
        for node in holders:
            cluster.remove_node(node, allow_graceful=False)
        cluster.add_node(object_store_memory=200e6)
        lost, deadline = [], time.monotonic() + 80
        while refs:
            assert time.monotonic() < deadline
            try:
                assert treadle.get(refs[-1], timeout=40) == vocabulary()
            except treadle.exceptions.ObjectLostError as error:
                if not error.is_final:
                    time.sleep(1)
                    continue
                lost.append(error)
            refs.pop()
        treadle.shutdown()
    return lost and f"{len(lost)} of 12 results of a deterministic task are lost for good: {str(lost[0])[-80:]}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    treadle.shutdown()
    print(f"BUG: {problem}" if problem else "ok: every result was computed again")
    sys.exit(1 if problem else 0)
