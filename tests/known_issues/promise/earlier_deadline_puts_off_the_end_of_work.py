"""A node that runs a long task is drained with `--deadline 40`, so its work must end after 20 s and its workers hand over after 30 s. After
17 s a second command brings the deadline forward, to 37 s after the first.

No step may come later than before (O6: "With a deadline, work ends at half, workers at three quarters ... Deadlines only come forward").
Instead the work runs until 27 s, and the hand-over is put off until 32 s. That leaves under 3 s for the workers' objects in place of 6 s.
With `--control` there is no second command.

Cause: `Drain::set_deadline` in crates/treadle-core/src/node/drain.rs keeps the whole `Deadline` that has the earlier `leave_at`, and not
the earlier time for each of the three steps.
"""

import subprocess
import sys
import time
from pathlib import Path

import treadle
from faultkit import Fleet

TREADLE = Path(sys.executable).with_name("treadle")


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return outcome


def require(condition, what, seconds=60):
    if not comes_true(condition, seconds):
        print(f"set-up failed: {what}")
        sys.exit(2)


@treadle.remote(resources={"spot": 1})
def work(file):
    while True:
        file.touch()
        time.sleep(0.05)


with Fleet() as fleet:
    (first,), (spot,), file = fleet.start(), fleet.start(resources="spot=1"), fleet.folder / "working"
    treadle.init(first.address)
    ref = work.remote(file)
    require(file.exists, "the task did not start")
    drain, began = (
        [TREADLE, "drain", spot.address, f"--address={first.address}", f"--key-file={fleet.key_file}"],
        time.time(),
    )
    subprocess.Popen([*drain, "--deadline=40"], stdout=sys.stderr)
    time.sleep(17)
    if "--control" not in sys.argv:
        subprocess.Popen([*drain, "--deadline=20"], stdout=sys.stderr)
    require(lambda: not spot.is_running(), "the node did not leave")
    worked = file.stat().st_mtime - began
    treadle.shutdown()
if worked > 24:
    print(f"BUG: after the deadline was brought forward, work ended {worked:.0f} s into a notice of 40 s, and not 20 s")
    sys.exit(1)
print(f"ok: work ended after {worked:.0f} s")
