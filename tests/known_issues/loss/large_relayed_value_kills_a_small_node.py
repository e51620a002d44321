# shows: sometimes
"""A node in a control group of 512 MiB is the only way between a reader and the holder of an object of 700 MiB. It must
not be killed for relaying that object. The control's object has 7 MiB.
"""

import contextlib
import sys
import traceback

import numpy as np

import treadle
from faultkit import Fleet
from support import MIB
from support.control_groups import MemoryGroups

SIZE = (7 if "--control" in sys.argv else 700) * MIB


def main():
    with MemoryGroups() as groups, Fleet(networked=True, object_store_memory="2GiB") as fleet:
        with groups.new(512 * MIB):
            [relay] = fleet.start(1, object_store_memory="100MiB")
        [holder], [reader] = fleet.start(1, resources="holder=1"), fleet.start(1, resources="reader=1")
        treadle.init(address=relay.address)
        try:
            large = treadle.remote(resources={"holder": 1}, copies=1)(lambda: np.ones(SIZE, np.uint8)).remote()
            assert treadle.wait([large], timeout=60, fetch_local=False)[0]
            fleet.network.cut([reader.host], [holder.host])
            with contextlib.suppress(treadle.exceptions.RayError):
                treadle.get(treadle.remote(resources={"reader": 1})(lambda part: len(part)).remote(large), timeout=60)
            return not relay.is_running() and "the node was killed for a value that it only relayed"
        finally:
            treadle.shutdown()


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the relay is alive")
    sys.exit(1 if problem else 0)
