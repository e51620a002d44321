"""Two of three nodes hold 20 spilled results. One holder's disk dies for good, so that every read gives EIO, and the results
are read once through that node, which finds the damage. docs/promises.md says that a repair is due 30 s after a copy was
lost or a read found the damage. 50 s later the other holder is restarted, and every result must still be readable.
`--control` leaves the disk alone.
"""

import fcntl
import os
import struct
import subprocess
import sys
import time

import treadle
from faultkit import Fleet

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


def value(n):
    return n.to_bytes(4, "big") * (1 << 19)


@treadle.remote(resources={"first": 1})
class Maker:
    def make(self, n):
        return value(n)


def main():
    with Fleet(networked=True) as fleet:
        disk = fleet.add_disk(200 << 20)
        (first,) = fleet.start(1, resources="first=1")
        (second,) = fleet.start(1, dir=disk.path / "node", object_store_memory="1MiB")
        treadle.init(address=second.address)
        maker = Maker.remote()
        refs = [maker.make.remote(n) for n in range(20)]
        treadle.wait(refs, num_returns=len(refs), timeout=30, fetch_local=False)
        (third,) = fleet.start(1)
        if second.metrics()["store_spilled_bytes"] < 20 * len(value(0)):
            return "set-up failed: the results were not spilled"

        if "--control" not in sys.argv:
            folder = os.open(disk.path, os.O_RDONLY)
            fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
            os.close(folder)
        assert treadle.get(refs, timeout=30) == [value(n) for n in range(20)]
        time.sleep(50)
        at_risk, copied = fleet.total("under_replicated_bytes"), third.metrics()["stored_parts"]
        print(
            subprocess.run(["treadle", "status", f"--address={third.address}"], capture_output=True, text=True).stdout
        )

        fleet.restart(first)
        lost = 0
        for n, ref in enumerate(refs):
            try:
                assert treadle.get(ref, timeout=0.2 if lost else 35) == value(n)
            except treadle.exceptions.RayError:
                lost += 1
        treadle.shutdown()
    if lost:
        return f"BUG: 50 s after a disk died, {copied:.0f} copies were replaced and ONE COPY showed {at_risk:.0f} bytes; one restart then lost {lost} of 20 results"
    return "ok: every result survived"


verdict = main()
print(verdict)
sys.exit({"ok:": 0, "BUG": 1}.get(verdict[:3], 2))
