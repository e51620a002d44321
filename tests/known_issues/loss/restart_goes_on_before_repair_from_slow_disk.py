"""Three nodes hold a spilled object twice. One holder is restarted, and the other holder's disk is slow but works, so
that reading the object takes about 25 s. The script follows docs/cluster.md ("Restarting nodes"): it restarts the second
holder only once `treadle status` lists the new node as alive and no longer as catching up. The object must survive.
`--control` leaves the disk at its full speed.
"""

import subprocess
import sys
import time

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
SIZE = 128 << 20
PAUSE_PER_READ_S = 0.1  # The node reads 512 KiB at a time, so this is 5 MiB a second, or 2.5 GB on a disk of 100 MB/s.


def slow_down(disk):
    gate, answer = disk._reads, disk._reads._answer_those_waiting
    gate._answer_those_waiting = lambda: (time.sleep(PAUSE_PER_READ_S), answer())


def await_alive(node, limit):
    deadline = time.monotonic() + limit
    while time.monotonic() < deadline:
        status = subprocess.run(
            ["treadle", "status", f"--address={node.address}"], capture_output=True, text=True
        ).stdout
        if "catching up" not in status and node.address in status:
            return status
        time.sleep(0.2)
    return None


@treadle.remote(resources={"first": 1})
class Maker:
    def make(self):
        return b"weft" * (SIZE // 4)


def main():
    with Fleet(networked=True, object_store_memory="64MiB") as fleet:
        disk = fleet.add_disk(400 << 20)
        (first,) = fleet.start(1, resources="first=1")
        (second,) = fleet.start(1, dir=disk.path / "node")
        treadle.init(address=second.address)
        ref = Maker.remote().make.remote()
        treadle.wait([ref], timeout=60, fetch_local=False)
        fleet.start(1)
        if second.metrics()["store_spilled_bytes"] < SIZE:
            print("set-up failed: the object was not spilled")
            return 2
        if not CONTROL:
            slow_down(disk)

        began = time.monotonic()
        status = await_alive(fleet.restart(first), 80)
        if status is None:
            print("set-up failed: the restarted node never caught up")
            return 2
        took, at_risk = time.monotonic() - began, fleet.total("under_replicated_bytes")
        print(f"{status}listed as alive after {took:.1f} s, with {at_risk:.0f} bytes still to repair")
        await_alive(fleet.restart(second), 20)
        try:
            assert treadle.get(ref, timeout=40) == b"weft" * (SIZE // 4)
        except treadle.exceptions.ObjectLostError as error:
            verdict = f"BUG: the node was listed as alive after {took:.0f} s, in the middle of the repair, and the next restart lost the object (is_final={error.is_final})"
        else:
            verdict = "ok: the object survived the rolling restart"
        treadle.shutdown()
    print(verdict)
    return int(verdict.startswith("BUG"))


sys.exit(main())
