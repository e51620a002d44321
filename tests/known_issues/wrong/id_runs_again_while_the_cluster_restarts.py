"""A job with `--id` succeeds on a cluster of seven machines. All nodes are then stopped, as for an upgrade or a power cut, and are
started again from their old folders. Four of the seven are back, and are listed as alive, when the same `submit --id` comes again.
The three that kept the job history are still booting.

`submit` must return 0 for the job that has succeeded, or start nothing and exit with 75 (J4: "`--id` ... returns 0 for a succeeded
one ... It starts nothing if half the nodes or all history keepers are silent"; J8: the history lasts through "full restarts").
Instead it runs the command a second time, with no warning. Once all nodes are back, two jobs with that id are listed as succeeded.
With `--control` the second `submit` comes after all seven nodes are back.

Cause: `Census::includes_a_replica` in crates/treadle-node/src/daemon/jobs/census.rs chooses the keepers from the present membership.
After a full restart that has only the nodes that are back, so any of them passes for a keeper, although its disk never had the history.
Nothing on a disk says which nodes kept the history, or whether this node was one of them.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from faultkit import Fleet


def treadle(node, *arguments):
    variables = os.environ | {"TREADLE_ADDRESS": node.address, "TREADLE_KEY_FILE": str(fleet.key_file)}
    command = [Path(sys.executable).with_name("treadle"), *arguments]
    return subprocess.run(command, cwd=fleet.folder, env=variables, capture_output=True, text=True, timeout=90)


def submit(node, name):
    return treadle(node, "submit", "--id", name, "--", "sh", "-c", f"echo ran >> {fleet.folder / name}")


def await_alive(node, count, seconds):
    deadline = time.monotonic() + seconds
    while sum(it["state"] == "alive" for it in node.membership()) < count and time.monotonic() < deadline:
        time.sleep(0.1)


def require(condition, what):
    if not condition:
        print(f"set-up failed: {what}")
        sys.exit(2)


with Fleet(networked=True) as fleet:
    nodes = [fleet.start(dir=fleet.folder / f"node-{nth}")[0] for nth in range(7)]
    for node in nodes:
        await_alive(node, 7, 30)
    # The keepers are the nodes that save a job which ran elsewhere.
    require(submit(nodes[0], "probe").returncode == 0, "the probe failed")
    others = [node for node in nodes if not any(node.folder.glob("job-history/*.redb"))]
    require(len(others) >= 3, "too many nodes have the history")
    if len(others) == 3:
        others.append(nodes[0])
    keepers = [node for node in nodes if node not in others]
    require(submit(keepers[0], "payments").returncode == 0, "the job failed")

    require(treadle(nodes[0], "down", *(f"--node={node.node_id}" for node in nodes)).returncode == 0, "`down` failed")
    back = [fleet.restart(node) for node in (others + keepers if "--control" in sys.argv else others)]
    await_alive(back[0], len(back), 30)
    again = submit(back[0], "payments")
    back += [fleet.restart(node) for node in ([] if "--control" in sys.argv else keepers)]
    await_alive(back[0], 7, 30)
    jobs = json.loads(treadle(back[0], "jobs", "--all", "--json").stdout)["jobs"]
    outcomes = [job["outcome"] for job in jobs if job["submission_id"] == "payments"]
    runs = len((fleet.folder / "payments").read_text().split())
if runs > 1:
    print(
        f"BUG: the job ran {runs} times, the second `submit` exited with {again.returncode}, and that id is listed as {outcomes}"
    )
    sys.exit(1)
print(f"ok: the job ran once, and the second `submit` exited with {again.returncode}")
