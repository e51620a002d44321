"""A task is tied to one of the scaler's nodes, and waits for its input. Its driver is paused for 30 s. The scaler drains that node, and
the task fails for good (O13; docs/scaling.md: a node stays "while a submitted task is tied to it"). With `--control` there is no pause.

Cause: `node/load_meter.rs::load` leaves out the whole backlog of an owner that has been given up on. That is meant for work which would
start machines, but the ties of `owner/tasks/ties.rs` travel in the same list.
"""

import signal
import subprocess
import sys
import time

from faultkit import Fleet
from support import eventually
from support.command import COMMAND, run
from support.tools import running

DRIVER = """
import os, sys, time, treadle
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy
address, node, gate = sys.argv[1:]
treadle.init(address)
@treadle.remote(resources={"first": 1})
def slow():
    while not os.path.exists(gate):
        time.sleep(0.1)
    return 7
tied = treadle.remote(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=False))(lambda value: value)
try:
    print(treadle.get(tied.remote(slow.remote())))
except Exception as error:
    print(type(error).__name__)
"""

with Fleet() as fleet:
    [first], gate = fleet.start(resources="first=1"), fleet.folder / "gate"
    scale = [COMMAND, "scale", "--max=2", "--cpus=1", f"--address={first.address}", f"--key-file={fleet.key_file}"]
    scale += ["--start=touch $TREADLE_MACHINE_NAME.start", "--stop=true", "--shrink-after=3"]
    with running(*scale, "--min=2", cwd=fleet.folder, stdout=sys.stderr):
        [added] = fleet.start(machine_name=eventually(lambda: list(fleet.folder.glob("*.start")))[0].stem)
    driver = subprocess.Popen(
        [sys.executable, "-c", DRIVER, first.address, added.node_id, gate], stdout=subprocess.PIPE, text=True
    )
    eventually(lambda: "0 of 2" in run("jobs", f"--address={first.address}"))
    with running(*scale, cwd=fleet.folder, stdout=sys.stderr):
        if "--control" not in sys.argv:
            driver.send_signal(signal.SIGSTOP)
        deadline = time.monotonic() + 30
        while added.is_running() and time.monotonic() < deadline:
            time.sleep(0.2)
        driver.send_signal(signal.SIGCONT)
        gate.touch()
        answer = driver.communicate(timeout=60)[0].strip()
print("ok: the tied task ran" if answer == "7" else f"BUG: the node was drained, and the task gave {answer}")
sys.exit(0 if answer == "7" else 1)
