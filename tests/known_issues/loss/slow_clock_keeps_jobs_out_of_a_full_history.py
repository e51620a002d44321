"""The job history is full, and then the machine's clock is set back by two hours. A job that runs afterwards is the
newest of all, so it must be in the history. The control leaves the clock alone.
"""

import os
import sys
import tempfile
import traceback
from pathlib import Path

import treadle
from check.clock import Clock
from faultkit import Fleet
from support.command import attempt

CONTROL = "--control" in sys.argv
FULL = 2000


def run_job(address, name):
    os.environ["TREADLE_JOB_NAME"] = name
    treadle.init(address)
    treadle.shutdown()


def main():
    with tempfile.TemporaryDirectory() as folder, Fleet() as fleet:
        clock = Clock(Path(folder, "clock"))
        os.environ.update(clock.environment)
        [node] = fleet.start()
        for _ in range(FULL + 1):
            run_job(node.address, "earlier")
        clock.set_wrong_by(0 if CONTROL else -7200)
        run_job(node.address, "latest")
        run_job(node.address, "after it")
        found = attempt("jobs", "latest", f"--address={node.address}")
    return found.returncode and f"the job is not in the history: {found.stderr.strip()}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the job is in the history")
    sys.exit(1 if problem else 0)
