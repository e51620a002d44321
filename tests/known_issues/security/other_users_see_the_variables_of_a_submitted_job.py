"""Submits `env PASSWORD=... python ...`, which is how docs/sharing.md says to set a variable, with --no-wait. Another
user of the node's machine then reads every process's command line. `env` replaces itself at once, so run by hand this
leaves nothing to see. The password must not be visible here either, because docs/cluster.md lets other users see only
what the node's ports show, and keeps commands for holders of a --details link. With --control, the same command is run
by hand instead of being submitted.
"""

import os
import secrets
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


def as_stranger(script):
    """Runs a shell script as another user, who has no key, and returns what it printed."""
    user = {"user": 54321, "group": 54321, "extra_groups": []}
    return subprocess.run(
        ["sh", "-c", script], capture_output=True, text=True, errors="replace", cwd="/", **user
    ).stdout


def main():
    password, started = secrets.token_hex(), SCRATCH / "started"
    up()
    command = ["env", f"PASSWORD={password}", "python", "-c", f"import time; open('{started}', 'w'); time.sleep(8)"]
    by_hand = subprocess.Popen(command) if CONTROL else None
    if not CONTROL:
        cli("submit", "--no-wait", "--", *command)
    assert wait_until(started.exists, 30)
    time.sleep(2)
    seen = as_stranger("cat /proc/[0-9]*/cmdline")
    if by_hand:
        by_hand.kill()
    if password in seen:
        return 1, "BUG: another user read the job's password in the command line of treadle._job_runner"
    return 0, "ok: no command line shows the password"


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
