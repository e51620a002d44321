"""A node runs under a limit of 200 processes and threads (`ulimit -u`, as under systemd's TasksMax or a pod's pid limit).
One task leaves behind a pool that starts threads until it is refused, and a few seconds later another task is submitted.
That task may fail or wait, but the node must live and a saved `put` must stay readable (promise 7: a fault costs time, never a right answer).
Root is exempt from the limit, so the script first becomes an unused user. `--control` starts only ten threads.
"""

import os
import resource
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

CONTROL = "--control" in sys.argv

if os.getuid() == 0:
    user = 50_000 + int.from_bytes(os.urandom(1))
    home = Path(tempfile.mkdtemp(dir="/tmp"))
    (home / "python").write_text(f'#!/bin/sh\nexec {sys.executable} "$@"\n')
    (home / "python").chmod(0o755)
    os.chown(home, user, user)
    # The capability only lets that user read a Python that is installed under root's home.
    become = [
        f"--reuid={user}",
        f"--regid={user}",
        "--clear-groups",
        "--inh-caps=+dac_read_search",
        "--ambient-caps=+dac_read_search",
    ]
    environment = os.environ | {"TREADLE_HOME": str(home), "XDG_STATE_HOME": str(home)}
    status = subprocess.run(["setpriv", *become, sys.executable, *sys.argv], env=environment, timeout=110).returncode
    shutil.rmtree(home, ignore_errors=True)
    sys.exit(status)

import treadle
from treadle.cluster_utils import Cluster


@treadle.remote
def crawl(most):
    """Leaves a large pool of threads behind, as a library's thread pool does."""

    def grow():
        started, until = 0, time.monotonic() + 12
        while time.monotonic() < until and started < most:
            try:
                threading.Thread(target=time.sleep, args=(until - time.monotonic() + 0.1,)).start()
                started += 1
            except RuntimeError:
                time.sleep(0.01)

    threading.Thread(target=grow).start()


@treadle.remote
def add(a, b):
    return a + b


sys.executable = os.path.join(os.environ["TREADLE_HOME"], "python")
resource.setrlimit(resource.RLIMIT_NPROC, (200, 200))
with Cluster() as cluster:
    node = cluster.add_node(num_cpus=4, object_store_memory=200 << 20)
    cluster.connect()
    saved = treadle.put(b"weft" * 250_000)
    treadle.get(crawl.remote(10 if CONTROL else 10_000), timeout=20)
    time.sleep(6)
    try:
        outcome = f"gave {treadle.get(add.remote(1, 2), timeout=40)}"
    except treadle.exceptions.RayError as error:
        outcome = f"gave {type(error).__name__}"
    time.sleep(8)
    if node.is_running() and treadle.get(saved, timeout=30) == b"weft" * 250_000:
        verdict = f"ok: the next task {outcome}, and the node lives"
    else:
        print(*(log.read_text()[-400:] for log in node.folder.glob("*.log")))
        verdict = f"BUG: the node ended with status {node._process.returncode}, with every object in it; the next task {outcome}"
print(verdict)
sys.exit(int(verdict.startswith("BUG")))
