"""A process with a pool's semaphore exits while its mappings are being read. It is then said to have had no pool, so a submitted
job fails for the pool's idle processes. This stages that moment. With `--control` the process stays.

Cause: the kernel ends the listing early, with no error, and `may_have_a_pool` allowed only for an empty one.
"""

import os, subprocess, sys
from pathlib import Path
from treadle._worker import descendants

PROGRAM = "import multiprocessing; lock = multiprocessing.get_context('fork').Lock(); print(flush=True); input()"
worker = subprocess.Popen([sys.executable, "-c", PROGRAM], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
worker.stdout.readline()


def read_as_it_exits(path):
    with path.open("rb", buffering=0) as file:
        start = file.read(1)
        if "--control" not in sys.argv:
            worker.kill()
            os.waitid(os.P_PID, worker.pid, os.WEXITED | os.WNOWAIT)
        return start + file.readall()


Path.read_bytes = read_as_it_exits
has_pool = descendants.may_have_a_pool(worker.pid)
worker.kill()
print("ok: it may have had a pool" if has_pool else "BUG: it is said to have had no pool")
sys.exit(int(not has_pool))
