"""A submitted job's task writes its output by a relative path, so into its node's copy of the job's folder. While the job goes on, the
operator restarts the other machines one at a time, as in "Safe restarts" in docs/sharing.md. The task's node comes first. Every drain
succeeds, and no node crashes or falls silent.

The file is deleted with that copy, so the job must fail with status 75 (J3: "Files left in a copied folder fail the job with 75, except
with `--discard-files` or on a crashed or silent node"). Instead `submit` exits with 0 and says nothing, and the job is listed as
succeeded. With `--control` only the task's node is restarted, and the job fails as it should.

Cause: `leave_losses` in crates/treadle-node/src/daemon/jobs/leftovers.rs gives a leaving node's losses to the history's three keepers,
which hold them only in memory. When a keeper leaves in turn, `Leftovers::clear_all` returns only the losses of jobs that have had a
worker on that node, so those that it was keeping for others are dropped.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from faultkit import Fleet

SCRIPT = """
import pathlib, sys, time, treadle

@treadle.remote(resources={"licence": 1})
def report():
    pathlib.Path("report.csv").write_text("a night's work")

treadle.get(report.remote())
pathlib.Path(sys.argv[1], "written").touch()
while not pathlib.Path(sys.argv[1], "go").exists():
    time.sleep(0.05)
"""


def treadle(node, *arguments):
    variables = os.environ | {"TREADLE_ADDRESS": node.address, "TREADLE_KEY_FILE": str(fleet.key_file)}
    command = [Path(sys.executable).with_name("treadle"), *arguments]
    return subprocess.Popen(
        command, cwd=fleet.folder, env=variables, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


def require(condition, what, seconds=60):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            print(f"set-up failed: {what}")
            sys.exit(2)
        time.sleep(0.05)


def restart(old):
    drain = treadle(old, "drain", old.address)
    require(lambda: drain.poll() == 0 and not old.is_running(), "a drain did not succeed")
    new = fleet.restart(old)
    require(
        lambda: any(it["node_id"] == new.node_id and it["state"] == "alive" for it in new.membership()),
        "no catching up",
    )


def run_a_night(signals):
    """Returns the status of `submit`, or `None` if the command happened to start on the task's node."""
    signals.mkdir()
    nodes = sorted(fleet.answering(), key=lambda node: "resources" not in node.options)
    submit = treadle(nodes[1], "submit", "--working-dir", "code", "--", "python", "night.py", signals)
    announced = submit.stdout.readline()
    require((signals / "written").exists, "the task did not run")
    others = [node for node in nodes if f" {node.address}. " not in announced]
    if others[0] is nodes[0]:
        for node in others[:1] if "--control" in sys.argv else others:
            restart(node)
    (signals / "go").touch()
    submit.communicate(timeout=60)
    return submit.returncode if others[0] is nodes[0] else None


with Fleet(networked=True) as fleet:
    fleet.start(dir=fleet.folder / "node-0", resources="licence=1")
    for nth in range(1, 8):
        fleet.start(dir=fleet.folder / f"node-{nth}")
    (fleet.folder / "code").mkdir()
    (fleet.folder / "code/night.py").write_text(SCRIPT)
    # The command's node is chosen at random, and the loss is reported if that node is itself a keeper.
    statuses = []
    for night in range(8):
        statuses.append(run_a_night(fleet.folder / f"night-{night}"))
        if statuses[-1] == 0 and not any(fleet.folder.rglob("report.csv")):
            print("BUG: the job succeeded with status 0, although a drain had deleted the file that its task wrote")
            sys.exit(1)
require(lambda: any(status is not None for status in statuses), "the command always ran on the task's node", 0)
print(f"ok: no job succeeded without its file. The statuses were {statuses}")
