"""A driver on a machine without a node polls with `get(ref, timeout=1)` for a value of 12 MiB, which the link carries in 3.4 s.
Each call raises `GetTimeoutError` for ever (C1). With `--control` the driver has a node of its own behind the same link.

Cause: a remote driver throws away what a timed-out get has fetched, and the next starts from the first byte.
"""

import os
import sys
import time

import treadle
from drills.waiters import pinned
from faultkit import Fleet
from treadle.exceptions import GetTimeoutError


@treadle.remote(copies=1)
def work():
    return os.urandom(12 << 20)


def is_answered(ref):
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        try:
            return bool(treadle.get(ref, timeout=1))
        except GetTimeoutError:
            pass
    return False


with Fleet(networked=True) as fleet:
    holders = fleet.start(2)
    if "--control" in sys.argv:
        [home] = fleet.start(1)
    else:
        home = holders[0]
        os.environ.update(fleet.remote_environment())
    with treadle.init(home.address):
        ref = pinned(work, holders[0]).remote()
        treadle.wait([ref], fetch_local=False)
        for node in holders:
            fleet.network.throttle(node.host, mbit_s=30)
        is_ok = is_answered(ref)
        for node in holders:
            fleet.network.unthrottle(node.host)
print("ok: the loop was answered" if is_ok else "BUG: 45 s of polling never got what the link carries in 3.4 s")
sys.exit(int(not is_ok))
