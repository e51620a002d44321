"""A driver calls `init(log_to_driver=False)`, and runs a task that prints a line. docs/working.md says that this option
keeps such lines off the screen, and docs/sharing.md says that the history keeps what a job's tasks printed. So
`treadle logs --job` must show the line. With --control, the option is left at its default.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
SCRATCH = Path(tempfile.mkdtemp(prefix="t", dir="/tmp"))
os.environ.update(TREADLE_HOME=str(SCRATCH / "home"), XDG_STATE_HOME=str(SCRATCH / "state"))


def cli(*arguments, check=True, timeout=60, **options):
    done = subprocess.run(["treadle", *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    assert done.returncode == 0 or not check, f"treadle {arguments[0]} failed: {done.stderr}"
    return done


def up(*arguments, **options):
    """Starts small nodes, and returns the first one's address."""
    return cli("up", "--cpus=1", "--object-store-memory=64MiB", *arguments, **options).stdout.splitlines()[-1]


def wait_until(is_true, seconds):
    deadline = time.monotonic() + seconds
    while not is_true():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


JOB = """
import sys, time, treadle
treadle.init(log_to_driver=sys.argv[1] == "True")
treadle.get(treadle.remote(lambda: print("what the task found")).remote())
time.sleep(2)
"""


def main():
    up()
    variables = os.environ | {"TREADLE_JOB_NAME": "quiet"}
    subprocess.run(
        [sys.executable, "-c", JOB, str(CONTROL)], env=variables, check=True, capture_output=True, timeout=60
    )
    if not wait_until(lambda: "what the task found" in cli("logs", "--job", "quiet").stdout, 8):
        return 1, "BUG: `treadle logs --job` has none of what the job's task printed"
    return 0, "ok: the history has the task's output"


if __name__ == "__main__":
    try:
        status, verdict = main()
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    finally:
        cli("down", check=False)
        shutil.rmtree(SCRATCH, ignore_errors=True)
    print(verdict)
    sys.exit(status)
