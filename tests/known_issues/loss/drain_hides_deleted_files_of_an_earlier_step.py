"""A submitted job is `python step.py && <more work>`. A task of the first step writes a result by a relative path, so in its
node's copy of the job's folder, which is deleted. While the job goes on, that node, now idle, is drained, and the drain succeeds.

J3: "Files left in a copied folder fail the job with 75, except with `--discard-files` or on a crashed or silent node." No node
crashes or is silent here. Yet `submit` exits with 0, the job is listed as succeeded, and nothing tells of the deleted file.
With `--control` the node is not drained.

Cause: `leave_losses` in crates/treadle-node/src/daemon/jobs/leftovers.rs hands on only what `Leftovers::clear_all` returns, which
is the losses of the drivers still in `state.jobs`. `Leftovers::clear` has removed a driver that has ended, but the command's node
asks for its losses only when the whole command ends (`Supervisor::notice_losses_of_workers`).
"""

import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from faultkit import Fleet

STEP = """
import os, pathlib, sys, treadle

@treadle.remote(resources={"there": 1})
def write():
    pathlib.Path("result.csv").write_text("a night's work")
    return os.path.abspath("result.csv")

treadle.init()
pathlib.Path(sys.argv[1], "where").write_text(treadle.get(write.remote()))
"""
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))


def until(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.05)
    return condition()


with Fleet(networked=True) as fleet, tempfile.TemporaryDirectory() as name:
    folder, (first, _, _), (writer,) = Path(name), fleet.start(3), fleet.start(1, resources="there=1")
    variables = fleet.remote_environment() | {"TREADLE_ADDRESS": first.address}
    program = Path(sys.executable).with_name("treadle")
    (folder / "project").mkdir()
    (folder / "project/step.py").write_text(STEP)
    # The command may be placed on any node, and must not be on the one that is drained.
    command = (
        f'[ "$TREADLE_ADDRESS" != {writer.address} ] || exit 9; python step.py {folder} && touch {folder}/stepped && '
        f"until [ -e {folder}/go ]; do sleep 0.1; done"
    )
    while not (folder / "stepped").exists():
        submit = subprocess.Popen(
            [program, "submit", "--working-dir", folder / "project", "--", "sh", "-c", command],
            env=variables,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        assert until(lambda: (folder / "stepped").exists() or submit.poll() == 9)
    result = Path((folder / "where").read_text())
    until(lambda: not result.exists(), 10)
    if "--control" not in sys.argv:
        subprocess.run([program, "drain", writer.address], env=variables, capture_output=True, timeout=90, check=True)
        assert until(lambda: not writer.is_running())
    (folder / "go").touch()
    said = submit.communicate(timeout=60)[0]
    is_gone = not result.exists()
if submit.returncode == 0 and is_gone:
    print(
        f"BUG: result.csv was deleted, and submit exited with 0 ({'with' if 'result.csv' in said else 'without'} a word of it)"
    )
    sys.exit(1)
print(f"ok: submit exited with {submit.returncode}")
