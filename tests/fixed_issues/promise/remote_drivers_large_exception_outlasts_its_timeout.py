"""A driver on a machine without a node calls `get(ref, timeout=1)`. The task has raised an exception of 12 MiB, which the link
carries in 20 s, and the call lasts as long. With `--control` the driver has a node of its own.

Cause: that fetch has no timeout, since a remote driver would start it anew with each call.
"""

import contextlib
import os
import sys
import time

import treadle
from drills.waiters import pinned
from faultkit import Fleet
from treadle.exceptions import GetTimeoutError


class BadBatchError(Exception):
    pass


@treadle.remote(copies=1)
def work():
    error = BadBatchError("bad batch")
    error.batch = os.urandom(12 << 20)
    raise error


def is_in_time(ref):
    start = time.monotonic()
    with contextlib.suppress(GetTimeoutError, BadBatchError):
        treadle.get(ref, timeout=1)
    return time.monotonic() - start < 8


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
            fleet.network.throttle(node.host, mbit_s=5)
        is_ok = is_in_time(ref)
        for node in holders:
            fleet.network.unthrottle(node.host)
print("ok: the timeout held" if is_ok else "BUG: a get with a timeout of 1 s took over 8 s")
sys.exit(int(not is_ok))
