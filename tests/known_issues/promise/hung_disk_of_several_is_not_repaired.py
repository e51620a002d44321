"""One of a node's two disks hangs. What is on it must soon be copied again, although nobody reads it. With `--control`
it is the node's only disk.
"""

import sys
import time

import treadle
from faultkit import Fleet
from support import MIB

with Fleet(object_store_memory="8MiB") as fleet:
    disks = [fleet.add_disk(200 * MIB) for _ in range(1 if "--control" in sys.argv else 2)]
    [home] = fleet.start()
    fleet.start(dir=[disk.path / "node" for disk in disks])
    with treadle.init(home.address):
        refs = [treadle.put(bytes([number]) * MIB) for number in range(100)]
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        fleet.start()
        before = fleet.total("stored_parts")
        disks[-1].stall()
        time.sleep(45)
        copied = fleet.total("stored_parts") - before
        disks[-1].resume()
print(f"{'BUG: only' if copied < 35 else 'ok:'} {copied:.0f} objects were copied again")
sys.exit(int(copied < 35))
