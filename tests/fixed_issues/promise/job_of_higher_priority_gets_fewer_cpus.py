"""On five machines of four CPUs, one user runs jobs of priorities 1 and 3, and a second user runs one job. Each has thousands of equal tasks
with no inputs, and they begin together. There is no fault.

O14 and docs/sharing.md: "A job of priority 3 gets three times the CPUs of the same user's job of priority 1." Instead the urgent job gets fewer
CPUs than the other, for as long as they run, while `treadle jobs` says that it is due three times as many. With `--control` the same CPUs are
on two machines, where there are no node sets. In the five other orders of submission, the ratio is 1.4 to 1.7.

Cause: `quotas` in crates/treadle-core/src/node/sharing/quotas.rs raises each job's quota to `LEAST_NODES`, and `level_users` makes up for that only
between users, so both jobs get two nodes. `deal_nodes` in assignment.rs then overlaps the sets without regard to weight, so the job of priority 1
has a node to itself, and the urgent job shares both of its nodes.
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


SCRIPT = """
import os, pathlib, sys, time, treadle

@treadle.remote
def work(log):
    time.sleep(0.5)
    with open(log, "a") as file:
        file.write("x")

treadle.init()
pathlib.Path(sys.argv[1]).touch()
while not os.path.exists("go"):
    time.sleep(0.01)
treadle.get([work.remote(os.path.abspath(sys.argv[1])) for _ in range(5000)])
"""
JOBS = {"ordinary": ("ann", "1"), "other": ("bob", "1"), "urgent": ("ann", "3")}


def done():
    return {name: Path(folder, name).stat().st_size for name in JOBS}


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, Fleet(networked=True) as fleet:
    nodes = fleet.start(2, cpus=10) if "--control" in sys.argv else fleet.start(5, cpus=4)
    assert until(lambda: {it["state"] for it in nodes[0].membership()} == {"alive"})
    for name, (os.environ["TREADLE_USER"], priority) in JOBS.items():
        treadle(
            nodes[0], "submit", "--no-wait", "--priority", priority, "--", "python", "-c", SCRIPT, name
        ).check_returncode()
        assert until(Path(folder, name).exists)
    Path(folder, "go").touch()
    assert until(lambda: sum(done().values()) > 500)
    before = done()
    assert until(lambda: sum(done().values()) > 1700, 100)
    ran = {name: count - before[name] for name, count in done().items()}
if ran["urgent"] < 1.5 * ran["ordinary"]:
    print(
        f"BUG: the job of priority 3 ran {ran['urgent']} tasks while its user's job of priority 1 ran {ran['ordinary']}"
    )
    sys.exit(1)
print(f"ok: the tasks that ran were {ran}")
