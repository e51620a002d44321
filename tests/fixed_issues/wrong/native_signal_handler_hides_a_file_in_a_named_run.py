"""Native code in a named run's task sets a signal's handler without SA_RESTART, and some of its lookups of a file fail with
EINTR (R1). With `--control` the handler restarts calls.

Cause: a signal ends a call that the worker's filter is holding, and only Python's handlers are kept from that.
"""

import sys
import tempfile
from pathlib import Path

from faultkit import Fleet
from support.runs import named_run

CONTROL = "--control" in sys.argv
SCRIPT = f"""
import ctypes
def look():
    libc = ctypes.CDLL(None)
    libc.signal(signal.SIGALRM, libc.getpid)
    libc.siginterrupt(signal.SIGALRM, {not CONTROL})
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    missed = sum(libc.access(b"nightly.py", 0) != 0 for _ in range(20_000))
    signal.setitimer(signal.ITIMER_REAL, 0)
    return missed
print(treadle.get(treadle.remote(look).remote()))
"""

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start(1, cpus=1)
    with named_run(node.address, Path(folder)) as run:
        is_wrong = run.live(SCRIPT).stdout != "0\n"
print("BUG: some lookups failed" if is_wrong else "ok: the answer was right")
sys.exit(1 if is_wrong else 0)
