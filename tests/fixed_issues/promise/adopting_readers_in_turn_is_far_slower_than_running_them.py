"""A loop gets 2,000 tasks in turn, each of which reads ten old files. Adopting them takes several times as long as running them did,
and the time grows with the square of their number. Resuming is meant to save a run's finished work (docs/resume.md), and no
document states this cost. With `--control` the tasks read nothing.

Cause: `Checks::begin` in crates/treadle-core/src/owner/resumption/sightings.rs has the driver examine every path that the
candidate's worker had ever seen, for each candidate, with AT_STATX_FORCE_SYNC.
"""

import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from faultkit import Fleet

OK = "adoption took no longer than the work"
SCRIPT = """
import pathlib, sys, time, treadle
treadle.init({address!r}, resume="nightly")
read = treadle.remote(resume=True)(lambda n: ([pathlib.Path({folder!r}, str(n * 10 + k)).read_bytes() for k in range({files})], bytes(40_000)))
began, kept = time.monotonic(), []
for n in range(2000):
    kept.append(read.remote(n))
    treadle.get(kept[-1])
print(time.monotonic() - began)
sys.exit(1)
"""


def main():
    with Fleet(object_store_memory="200MiB") as fleet, tempfile.TemporaryDirectory() as folder:
        for number in range(20_000):
            Path(folder, str(number)).touch()
        [node] = fleet.start(1, cpus=1)
        script = SCRIPT.format(address=node.address, folder=folder, files=0 if "--control" in sys.argv else 10)
        lives = [subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=180) for _ in range(2)]
    first, second = (float(life.stdout) for life in lives)
    if second > 2 * first + 2:
        return f"running the tasks took {first:.1f} s, and adopting them {second:.1f} s"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
