# venv: .venv-ray
# shows: sometimes
"""A driver and its node pause for 22 s in Ray Data's commit, and the job is run again elsewhere. The first wakes,
commits the rest of its files, raises `OSError`, and removes none of them, so nearly every row is there twice.

Cause: the rerun withdraws the silent writer's intent, and an undo without its intent spares every file.
With `--control` there is no second run.
"""

import signal
import subprocess
import sys
import time

from faultkit import Fleet

ROWS = 60
DRIVER = f"""
import sys, treadle
treadle.install_as_ray()
import ray.data

treadle.init(sys.argv[1], key_file=sys.argv[2])
ray.data.range({ROWS}, override_num_blocks={ROWS}).write_csv(sys.argv[3])
"""
# A process table of its own stands in for another machine.
ELSEWHERE = ["unshare", "--pid", "--fork", "--mount-proc"]

with Fleet(cpus=2) as fleet:
    [paused], output = fleet.start(), fleet.folder / "output"

    def command(node):
        return [sys.executable, "-c", DRIVER, node.address, fleet.key_file, output]

    first = subprocess.Popen(command(paused), stderr=subprocess.DEVNULL)
    while not any(output.glob("*.csv")) and first.poll() is None:
        time.sleep(0.001)
    first.send_signal(signal.SIGSTOP)
    other, _ = fleet.start(2)
    time.sleep(1)
    paused.freeze()
    time.sleep(22)
    if "--control" not in sys.argv:
        subprocess.run([*ELSEWHERE, *command(other)], check=True, capture_output=True)
    paused.thaw()
    first.send_signal(signal.SIGCONT)
    has_raised, rows = bool(first.wait()), len(list(output.glob("*.csv")))
is_bug = has_raised and rows != ROWS
print(f"BUG: one write raised, and the output has {rows} of {ROWS} rows" if is_bug else f"ok: {rows} rows")
sys.exit(int(is_bug))
