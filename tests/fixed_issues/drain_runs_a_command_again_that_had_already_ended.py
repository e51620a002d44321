"""A command with `--retries` fails by itself while another node is paused. Its own node is then drained with a short
timeout. The job must not be started again (J5, J7). With `--control` no node is paused.
"""

import contextlib
import sys
import threading
from pathlib import Path

from faultkit import Fleet
from support import eventually
from support.command import past_job, run, submit


def has_no_children(pid):
    with contextlib.suppress(OSError):  # A thread has just ended.
        return not any(it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/children"))


with Fleet() as fleet:
    home, other, _, paused = fleet.start(4)
    at, log, gate = f"--address={other.address}", fleet.folder / "log", fleet.folder / "gate"
    script = f"until [ -e {gate} ]; do sleep 0.05; done; echo ran >>{log}; exit 3"
    job = submit("failing", script, "--retries=1", f"--address={home.address}")
    if "--control" not in sys.argv:
        paused.freeze()
    (pause := threading.Timer(8, paused.thaw)).start()
    gate.touch()
    eventually(log.exists)
    eventually(lambda: has_no_children(home.pid))
    run("drain", "--timeout=1", home.address, at)
    pause.join()
    eventually(lambda: past_job(job, at)["ended"], 60)
    runs = log.read_text().count("ran")
print(f"BUG: a command that failed by itself ran {runs} times" if runs > 1 else "ok: the command ran once")
sys.exit(int(runs > 1))
