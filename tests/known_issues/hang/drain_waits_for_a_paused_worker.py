"""An idle worker that owns nothing is paused, and the drain of its node fails. With `--control` it is not paused."""

import os
import sys

import treadle
from drills.repair import drain
from support.fleets import connected_fleet

with connected_fleet(1) as fleet:
    [leaving] = fleet.start(resources="leaving=1")
    pid = treadle.get(treadle.remote(resources={"leaving": 1})(lambda: os.getpid()).remote())
    if "--control" not in sys.argv:
        leaving.freeze_worker(pid)
    has_failed = drain(leaving, "--timeout=0").returncode != 0
    leaving.thaw()
print("BUG: the drain failed" if has_failed else "ok: the node has left")
sys.exit(int(has_failed))
