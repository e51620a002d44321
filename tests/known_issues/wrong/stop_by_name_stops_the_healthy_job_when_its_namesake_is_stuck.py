"""Two running jobs are both called `etl`, and the node of the older one is paused. `treadle stop etl` must refuse, or at
least leave the healthy job alone, because its help says that a name stands for a job only "if no other has it", and the
history lists both as running. With --control, no node is paused.
"""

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


def nodes(address="auto"):
    return json.loads(cli("status", "--json", "--brief", "--address", address).stdout)["nodes"]


def main():
    address = up("--nodes=3")
    stuck = next(node for node in nodes() if node["address"] != address)
    cli("submit", "--no-wait", "--name=etl", "--address", stuck["address"], "--", "sleep", "600")
    healthy = cli("submit", "--no-wait", "--name=etl", "--address", address, "--", "sleep", "600").stdout.strip()
    if not CONTROL:
        os.kill(stuck["pid"], signal.SIGSTOP)
    assert [job["outcome"] for job in history(address)] == ["running", "running"]
    stop = cli("stop", "etl", "--address", address, check=False)
    os.kill(stuck["pid"], signal.SIGCONT)
    time.sleep(3)
    outcomes = {job["job_id"] == healthy: job["outcome"] for job in history(address)}
    if outcomes[True] != "running":
        return (
            1,
            f"BUG: stop exited with {stop.returncode}. The healthy job is {outcomes[True]}, the stuck one {outcomes[False]}",
        )
    return 0, "ok: the healthy job was left alone"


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
