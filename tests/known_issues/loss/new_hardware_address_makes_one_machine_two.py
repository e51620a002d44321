"""A machine's oldest network interface is given a new hardware address, as bonding does, between the starts of two of its
nodes. The nodes take each other for different machines, so some results have both copies there, and are lost when that
machine is powered off. In the control the address stays.
"""

import os
import sys
import traceback

import treadle
from drills.waiters import pinned
from faultkit import Fleet
from faultkit.fleet import await_membership
from support import MIB

CONTROL = "--control" in sys.argv
COUNT = 60


def main():
    with Fleet(networked=True) as fleet:
        survivor, first = fleet.start(2)
        if not CONTROL:
            first.host.run("ip link set eth0 address 02:11:22:33:44:55")
        fleet.start_on(first.host)
        await_membership(fleet.members)
        with treadle.init(address=survivor.address):
            make = pinned(treadle.remote(max_retries=0)(lambda: os.urandom(MIB)), first)
            refs = [make.remote() for _ in range(COUNT)]
            assert not treadle.wait(refs, num_returns=COUNT, timeout=60, fetch_local=False)[1]
            fleet.power_off(first.host)
            try:
                treadle.get(refs, timeout=60)
            except treadle.exceptions.ObjectLostError as error:
                return f"a result that was reported as saved is lost with one machine: {str(error)[:140]}"
            return None


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: every result outlived the machine")
    sys.exit(1 if problem else 0)
