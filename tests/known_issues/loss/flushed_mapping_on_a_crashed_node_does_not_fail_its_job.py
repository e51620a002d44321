"""An actor has mapped a file of the job's copy, as `np.memmap(mode='r+')` does. A later call writes to it, flushes and
returns. The node then crashes, and the job succeeds. `--control` leaves out the crash, and the job fails with 75.

Cause: a write through a mapping gives no inotify event, so `CopySearch::is_current` skips the search.
"""

import subprocess
import sys
import traceback

from faultkit import Fleet
from support import eventually
from support.command import COMMAND

CONTROL = "--control" in sys.argv
PROGRAM = """
import os, pathlib, subprocess, sys, time, treadle

shared, control = pathlib.Path(sys.argv[1]), "--control" in sys.argv

def wait_for(name):
    while not (shared / name).exists():
        time.sleep(0.05)

import mmap

@treadle.remote(resources={"other": 1})
class Table:
    def open(self):
        self.file = open("data", "r+b")
        self.map = mmap.mmap(self.file.fileno(), 0)

    def write(self):
        self.map[:] = b"new"
        self.map.flush()

(shared / "up").touch()
table = Table.remote()
treadle.get(table.open.remote())
treadle.get(table.write.remote())
(shared / "ready").touch()
wait_for("go")
print("done")
"""


def submit(fleet, node, *options):
    command = [COMMAND, "submit", "--address", node.address, "--working-dir", fleet.folder / "project", *options]
    command += ["--", "python", "-c", PROGRAM, fleet.folder, *sys.argv[1:]]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def main(fleet):
    (fleet.folder / "project").mkdir()
    (fleet.folder / "project/data").write_text("old")
    job = submit(fleet, fleet.start()[0])
    eventually((fleet.folder / "up").exists, 60)
    [other] = fleet.start(resources="other=2", cpus=2)
    eventually((fleet.folder / "ready").exists, 60)
    if not CONTROL:
        fleet.kill(other)
    (fleet.folder / "go").touch()
    output, errors = job.communicate(timeout=90)
    assert "done" in output, (output, errors)
    if job.returncode == 0:
        return "the job succeeded, and the file that it changed is lost"


if __name__ == "__main__":
    try:
        with Fleet() as fleet:
            problem = main(fleet)
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the job failed")
    sys.exit(1 if problem else 0)
