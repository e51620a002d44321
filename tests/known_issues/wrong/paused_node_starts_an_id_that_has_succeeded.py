"""A job with an `--id` dies with its node, which is restarted. The orchestrator submits it again, and the node that takes this is paused a second
later. The orchestrator gives up on that try, and submits through another node, where the job runs and succeeds. Then the paused node wakes.

J4: `--id` "returns 0 for a succeeded one", and "is sure to run once" within a connected cluster. Here the woken node starts the command again,
after the success is in the history, and when every node can reach every other. With `--control` the node is not paused.

Cause: `submit` in crates/treadle-node/src/daemon/jobs/once.rs takes its census, sleeps `TIME_TO_STOP` for an `Orphaned` job, and then launches
without asking how old that census is. The others had stopped asking this node, and so never saw its intent. A census that waits for a frozen
third node has the same gap, for up to 15 s. `Launch::run` then reaches the replicas before the command begins, but does not look for the id there.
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


def state_of(node):
    return next((it["state"] for it in healthy.membership() if it["node_id"] == node.node_id), "dead")


def outcomes():
    return [job["outcome"] for job in json.loads(treadle(healthy, "jobs", "--all", "--json").stdout)["jobs"]]


with Fleet(networked=True) as fleet, tempfile.TemporaryDirectory() as folder:
    crashed, paused, healthy, _, _ = fleet.start(5)
    submit = [
        "submit",
        "--id",
        "pay",
        "--",
        "sh",
        "-c",
        "touch began; until [ -e go ]; do sleep 0.1; done; echo paid >> payments",
    ]
    treadle(crashed, submit[0], "--no-wait", *submit[1:]).check_returncode()
    assert until(Path(folder, "began").exists)
    fleet.restart(crashed)
    assert until(lambda: state_of(crashed) == "dead" and state_of(fleet.members[-1]) == "alive")
    variables = fleet.remote_environment() | {"TREADLE_ADDRESS": paused.address}
    second_try = subprocess.Popen([PROGRAM, *submit], cwd=folder, env=variables, stderr=subprocess.DEVNULL)
    time.sleep(1.5)  # Nothing shows that the node is within its wait of 3.5 s.
    if "--control" not in sys.argv:
        paused.freeze()
        assert until(lambda: state_of(paused) == "silent")
    second_try.kill()
    Path(folder, "go").touch()
    third_try = treadle(healthy, *submit)
    paused.thaw()
    assert until(lambda: state_of(paused) == "alive")
    treadle(healthy, *submit)
    until(lambda: outcomes().count("succeeded") > 1, 10)
    payments, listed = len(Path(folder, "payments").read_text().split()), outcomes()
if payments > 1:
    print(
        f"BUG: submit --id exited with {third_try.returncode}, and then the command ran again: {payments} payments, and the id's jobs are {listed}"
    )
    sys.exit(1)
print("ok: the command ran to its end once")
