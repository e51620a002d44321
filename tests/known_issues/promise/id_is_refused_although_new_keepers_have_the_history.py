"""Three of eight machines lose power, one at a time, as spot machines do. They are the three that first kept the history. After each
loss another node takes over, and at the end three living nodes have the whole history. A job is then submitted with a new `--id`.

J4: `--id` starts nothing only "if half the nodes or all history keepers are silent"; docs/sharing.md: "Another node takes over when one
of them is lost". Five of eight nodes and all three keepers answer. Yet every `--id`, and so every `JobSubmissionClient.submit_job`, is
refused with 75 until those machines are forgotten. With `--control` one of the three lost machines is not a first keeper.

Cause: `Census::includes_a_replica` in crates/treadle-node/src/daemon/jobs/census.rs counts every silent member as alive before it calls
`choose_replicas`, however long ago that member was replaced.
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


def keepers():
    return [node for node in fleet.answering() if list(Path(node.folder).glob("job-history/*.redb"))]


with Fleet(networked=True, port=7400) as fleet, tempfile.TemporaryDirectory() as folder:
    nodes = [fleet.start(1, dir=fleet.folder / f"n{index}")[0] for index in range(8)]
    assert until(lambda: all([it["state"] for it in node.membership()] == ["alive"] * 8 for node in nodes))
    writer = nodes[0]
    treadle(writer, "submit", "--id", "old", "--", "true").check_returncode()
    assert until(lambda: len(keepers()) >= 3)
    # A job's own node saves its record too.
    first = [node for node in keepers() if node is not writer or len(keepers()) == 3]
    copies, others = len(keepers()), [node for node in nodes if node not in first]
    for lost in [*first[:2], others[-1]] if "--control" in sys.argv else first:
        fleet.power_off(lost.host)
        assert until(
            lambda: any(it["node_id"] == lost.node_id and it["state"] == "silent" for it in others[0].membership())
        )
        assert until(lambda: len(keepers()) >= copies)
    assert json.loads(treadle(others[0], "jobs", "--json", "old").stdout)["outcome"] == "succeeded"
    tries = []
    until(
        lambda: tries.append(treadle(others[0], "submit", "--id", "new", "--", "true")) or tries[-1].returncode == 0, 45
    )
if tries[-1].returncode:
    print(
        f"BUG: 5 of 8 nodes and three keepers answer, but for 45 s a new --id gave {tries[-1].returncode}: {tries[-1].stderr[:190]}"
    )
    sys.exit(1)
print("ok: the job ran")
