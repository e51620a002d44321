"""An orchestrator on a machine with no node runs `treadle submit --stop-on-signal`, and sends it SIGTERM at a timeout. There is no fault.

J2: "A job survives its client unless `--stop-on-signal`"; docs/sharing.md: "a SIGTERM, SIGINT or SIGHUP to `submit` stops the job".
`submit` prints "It is stopped if you hang up". Instead the signal only kills `submit`, and the job runs on and has its effects.
With `--control` the client is on the node's machine.

Cause: `StopSignals::hold_back` in crates/treadle-node/src/cli/stop_signals.rs blocks the signals only in the calling thread, and
must be called "while there is only one thread". `Submit::run` in cli/submit.rs calls it after connecting, and any connection over
TLS has by then started the thread `treadle-bridge`, which takes the signal with its default action. `--working-dir` on a cluster of
several machines makes such a connection too, in `least_busy_node`.
"""

import json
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


with Fleet() as fleet, tempfile.TemporaryDirectory() as folder:
    (node,) = fleet.start(1)
    variables = os.environ if "--control" in sys.argv else fleet.remote_environment()
    job = "touch started; until [ -e go ]; do sleep 0.1; done; touch effect"
    submit = subprocess.Popen(
        [PROGRAM, "submit", "--address", node.address, "--name", "night", "--stop-on-signal", "--", "sh", "-c", job],
        cwd=folder,
        env=variables,
        stderr=subprocess.PIPE,
        text=True,
    )
    assert submit.stderr.readline() and until(Path(folder, "started").exists)
    submit.terminate()
    submit.wait(60)

    def outcome():
        return json.loads(treadle(node, "jobs", "--json", "night").stdout)["outcome"]

    until(lambda: outcome() != "running", 10)
    Path(folder, "go").touch()
    assert until(lambda: outcome() != "running")
    ended, had_effect = outcome(), Path(folder, "effect").exists()
if had_effect or ended != "stopped":
    print(f"BUG: SIGTERM ended submit --stop-on-signal (status {submit.returncode}), but the job ran on and {ended}")
    sys.exit(1)
print("ok: the job was stopped")
