"""A task leaves an upload in a `multiprocessing` child with `daemon=True`. docs/sharing.md says that such a child is ended as
Python ends it, and fails no job. The same function is run by plain Python, to compare. With `--control` the child is no daemon.
"""

import os, subprocess, sys
from faultkit import Fleet
from support.command import attempt

SCRIPT = f"""
import multiprocessing, sys, time, treadle
def start(path):
    sys.queue = multiprocessing.Queue()
    upload = lambda: (time.sleep(10), open(path, "w").close())
    multiprocessing.get_context("fork").Process(target=upload, daemon={"--control" not in sys.argv}).start()
"""
with Fleet() as fleet:
    [node], plain, submitted = fleet.start(), fleet.folder / "plain", fleet.folder / "submitted"
    expected = subprocess.call([sys.executable, "-c", SCRIPT + "start(sys.argv[1])", plain]), os.path.exists(plain)
    program = SCRIPT + "treadle.get(treadle.remote(start).remote(sys.argv[1]))"
    done = attempt("submit", "--address", node.address, "python", "-c", program, submitted)
    found = done.returncode, os.path.exists(submitted)
print(f"{'ok' if found == expected else 'BUG'}: the status and the upload are {found}, and in Python {expected}")
sys.exit(int(found != expected))
