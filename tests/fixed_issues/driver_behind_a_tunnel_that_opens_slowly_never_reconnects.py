"""A remote driver reaches the cluster through a tunnel that takes 1.2 s to open each connection, as a cloud's proxy may (a tunnel with a round trip
of 600 ms shows the same). `init` and all work succeed. The connection is then reset once. The tunnel and the cluster are healthy, and a new driver
gets in at once, but the old one never reconnects: every `get` of its saved objects, its actor or a task gives a transient error for ever, so all its
data is out of reach for good. That breaks C9 (within 5 s of a fault's end everything saved is readable), C14 (the same ref works later) and O1.
With `--control` the tunnel opens in 0.5 s.

Cause: `Failover::dial` in treadle-py/src/session/failover.rs always gives `FAILOVER_DIAL_LIMIT` (1 s) to `dial` in treadle-net/src/bridge.rs, which
allows that long for each of the name's lookup, the TCP connection and the TLS handshake. `init` allows much longer. The limit never grows, even when
every candidate has failed many times.
"""

import os
import subprocess
import sys
import time
import traceback

import treadle
from faultkit import Fleet
from faultkit.forwarder import Forwarder

CONTROL = "--control" in sys.argv
OK = "the driver came back after the reset"
NEW_DRIVER = (
    "import sys, treadle; treadle.init(sys.argv[1]); assert treadle.get(treadle.remote(lambda: 7).remote()) == 7"
)


class Tunnel(Forwarder):
    def _forward(self, near):
        time.sleep(0.5 if CONTROL else 1.2)
        super()._forward(near)


def main():
    with Fleet(networked=True) as fleet:
        nodes, value = fleet.start(2), os.urandom(2_000_000)
        os.environ.update(fleet.remote_environment())
        fleet.network.cut([fleet.outside], [node.host for node in nodes])
        with Tunnel(nodes[0].address, fleet.network.add_host()) as tunnel, treadle.init(tunnel.address):
            saved = treadle.remote(lambda it: it).remote(value)
            assert treadle.wait([saved], timeout=60, fetch_local=False)[0]
            assert tunnel.drop_connections()
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                try:
                    assert treadle.get(saved) == value
                    return None
                except treadle.exceptions.ObjectLostError as error:
                    last = type(error).__name__
                    time.sleep(1)
            subprocess.run([sys.executable, "-c", NEW_DRIVER, tunnel.address], check=True, timeout=60)
            return f"60 s after one reset a saved object still gives {last}, although a new driver works through the same tunnel"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
