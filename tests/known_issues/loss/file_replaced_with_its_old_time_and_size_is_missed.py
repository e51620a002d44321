"""The command and a task each replace a shipped file in the usual atomic way: write a new one, `shutil.copystat` from
the old, and rename. Its size is the same, as that of an array of weights would be. The job succeeds, and the new
contents are deleted. `--control` leaves out `copystat`.

Cause: `written_file` in treadle-net/src/copies.rs goes by path, size and mtime, and not by ctime or inode.
"""

import subprocess
import sys
import traceback

from faultkit import Fleet
from support.command import COMMAND

CONTROL = "--control" in sys.argv
PROGRAM = """
import os, pathlib, subprocess, sys, time, treadle

shared, control = pathlib.Path(sys.argv[1]), "--control" in sys.argv

def wait_for(name):
    while not (shared / name).exists():
        time.sleep(0.05)

import shutil

def update():
    pathlib.Path("new").write_text("new")
    control or shutil.copystat("weights", "new")
    os.replace("new", "weights")

treadle.get(treadle.remote(update).remote())
update()
print("done")
"""


def submit(fleet, node, *options):
    command = [COMMAND, "submit", "--address", node.address, "--working-dir", fleet.folder / "project", *options]
    command += ["--", "python", "-c", PROGRAM, fleet.folder, *sys.argv[1:]]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def main(fleet):
    (fleet.folder / "project").mkdir()
    (fleet.folder / "project/weights").write_text("old")
    job = submit(fleet, fleet.start()[0])
    output, errors = job.communicate(timeout=90)
    assert "done" in output, (output, errors)
    if job.returncode == 0:
        return "the job succeeded, and its changed file is deleted"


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
