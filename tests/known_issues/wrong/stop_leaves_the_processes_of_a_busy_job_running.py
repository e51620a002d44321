"""Submits `timeout 100 python ...`, a job that keeps two cores busy with 500 processes, which note SIGTERM and try to finish
their work first. The node is confined to the same two cores. Ten seconds after `treadle stop` has reported success, none
of those processes may be left, because docs/sharing.md says that every process that the command has started gets SIGKILL
three seconds after SIGTERM. With --control, the processes sleep instead of computing.
"""

import contextlib
import json
import os
import shutil
import signal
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


def history(address="auto"):
    return json.loads(cli("jobs", "--all", "--json", "--address", address).stdout)["jobs"]


def wait_until(is_true, seconds):
    deadline = time.monotonic() + seconds
    while not is_true():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


JOB = """
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: None)
end, (gate, opener) = time.monotonic() + 60, os.pipe()
for _ in range(500):
    if os.fork() == 0:
        os.close(opener)
        open(f"{sys.argv[1]}/{os.getpid()}", "w").close()
        os.read(gate, 1)
        while time.monotonic() < end:
            time.sleep(1) if sys.argv[2] == "True" else sum(range(100_000))
        os._exit(0)
os.close(opener)
time.sleep(60)
"""


def main():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    pids = SCRATCH / "pids"
    pids.mkdir()
    up()
    job = cli("submit", "--no-wait", "--", "timeout", "100", "python", "-c", JOB, pids, CONTROL).stdout.strip()
    assert wait_until(lambda: len(os.listdir(pids)) == 500, 30)
    time.sleep(1)
    stop = cli("stop", job, check=False)
    time.sleep(10)
    left = []
    for pid in os.listdir(pids):
        with contextlib.suppress(OSError):
            if Path("/proc", pid, "cmdline").read_bytes():
                os.kill(int(pid), signal.SIGKILL)
                left.append(pid)
    if left:
        return (
            1,
            f"BUG: stop exited with {stop.returncode}, the job is {history()[0]['outcome']}, and {len(left)} of its processes ran on",
        )
    return 0, "ok: no process of the job was left"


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
