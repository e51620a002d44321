"""Tasks guard themselves with a `threading.Timer`, and cancel it before they return. Some other tasks crash their worker once, and
are retried. Every result is right and no work is left, but the submitted job fails with 75 (J7). With `--control` the timers are
joined too.
"""

import sys, tempfile
from faultkit import Fleet
from support.command import attempt

SCRIPT = """
import os, sys, threading, treadle
folder = sys.argv[1]
@treadle.remote
def work(number):
    if number % 6 == 5 and not os.path.exists(mark := f"{folder}/{number}"):
        open(mark, "w").close()
        os._exit(1)
    watchdog = threading.Timer(60, print, ["too slow"])
    watchdog.start()
    try:
        return number
    finally:
        watchdog.cancel()
        if JOINS:
            watchdog.join()
for first in range(0, 600, 6):
    numbers = list(range(first, first + 6))
    assert treadle.get([work.remote(it) for it in numbers]) == numbers
print("all right")
""".replace("JOINS", str("--control" in sys.argv))
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start(cpus=1)
    done = attempt("submit", "--address", node.address, "python", "-c", SCRIPT, folder)
assert done.returncode in (0, 75) and "all right" in done.stdout, done
print("BUG: every timer was cancelled, and the job failed with 75" if done.returncode else "ok: the job succeeded")
sys.exit(int(bool(done.returncode)))
