"""The disk of one of two machines fails every read and write, while the other machine has plenty of room. New
objects must still be saved. With `--control` the disk works.
"""

import sys

import treadle
from faultkit import Fleet
from support import MIB

with Fleet(networked=True, object_store_memory="8MiB") as fleet:
    bad = fleet.add_disk(200 * MIB)
    [home] = fleet.start()
    fleet.start(dir=bad.path / "node")
    with treadle.init(home.address):
        if "--control" not in sys.argv:
            bad.fill()
            bad.fail_reads()
        try:
            refs = [treadle.put(bytes(2 * MIB)) for _ in range(20)]
            treadle.get(refs, timeout=60)
            is_refused = False
        except treadle.exceptions.OutOfDiskError:
            is_refused = True
        bad.resume()
print("BUG: a put was refused although the other machine has room" if is_refused else "ok: every put was saved")
sys.exit(int(is_refused))
