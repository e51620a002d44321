"""A submitted job's task writes ../../results/out.csv, as a script deep in a project would. The job succeeds
without a word, and the node deletes the file about 60 s later. With `--control` it writes results/out.csv, and the
job fails with 75.

Cause: the path lies in treadle-code, where only the job's folders are searched, but `CodeCache.evict_unused` removes
any folder.
"""

import subprocess
import sys
import time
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

@treadle.remote
def write():
    (folder := pathlib.Path("results" if control else "../../results")).mkdir(exist_ok=True)
    (folder / "out.csv").write_text("a night's work")
    return os.path.abspath(folder / "out.csv")

(shared / "link").symlink_to(treadle.get(write.remote()))
print("done")
"""


def submit(fleet, node, *options):
    command = [COMMAND, "submit", "--address", node.address, "--working-dir", fleet.folder / "project", *options]
    command += ["--", "python", "-c", PROGRAM, fleet.folder, *sys.argv[1:]]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def main(fleet):
    (fleet.folder / "project").mkdir()
    job = submit(fleet, fleet.start()[0])
    output, errors = job.communicate(timeout=90)
    assert "done" in output, (output, errors)
    deadline = time.monotonic() + 150
    while job.returncode == 0 and time.monotonic() < deadline:
        if not (fleet.folder / "link").exists():
            return "the job succeeded, and its node has deleted its result"
        time.sleep(1)


if __name__ == "__main__":
    try:
        with Fleet() as fleet:
            problem = main(fleet)
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the job failed, or its file was kept")
    sys.exit(1 if problem else 0)
