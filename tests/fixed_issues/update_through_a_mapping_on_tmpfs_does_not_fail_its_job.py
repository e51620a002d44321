"""An actor has mapped a file of the job's copy, on a node whose `--dir` is a tmpfs, as /tmp often is. A later call adds to a value
in it, flushes and returns. With no fault, the job succeeds and the changed file is deleted (J3). With `--control` the call
assigns the value without reading it, and the job fails. This needs root.

Cause: `show_writes` and `written_file` go by the file's times, and on a tmpfs a write to a page that was read first changes none.
9677b56d and 9896d031 have it too.
"""

import subprocess
import sys
import tempfile
import traceback

from faultkit import Fleet
from support import eventually
from support.command import COMMAND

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
        self.map[0] = 1 if control else self.map[0] + 1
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


def main(fleet, top):
    (fleet.folder / "project").mkdir()
    (fleet.folder / "project/data").write_text("old")
    job = submit(fleet, fleet.start()[0])
    eventually((fleet.folder / "up").exists, 60)
    fleet.start(resources="other=2", cpus=2, dir=f"{top}/node")
    eventually((fleet.folder / "ready").exists, 60)
    (fleet.folder / "go").touch()
    output, errors = job.communicate(timeout=90)
    assert "done" in output, (output, errors)
    if job.returncode == 0:
        return "the job succeeded, and the file that it changed is lost"


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as top:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", top], check=True)
            try:
                with Fleet() as fleet:
                    problem = main(fleet, top)
            finally:
                subprocess.run(["umount", "-l", top], check=True)
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the job failed")
    sys.exit(1 if problem else 0)
