"""A node with a submitted command that ignores SIGTERM must have exited by its drain's deadline. With `--control` the deadline is
long enough for the command's three seconds of grace.
"""

import sys
import time

from drills.repair import drain
from faultkit import Fleet
from support import eventually
from support.command import run, submit

deadline = 20 if "--control" in sys.argv else 2
with Fleet() as fleet:
    _, leaving = fleet.start(2)
    cluster = f"--address={leaving.address}"
    job = submit("stubborn", "trap '' TERM; echo started; sleep 600", cluster)
    eventually(lambda: "started" in run("logs", "--job", job, "--output", cluster))
    began = time.monotonic()
    drain(leaving, f"--deadline={deadline}")
    eventually(lambda: not leaving.is_running())
    is_late = time.monotonic() - began > deadline
print("BUG: the node exited late" if is_late else "ok: the node exited in time")
sys.exit(int(is_late))
