"""A job with an --id (as every job of JobSubmissionClient has) and no retries runs on one of two nodes. The other is
paused. `treadle stop`, at the job's own node, then kills the command with no SIGTERM, so it saves no checkpoint.
Nothing could have replaced it: its id is refused while it is unheard. `--control` pauses no node.

Cause: `Tenure::is_in_touch` needs a majority, even for a job without retries.
"""

import subprocess
import sys
import time
import traceback

from faultkit import Fleet
from support import eventually
from support.command import COMMAND, attempt

CONTROL = "--control" in sys.argv
PROGRAM = """
import os, pathlib, subprocess, sys, time, treadle

shared, control = pathlib.Path(sys.argv[1]), "--control" in sys.argv

def wait_for(name):
    while not (shared / name).exists():
        time.sleep(0.05)

import signal

signal.signal(signal.SIGTERM, lambda *_: sys.exit((shared / "checkpoint").touch()))
(shared / "up").touch()
time.sleep(600)
"""


def submit(fleet, node, *options):
    command = [COMMAND, "submit", "--address", node.address, "--working-dir", fleet.folder / "project", *options]
    command += ["--", "python", "-c", PROGRAM, fleet.folder, *sys.argv[1:]]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def main(fleet):
    (fleet.folder / "project").mkdir()
    [home] = fleet.start()
    job = submit(fleet, home, "--id=train")
    eventually((fleet.folder / "up").exists, 60)
    [other] = fleet.start()
    time.sleep(2)
    if not CONTROL:
        other.freeze()
        time.sleep(20)  # A tenure lasts 10 s.
    attempt("stop", "train", "--address", home.address)
    job.communicate(timeout=60)
    if not (fleet.folder / "checkpoint").exists():
        return "the command was killed with no SIGTERM"


if __name__ == "__main__":
    try:
        with Fleet() as fleet:
            problem = main(fleet)
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the handler ran")
    sys.exit(1 if problem else 0)
