"""A submitted shell loop fetches each region's data to one path and runs a report on it, one driver at a time. The first region's
data is bad, so its report raises, and the loop goes on. There is no fault, and the job has only one life.

Each report must see its own region's data, as it does without `--retries` (R1, J5). That option has the user vouch only that
outside inputs do not change between the job's lives, and that drivers run one at a time. Instead the later regions adopt the first
region's result, and the job succeeds. `--control` leaves out `--retries`.

Cause: `spawn_runner` in crates/treadle-node/src/daemon/jobs/submitted.rs gives the whole command one `TREADLE_RESUME`, and
`checked_name` in python/treadle/_resuming/__init__.py makes every driver in it the next life of whichever driver failed before it.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from faultkit import Fleet

REPORT = """
import sys, treadle

@treadle.remote
def load(path):
    return [float(line) for line in open(path)]

amounts = treadle.get(load.remote("current.txt"))
print("total", sys.argv[1], int(sum(amounts)))
assert min(amounts) > 0, "bad data"
"""
LOOP = "for n in 0 5 7; do yes $n | head -20000 > current.txt; python report.py region$n || echo skipped $n; done"

with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    node, _ = fleet.start(2)
    Path(folder, "report.py").write_text(REPORT)
    retries = [] if "--control" in sys.argv else ["--retries", "2"]
    command = [Path(sys.executable).with_name("treadle"), "submit", *retries, "--", "sh", "-c", LOOP]
    variables = os.environ | {"TREADLE_ADDRESS": node.address}
    done = subprocess.run(command, cwd=folder, env=variables, capture_output=True, text=True, timeout=120)
totals = [int(line.split()[2]) for line in done.stdout.splitlines() if line.startswith("total ")]
assert totals, done
if totals != [0, 100_000, 140_000][: len(totals)]:
    print(
        f"BUG: with no fault the regions' totals are {totals}, not [0, 100000, 140000]; submit exited with {done.returncode}"
    )
    sys.exit(1)
print(f"ok: the totals are {totals}")
