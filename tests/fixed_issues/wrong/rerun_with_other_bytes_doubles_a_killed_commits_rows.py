# venv: .venv-ray
# also: --same-bytes
"""A driver is killed as Ray Data's write commits. Some files stay, and a rerun must not double their rows.

It must raise, and succeed once the files that its error lists have been deleted. Each row says which process made it,
except with `--same-bytes`. With `--control` the driver is killed before the commit.
"""

import os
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

def passed(batch, driver=os.getpid(),
           is_killed="--control" in sys.argv, is_same="--same-bytes" in sys.argv):
    if is_killed and {ROWS - 1} in batch["id"]:
        os.kill(driver, signal.SIGKILL)
    return batch | {{"driver": [0 if is_same else driver] * len(batch["id"])}}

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
        if len(files()) < ROWS:
            break
        shutil.rmtree(output)  # The commit was not caught.
    rerun = command + [it for it in sys.argv[1:] if it != "--control"]
    if (refused := subprocess.run(rerun, check=False, capture_output=True, text=True)).returncode:
        assert "UnfinishedWriteError" in refused.stderr, refused.stderr
        for line in refused.stderr.splitlines():
            if line.startswith(f"  {output}/"):
                os.remove(line.strip())
        subprocess.run(rerun, check=True, capture_output=True)
    rows = sum(len(file.read_text().splitlines()) - 1 for file in output.iterdir())
print("ok: each row is there once" if rows == ROWS else f"BUG: the output has {rows} of {ROWS} rows")
sys.exit(int(rows != ROWS))
