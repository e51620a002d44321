"""The two machines that have all the copies of a job's results vanish, and a new node joins. Nothing is left that could
be copied, so the node must be listed as alive within a minute. The control drops the results first.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv


def state_of(node, via):
    return next((listed["state"] for listed in via.membership() if listed["node_id"] == node.node_id), None)


def main():
    with Fleet(networked=True) as fleet:
        [home], holders = fleet.start(cpus=0), fleet.start(2)
        with treadle.init(home.address):
            # The second copy may land on the driver's node, so enough results are made for some to avoid it.
            refs = [treadle.remote(max_retries=0)(lambda: bytes(300_000)).remote() for _ in range(40)]
            assert not treadle.wait(refs, num_returns=len(refs), timeout=30, fetch_local=False)[1]
            if CONTROL:
                refs.clear()
            for node in holders:
                fleet.network.unplug(node.host)
            fleet.kill(*holders)
            [new] = fleet.start()
            deadline = time.monotonic() + 60
            while (state := state_of(new, home)) != "alive" and time.monotonic() < deadline:
                time.sleep(1)
    assert state in ("alive", "catching up")
    return state != "alive" and "a minute after it joined, the new node is still catching up"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the new node is listed as alive")
    sys.exit(1 if problem else 0)
