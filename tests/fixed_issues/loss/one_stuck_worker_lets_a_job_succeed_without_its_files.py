"""A submitted job's task writes its result by a relative path, in the copy of the job's folder. As the job ends, another of its
workers is blocked in a write to a stalled disk (think of a log on NFS), which is not the node's. The node is alive and answers.

J3: "Files left in a copied folder fail the job with 75, except with `--discard-files` or on a crashed or silent node." Instead the
job succeeds without a word after 30 s, and the file is deleted when the disk answers again. `--control` stalls no disk.

Cause: a copy is inspected only once the job's last worker on that node has ended (`Leftovers::advance`), and `losses_everywhere` in
crates/treadle-node/src/daemon/jobs/janitor.rs discards `is_complete`, so "not looked yet" is taken for "nothing lost".
"""

import os
import subprocess
import sys
import time
import traceback
from pathlib import Path

from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "the job did not succeed, or its file was kept"
SCRIPT = """
import os, pathlib, sys, time, treadle

@treadle.remote
def write():
    pathlib.Path("result.csv").write_text("a night's work")
    return os.path.abspath("result.csv")

@treadle.remote
class Log:
    def add(self, path):
        with open(path, "a") as log:
            log.write("done")

treadle.init()
log = Log.remote()
treadle.get(log.add.remote("/dev/null"))
print(treadle.get(write.remote()))
log.add.remote(sys.argv[1])
time.sleep(2)
"""


def main():
    with Fleet() as fleet:
        [node], disk = fleet.start(cpus=2), fleet.add_disk(16 << 20)
        (project := fleet.folder / "project").mkdir()
        (project / "night.py").write_text(SCRIPT)
        if not CONTROL:
            disk.stall()
        command = [
            Path(sys.executable).with_name("treadle"),
            "submit",
            "--working-dir",
            project,
            "--",
            "python",
            "night.py",
            disk.path / "log",
        ]
        variables = os.environ | {"TREADLE_ADDRESS": node.address}
        with subprocess.Popen(command, env=variables, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as job:
            deadline = time.monotonic() + 60
            while job.poll() is None and time.monotonic() < deadline:
                time.sleep(0.2)
            disk.resume()
            output, errors = job.communicate(timeout=60)
        assert "result.csv" in output, (output, errors)
        time.sleep(3)
        if job.returncode == 0 and not os.path.exists(output.split()[0]):
            return f"the job succeeded, and its result.csv is deleted. It said {errors!r}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
