# venv: .venv-ray
# also: --overwrite
"""A driver and its node pause for 22 s in Ray Data's commit, and the job is run again elsewhere. Then the first wakes.

An append must be refused, and an overwrite must stop the first write. Either way no row is there twice, and all are
there if one of the writes has returned. With `--control` there is no second run.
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
ray.data.range({ROWS}, override_num_blocks={ROWS}).write_csv(sys.argv[3], mode=sys.argv[4])
"""
# A process table of its own stands in for another machine.
ELSEWHERE = ["unshare", "--pid", "--fork", "--mount-proc"]

with Fleet(cpus=2) as fleet:
    [paused], output = fleet.start(), fleet.folder / "output"
    mode = "overwrite" if "--overwrite" in sys.argv else "append"

    def command(node):
        return [sys.executable, "-c", DRIVER, node.address, fleet.key_file, output, mode]

    first = subprocess.Popen(command(paused), stderr=subprocess.DEVNULL)
    while not any(output.glob("*.csv")) and first.poll() is None:
        time.sleep(0.001)
    first.send_signal(signal.SIGSTOP)
    other, _ = fleet.start(2)
    time.sleep(1)
    paused.freeze()
    time.sleep(22)
    has_returned = False
    if "--control" not in sys.argv:
        second = subprocess.run([*ELSEWHERE, *command(other)], check=False, capture_output=True, text=True)
        has_returned = not second.returncode
        assert has_returned or (mode == "append" and "UnfinishedWriteError" in second.stderr), second.stderr
    paused.thaw()
    first.send_signal(signal.SIGCONT)
    has_returned |= not first.wait()
    rows = [file.read_text() for file in output.glob("*.csv")]
    is_marked = any(output.glob("_started*"))
is_bug = len(set(rows)) < len(rows) or (len(rows) != ROWS and (has_returned or not is_marked))
print(f"BUG: the output has {len(rows)} of {ROWS} rows" if is_bug else f"ok: {len(rows)} rows")
sys.exit(int(is_bug))
