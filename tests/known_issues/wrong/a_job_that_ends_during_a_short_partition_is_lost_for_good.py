"""Four drivers on another machine each have an actor. Their node is cut off for eight seconds, and they finish normally
just after the cut has begun, while they can still reach the other two nodes. Within 40 s every job must have ended, and
be listed as succeeded. docs/cluster.md says that a job ends when its driver exits normally, and docs/promises.md says
that a partition of up to 10 s is harmless. With --control, there is no partition.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from faultkit import Fleet

CONTROL = "--control" in sys.argv
SCRATCH = Path(tempfile.mkdtemp(prefix="t", dir="/tmp"))
os.environ.update(TREADLE_HOME=str(SCRATCH / "home"), XDG_STATE_HOME=str(SCRATCH / "state"))


def cli(*arguments, check=True, timeout=60, **options):
    done = subprocess.run(["treadle", *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    assert done.returncode == 0 or not check, f"treadle {arguments[0]} failed: {done.stderr}"
    return done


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
import os, sys, treadle
treadle.init(sys.argv[1])

@treadle.remote(num_cpus=0, resources={"licence": 1})
class Model:
    def pid(self):
        return os.getpid()

model = Model.options(name="model").remote()
print(treadle.get(model.pid.remote()), flush=True)
sys.stdin.readline()
"""


def main():
    with Fleet(networked=True, object_store_memory="64MiB") as fleet:
        [first, other], _ = fleet.start(2), fleet.start(resources="licence=4")
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "env": fleet.remote_environment()}
        jobs = [subprocess.Popen([sys.executable, "-c", JOB, first.address], **options) for _ in range(4)]
        actors = [Path("/proc", str(int(job.stdout.readline()))) for job in jobs]
        time.sleep(1)
        if not CONTROL:
            fleet.cut_off(first)
        for job in jobs:
            time.sleep(0.25)
            job.stdin.close()
        time.sleep(7)
        fleet.heal()
        assert [job.wait(60) for job in jobs] == [0] * 4

        def state():
            return sorted(job["outcome"] for job in history(other.address)), sum(map(Path.exists, actors))

        if wait_until(lambda: state() == (["succeeded"] * 4, 0), 40):
            return 0, "ok: the jobs have ended, and are listed as succeeded"
        outcomes, running = state()
        return (
            1,
            f"BUG: 40 s after the partition, jobs that exited with 0 are {outcomes}, and {running} actors still run",
        )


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
