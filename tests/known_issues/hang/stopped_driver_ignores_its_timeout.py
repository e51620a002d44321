"""A submitted job is stopped while the node that runs its command is paused. Its driver, which has moved to another node, then waits
for the paused one, whatever timeout it gave to `get`. With `--control` the job is not stopped.
"""

import os
import signal
import sys
import time

from faultkit import Fleet
from support import eventually
from support.command import run, submit

PROGRAM = """
import contextlib, pathlib, time, treadle

ref = treadle.remote(time.sleep).remote(600)
while True:
    with contextlib.suppress(treadle.exceptions.RayError):
        treadle.get(ref, timeout=1)
    pathlib.Path("returned").touch()
    time.sleep(0.1)
"""

with Fleet() as fleet:
    home, other, _ = fleet.start(3)
    (fleet.folder / "program.py").write_text(PROGRAM)
    job = submit("nightly", f"cd {fleet.folder}; python program.py", "--address", home.address)
    eventually((returned := fleet.folder / "returned").exists)
    os.kill(home.pid, signal.SIGSTOP)
    time.sleep(8)
    if "--control" not in sys.argv:
        run("stop", job, "--address", other.address)
    time.sleep(3)
    returned.unlink()
    time.sleep(10)
    is_stuck = not returned.exists()
    os.kill(home.pid, signal.SIGCONT)
print("BUG: get(timeout=1) has not returned in 10 s" if is_stuck else "ok: get returns in time")
sys.exit(int(is_stuck))
