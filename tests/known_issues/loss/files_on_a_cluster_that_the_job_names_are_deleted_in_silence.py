"""A submitted job's driver gives `init` the address of another cluster, here one that it has started. A task writes its
result by a relative path. The file is deleted, and the job succeeds without even a warning. `--control` uses the
command's cluster, and fails with 75.

Cause: `take_last_report` leaves a submitted driver's losses to the command's node, and `Custodian::send` drops them
as that node is no member.
"""

import subprocess
import sys
import traceback

from faultkit import Fleet
from support.command import COMMAND

CONTROL = "--control" in sys.argv
PROGRAM = """
import os, pathlib, subprocess, sys, time, treadle

shared, control = pathlib.Path(sys.argv[1]), "--control" in sys.argv

def wait_for(name):
    while not (shared / name).exists():
        time.sleep(0.05)

from treadle.cluster_utils import Cluster

cluster = Cluster()
cluster.add_node(num_cpus=1)
treadle.init(address=None if control else cluster.address)
path = treadle.get(treadle.remote(lambda: pathlib.Path("out").write_text("1") and os.path.abspath("out")).remote())
treadle.shutdown()
while os.path.exists(path):
    time.sleep(0.05)
cluster.shutdown()
print("done")
"""


def submit(fleet, node, *options):
    command = [COMMAND, "submit", "--address", node.address, "--working-dir", fleet.folder / "project", *options]
    command += ["--", "python", "-c", PROGRAM, fleet.folder, *sys.argv[1:]]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def main(fleet):
    (fleet.folder / "project").mkdir()
    job = submit(fleet, fleet.start()[0])
    output, errors = job.communicate(timeout=90)
    assert "done" in output, (output, errors)
    if job.returncode == 0:
        return "the job succeeded, and its task's file is deleted"


if __name__ == "__main__":
    try:
        with Fleet() as fleet:
            problem = main(fleet)
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the job failed")
    sys.exit(1 if problem else 0)
