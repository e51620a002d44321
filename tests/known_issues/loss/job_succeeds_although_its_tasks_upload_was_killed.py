"""Known bug L16. A submitted job's task starts a program that writes the job's output in the background, and returns. The program
is killed with its worker when the driver ends, so the output is cut short. There is a warning, but `treadle submit` exits with 0 and
the history says "succeeded", so that `--id` would never run it again.

A job "lasts until its last process exits unless `--kill-leftovers`" (J2) and "is listed with its true outcome" (J7). Either the output
must be whole, or the job must fail. O11 does say that a task's leftover processes die with its worker. With `--control` the driver
starts the same program, and the job waits for it.

Cause: the zygote kills a worker's descendants and only names them to its node. Of the losses that a submitted job collects, a
written file fails it, but a killed process does not (journal/bugs/workers-leftovers-were-destroyed-in-silence.md).
"""

import subprocess
import sys
import traceback

from faultkit import Fleet

OK = "the job either wrote all of its output or failed"
SCRIPT = """
import os, subprocess, sys, time, treadle

def upload(path):
    subprocess.Popen(["sh", "-c", 'for row in $(seq 40); do echo $row >> "$0"; sleep 0.2; done', path])
    while not os.path.exists(path):
        time.sleep(0.01)

treadle.init()
upload(sys.argv[1]) if "--control" in sys.argv else treadle.get(treadle.remote(upload).remote(sys.argv[1]))
"""


def main():
    with Fleet() as fleet:
        node, _ = fleet.start(2)
        output = fleet.folder / "output"
        command = [
            "treadle",
            "submit",
            "--address",
            node.address,
            "--id=night",
            "--",
            "python",
            "-c",
            SCRIPT,
            output,
            *sys.argv[1:],
        ]
        done = subprocess.run(command, capture_output=True, text=True, timeout=90)
        rows = len(output.read_text().split())
        if done.returncode == 0 and rows < 40:
            return f"submit exited with 0, and the output has {rows} of 40 rows (warned: {'pid' in done.stderr})"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
