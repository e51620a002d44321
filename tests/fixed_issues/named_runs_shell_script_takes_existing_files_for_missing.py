"""A task of a named run starts an ordinary `sh` loop, which tests each input with `[ -f ]` and handles it in the background.
The loop skips files that exist, prints no error and exits with 0. There is no fault, no second life, and the program sends no signal.

A named run gives what an undisturbed run could have given (R1). With `--control` the run has no name.
"""

import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import treadle
from faultkit import Fleet

OK = "the loop handled every file"
FILES, ROUNDS = 500, 8
LOOP = 'for file in "$1"/*; do if [ -f "$file" ]; then echo "$file" & fi; done; wait'


@treadle.remote
def handle(folder):
    done = subprocess.run(["sh", "-c", LOOP, "sh", folder], capture_output=True, text=True, check=True)
    assert not done.stderr, done.stderr
    return len(done.stdout.splitlines())


def main():
    with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
        for number in range(FILES):
            Path(folder, str(number)).touch()
        [node] = fleet.start(1, cpus=2)
        with treadle.init(node.address, resume=None if "--control" in sys.argv else "nightly"):
            counts = treadle.get([handle.remote(folder) for _ in range(ROUNDS)])
    if counts != [FILES] * ROUNDS:
        return f"of {FILES} files, the tasks handled {counts}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
