# shows: sometimes
"""A job with `--retries 5` runs on a cluster of three machines. The operator follows "Safe restarts" in docs/sharing.md: drain a node,
start it again, wait until it is listed as alive, and go on to the next. The job's node comes first. There is no fault.

The job must be started again (J5: "`--retries` restarts ... after a node's death, drain or 15 s silence"; O1: "Any member ... may
leave"). Instead every drain succeeds, and the job is never started again. It stays listed as lost, with all 5 retries left.
With `--control` the operator waits for the job's next life before going on to the next machine.

Cause: `await_turn` in crates/treadle-node/src/daemon/jobs/lives.rs keeps the submission only in the standbys' memory, and sleeps for
4 s after the job's node has left. `Drain::tick` in crates/treadle-core/src/node/drain.rs and the catching up of a new node know nothing
of standbys, and only a running life chooses new ones. An idle node drains and is back within a second, so all standbys go in those 4 s.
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
    done = subprocess.run(command, cwd=fleet.folder, env=variables, capture_output=True, text=True, timeout=90)
    require(done.returncode == 0, done.stderr)
    return done.stdout


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.02)
    return condition()


def require(condition, what):
    if not condition:
        print(f"set-up failed: {what}")
        sys.exit(2)


def lives(name):
    return len(list(fleet.folder.glob(f"{name}-life-*")))


def restart_all_under(name):
    command = f"touch {fleet.folder}/{name}-life-$$; until [ -e {fleet.folder}/{name}-go ]; do sleep 0.1; done"
    treadle(nodes[0], "submit", "--no-wait", "--id", name, "--retries", "5", "--", "sh", "-c", command)
    require(comes_true(lambda: lives(name), 30), "the job did not start")
    for nth, old in enumerate(nodes):
        treadle(old, "drain", "--timeout", "1", old.address)
        require(comes_true(lambda: not old.is_running(), 30), "the node did not exit")
        new = nodes[nth] = fleet.restart(old)
        is_alive = lambda: any(it["node_id"] == new.node_id and it["state"] == "alive" for it in new.membership())
        require(comes_true(is_alive, 60), "the node did not catch up")
        if "--control" in sys.argv:
            comes_true(lambda: listed(name)["outcome"] == "running", 30)
    (fleet.folder / f"{name}-go").touch()
    comes_true(lambda: listed(name)["outcome"] == "succeeded", 45)
    return listed(name)


def listed(name):
    return json.loads(treadle(nodes[0], "jobs", "--json", name))


with Fleet(networked=True) as fleet:
    nodes = [fleet.start(dir=fleet.folder / f"node-{nth}")[0] for nth in range(3)]
    for name in ("first", "second", "third"):
        job = restart_all_under(name)
        if job["outcome"] != "succeeded":
            print(
                f"BUG: 45 s after a rolling restart the job is {job['outcome']}, after {lives(name)} life, with {job['retries_left']} retries left"
            )
            sys.exit(1)
print("ok: the job was started again and succeeded, in each of three rolling restarts")
