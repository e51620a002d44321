# shows: sometimes
"""A task of a named run handles a timer's signal, while native code in it looks for a file that exists. Some of those lookups
fail with EINTR, which such code often takes for a missing file (R1). With `--control` the handler restarts calls.

Cause: a signal ends a call that the worker's filter is holding, and only Python's own lookups are shielded.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from faultkit import Fleet
from support.runs import named_run

CONTROL = "--control" in sys.argv
OK = "every lookup found the folder"
SCRIPT = f"""
import ctypes
def look():
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.siginterrupt(signal.SIGALRM, {not CONTROL})
    access = ctypes.CDLL(None).access
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    missed = sum(access(b"data", 0) != 0 for _ in range(20_000))
    signal.setitimer(signal.ITIMER_REAL, 0)
    return missed
print(treadle.get(treadle.remote(look).remote()))
"""


def main():
    with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
        [node] = fleet.start(1, cpus=1)
        Path(folder, "data").mkdir()
        with named_run(node.address, Path(folder)) as run:
            if missed := int(run.live(SCRIPT).stdout):
                return f"{missed} lookups failed"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
