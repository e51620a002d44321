# venv: .venv-ray
"""A driver is killed as Ray Data's write commits. Some files stay, and a rerun doubles their rows.

Cause: the files are placed one by one under new names, and only the driver would remove them.
With `--control` the driver is killed before the commit.
"""

import shutil
import subprocess
import sys
import time

from faultkit import Fleet

ROWS = 60
DRIVER = f"""
import os, signal, sys, treadle
treadle.install_as_ray()
import ray.data

def passed(batch, driver=os.getpid(), is_killed="--control" in sys.argv):
    if is_killed and {ROWS - 1} in batch["id"]:
        os.kill(driver, signal.SIGKILL)
    return batch

treadle.init(sys.argv[1], key_file=sys.argv[2])
ray.data.range({ROWS}, override_num_blocks={ROWS}).map_batches(passed).write_csv(sys.argv[3])
"""

with Fleet(cpus=2) as fleet:
    output = fleet.folder / "output"
    command = [sys.executable, "-c", DRIVER, fleet.start()[0].address, fleet.key_file, output]

    def files():
        return list(output.glob("*.csv"))

    while True:
        first = subprocess.Popen(command + sys.argv[1:])
        while not files() and first.poll() is None:
            time.sleep(0.001)
        first.kill()
        first.wait()
        subprocess.run(command, check=True, capture_output=True)
        if (rows := sum(len(file.read_text().splitlines()) - 1 for file in files())) < 2 * ROWS:
            break
        shutil.rmtree(output)  # The commit was not caught.
print("ok: each row is there once" if rows == ROWS else f"BUG: the output has {rows} of {ROWS} rows")
sys.exit(int(rows != ROWS))
