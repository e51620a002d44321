# venv: .venv-ray
"""A named run writes 60 files with Ray Data, under fixed names so that a rerun replaces them. Its driver is paused in the commit.
The run is started again, and writes all 60. The old driver wakes, finds that it has been stopped, and deletes the new run's files.

L7: "a late attempt changes nothing". docs/dataframes.md: a failed commit "removes the files that it has added".
With `--control` the old driver is killed, and never wakes.

Cause: since bf8bc41f `undoing_on_failure` removes every target that was missing when the commit began, whoever has written it
since. A regression: 9677b56d and 9896d031 do not have it.
"""

import shutil
import signal
import subprocess
import sys
import time

from faultkit import Fleet

DRIVER = """
import sys, treadle
treadle.install_as_ray()
import ray.data
from ray.data.datasource import FilenameProvider

class Parts(FilenameProvider):
    def get_filename_for_task(self, write_uuid, task_index):
        return f"part-{task_index}.csv"

treadle.init(sys.argv[1], key_file=sys.argv[2], resume="nightly")
ray.data.range(60, override_num_blocks=60).write_csv(sys.argv[3], filename_provider=Parts())
"""

with Fleet(cpus=2) as fleet:
    command = [
        sys.executable,
        "-c",
        DRIVER,
        fleet.start()[0].address,
        fleet.key_file,
        output := fleet.folder / "output",
    ]

    def files():
        return len(list(output.glob("*.csv")))

    while True:
        old = subprocess.Popen(command)
        while not files():
            assert old.poll() is None or files()
            time.sleep(0.001)
        old.send_signal(signal.SIGSTOP)
        if files() < 60:
            break
        old.send_signal(signal.SIGCONT)  # The commit was not caught.
        old.wait()
        shutil.rmtree(output)
    subprocess.run(command, check=True, capture_output=True)
    assert files() == 60
    old.send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGCONT)
    old.wait(60)
    left = files()
print(
    "ok: all 60 files are there" if left == 60 else f"BUG: {left} of the 60 files of the write that succeeded are left"
)
sys.exit(int(left != 60))
