"""Two nodes hold an object of 200 MiB twice, over a link of 100 Mbit/s. One is restarted, and while it catches up it is paused for 5 s,
which docs/promises.md calls harmless. The script follows docs/cluster.md ("Restarting nodes"): it restarts the second node
only once `treadle status` no longer says "catching up". The object must survive. `--control` leaves out the pause.
"""

import subprocess
import sys
import time

import treadle
from faultkit import Fleet


def value(n):
    return n.to_bytes(4, "big") * (50 << 20)


def await_caught_up(node, limit):
    deadline = time.monotonic() + limit
    while time.monotonic() < deadline:
        status = subprocess.run(
            ["treadle", "status", f"--address={node.address}"], capture_output=True, text=True
        ).stdout
        if "catching up" not in status and "2 nodes alive" in status:
            return True
        time.sleep(0.2)
    return False


def main():
    with Fleet(networked=True) as fleet:
        first, second = fleet.start(2)
        treadle.init(address=second.address)
        refs = [treadle.put(value(n)) for n in range(1)]
        treadle.wait(refs, num_returns=len(refs), timeout=60, fetch_local=False)
        fleet.network.throttle(first.host, 100)

        began, first = time.monotonic(), fleet.restart(first)
        if "--control" not in sys.argv:
            time.sleep(1)
            first.freeze()
            time.sleep(5)
            first.thaw()
        if not await_caught_up(first, 70):
            return "set-up failed: the restarted node never caught up"
        took, at_risk = time.monotonic() - began, fleet.total("under_replicated_bytes")
        await_caught_up(fleet.restart(second), 2)
        lost = []
        for n, ref in enumerate(refs):
            try:
                assert treadle.get(ref, timeout=40) == value(n)
            except treadle.exceptions.ObjectLostError as error:
                lost.append(error.is_final)
        treadle.shutdown()
    if lost:
        return f"BUG: the node was listed as alive after {took:.0f} s with {at_risk / 2**20:.0f} MiB still to repair, and the next restart lost the object (is_final={lost[0]})"
    return f"ok: the node caught up in {took:.0f} s, and the object survived"


verdict = main()
print(verdict)
sys.exit({"ok:": 0, "BUG": 1}.get(verdict[:3], 2))
