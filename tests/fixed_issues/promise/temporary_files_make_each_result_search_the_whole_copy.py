"""Tasks make and remove a temporary file in their folder, in a --working-dir of 10,000 files (E1 allows 50,000). Each
result then waits for a search of the whole copy, and a node does one search at a time, even with --discard-files.
With `--control` the file is elsewhere.

Cause: any inotify event makes `Custodian::clear_result` repeat `find_written` over every folder.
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

import tempfile

@treadle.remote
def work(folder):
    with tempfile.NamedTemporaryFile(dir=folder) as file:
        file.write(b"x")

treadle.get(work.remote(shared))
for folder in (shared, shared if control else "."):
    began = time.monotonic()
    for _ in range(200):
        treadle.get(work.remote(folder))
    print(time.monotonic() - began)
print("done")
"""


def submit(fleet, node, *options):
    command = [COMMAND, "submit", "--address", node.address, "--working-dir", fleet.folder / "project", *options]
    command += ["--", "python", "-c", PROGRAM, fleet.folder, *sys.argv[1:]]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def main(fleet):
    (fleet.folder / "project").mkdir()
    for nth in range(10_000):
        (folder := fleet.folder / "project" / str(nth // 20)).mkdir(exist_ok=True)
        (folder / str(nth)).touch()
    job = submit(fleet, fleet.start()[0], "--discard-files")
    output, errors = job.communicate(timeout=90)
    assert "done" in output, (output, errors)
    outside, inside = map(float, output.split()[-3:-1])
    if inside > 10 * outside + 0.5:
        return f"200 tasks took {inside:.2f} s, and {outside:.2f} s with their file outside the copy"


if __name__ == "__main__":
    try:
        with Fleet() as fleet:
            problem = main(fleet)
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the tasks were about as fast")
    sys.exit(1 if problem else 0)
