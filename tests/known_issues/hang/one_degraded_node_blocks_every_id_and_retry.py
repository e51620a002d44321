"""One idle node of five loses its TCP packets, while its heartbeats pass, and is listed as `degraded`. The other four are healthy.
A job is submitted with a new `--id`, and the node of another job, which has `--retries`, is drained.

J4: `--id` works "through any node of a connected cluster", and starts nothing only "if half the nodes or all history keepers are silent".
J5: `--retries` restarts after a drain. Instead, for as long as that one node is degraded, every `--id` (so every
`JobSubmissionClient.submit_job`) is refused after 30 s, and no job is started again. A node that is wholly cut off costs only 15 s.
With `--control` the node is wholly cut off.

Cause: `Census::take_unless_opposed` in crates/treadle-node/src/daemon/jobs/census.rs needs an answer from every member whose status
`is_running`, which includes `Degraded`. Such a node is never given up on, so `once::submit` and `lives::await_turn` get no census.
"""

import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from faultkit import Fleet

PROGRAM = Path(sys.executable).with_name("treadle")
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))


def until(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not (is_met := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return is_met


def treadle(node, *arguments):
    variables = fleet.remote_environment() | {"TREADLE_ADDRESS": node.address}
    return subprocess.run([PROGRAM, *arguments], cwd=folder, env=variables, capture_output=True, text=True, timeout=120)


with Fleet(networked=True) as fleet, tempfile.TemporaryDirectory() as folder:
    healthy, drained, _, _, lossy = fleet.start(5)
    lives = Path(folder, "lives")
    treadle(
        drained, "submit", "--no-wait", "--retries", "2", "--", "sh", "-c", "echo life >> lives; sleep 600"
    ).check_returncode()
    assert until(lives.exists)
    fleet.cut_off(lossy) if "--control" in sys.argv else fleet.network.drop_tcp(lossy.host)
    until(
        lambda: any(
            it["node_id"] == lossy.node_id and it["state"] in ("degraded", "silent") for it in healthy.membership()
        ),
        30,
    )
    drain = [PROGRAM, "drain", "--address", healthy.address, "--timeout", "0", "--deadline", "10", drained.address]
    subprocess.run(drain, env=fleet.remote_environment(), capture_output=True, timeout=60)
    assert until(lambda: not drained.is_running(), 20)
    began = time.monotonic()
    is_taken = until(lambda: treadle(healthy, "submit", "--id", "new", "--", "true").returncode == 0, 50)
    is_restarted = until(lambda: len(lives.read_text().split()) > 1, 15)
    waited = time.monotonic() - began
if not (is_taken and is_restarted):
    print(
        f"BUG: after {waited:.0f} s with one degraded node: a new --id has run: {is_taken}; the drained job was restarted: {is_restarted}"
    )
    sys.exit(1)
print("ok: the new job ran, and the drained one was started again")
