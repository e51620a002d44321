"""An actor's thread leaves an upload in a `ProcessPoolExecutor`. It is killed with the actor, and the job succeeds (J7).
With `--control` a function leaves it, and the job gets 75.

Cause: an actor's threads are meant to end with it, and one may only be polling through its executor.
"""

import os, sys, tempfile
from faultkit import Fleet
from support.command import attempt

SCRIPT = r"""
import os, sys, time, treadle
from pathlib import Path
folder, is_control = Path(sys.argv[1]), sys.argv[2] == "True"
import concurrent.futures, threading
def start(*_):
    sys.pool = concurrent.futures.ProcessPoolExecutor(1)
    sys.pool.submit(exec, f"import time; time.sleep(60); open('{folder}/done', 'w')")
class Shipper:
    def ship(self):
        began = threading.Event()
        threading.Thread(target=lambda: (start(), began.set(), time.sleep(600))).start()
        began.wait()
treadle.get(treadle.remote(start).remote() if is_control else treadle.remote(Shipper).remote().ship.remote())
"""
with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    [node] = fleet.start()
    done = attempt("submit", "--address", node.address, "python", "-c", SCRIPT, folder, str("--control" in sys.argv))
    status, files, said = done.returncode, sorted(os.listdir(folder)), done.stdout.strip().rpartition("\n")[2]
is_bug = status == 0 and "done" not in files
assert is_bug or status in (0, 75), done
print(f"{'BUG' if is_bug else 'ok'}: the job's status is {status}, and it has written {files}")
sys.exit(int(is_bug))
