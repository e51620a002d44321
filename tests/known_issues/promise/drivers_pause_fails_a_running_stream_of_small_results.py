"""A task with no retries is reading a `stream` of 2,500 results of 30 kB when its driver is paused for 20 s (or `--short`, 9 s).
The task fails for good with `TaskInterruptedError`. `--control` has no pause.

S10: a stream "waits for recoverable inputs". 9677b56d does not have it.

Cause: since 549f032e, `sources_of` in list_copies.rs leaves the values beyond 32 MiB with their owner.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import treadle
from faultkit import Fleet
from support import eventually

COUNT, PAUSE = 2500, 9 if "--short" in sys.argv else 20


@treadle.remote
def make(number):
    return number.to_bytes(4) * 7500


@treadle.remote(max_retries=0)
def read(values, folder):
    (folder / "began").touch()
    while not (folder / "go").exists():
        time.sleep(0.02)
    return [int.from_bytes(value[-4:]) for value in values]


bug = None
with Fleet() as fleet, tempfile.TemporaryDirectory() as name, treadle.init(fleet.start(2, cpus=1)[0].address):
    result = read.remote(treadle.stream([make.remote(number) for number in range(COUNT)]), Path(name))
    eventually(Path(name, "began").exists)
    pause = f"kill -STOP {os.getpid()}; touch go; sleep {PAUSE}; kill -CONT {os.getpid()}"
    subprocess.run("touch go" if "--control" in sys.argv else pause, shell=True, cwd=name, check=True)
    try:
        assert treadle.get(result, timeout=30) == list(range(COUNT))
    except treadle.exceptions.TaskInterruptedError:
        bug = f"a pause of the driver for {PAUSE} s failed the running task"
print(f"BUG: {bug}" if bug else "ok: the stream gave every value")
sys.exit(1 if bug else 0)
