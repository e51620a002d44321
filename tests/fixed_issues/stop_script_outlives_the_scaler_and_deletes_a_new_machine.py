"""`--stop ./stop-machine.sh` is a shell script that runs a cloud's slow command, as in docs/scaling.md. A machine fails
to boot, and the scaler is restarted while it stops that one. The new scaler gives the name to a new machine, on which
an actor starts. The old command then deletes that machine, with no drain. With `--control` the script runs the
command with `exec`.

O12: the scaler "may be killed at any time"; O13: it ends no work. docs/scaling.md: a stop "is killed with the
scaler". 9677b56d has it too (and fails the control).

Cause: `BackEnd::stop` in crates/treadle-node/src/cli/scale/back_ends.rs sets a parent-death signal, which kills only
the first shell. Its children run on, although they are in its process group.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv


def write(files):
    for name, text in files.items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_text(text)


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return outcome


def scale(*options):
    cluster = [f"--address={address}", f"--key-file={fleet.key_file}"]
    scaler = subprocess.Popen(["treadle", "scale", "--cpus=1", *cluster, *options], stdout=sys.stderr)
    stack.callback(scaler.kill)
    return scaler


def main():
    @treadle.remote(num_cpus=1)
    class Counter:
        count = 0

        def add(self):
            self.count += 1
            return self.count

    cloud = "import os, sys, time; open('stopping', 'w'); time.sleep(15); os.remove(sys.argv[1] + '.machine')"
    script = f"#!/bin/sh\n{'exec ' * CONTROL}python cloud_delete.py $TREADLE_MACHINE_NAME\n"
    write({"cloud_delete.py": cloud, "stop-machine.sh": script})
    os.chmod("stop-machine.sh", 0o755)
    options = ["--max=2", "--start-timeout=8", "--start=touch $TREADLE_MACHINE_NAME.machine started"]
    options.append(f"--stop={'exec ' * CONTROL}./stop-machine.sh")
    with treadle.init(address):
        counter, scaler = Counter.remote(), scale(*options)
        assert comes_true(Path("stopping").exists, 60), "the machine that did not boot was not stopped"
        scaler.terminate()
        scaler.wait()
        os.remove("started")
        scale(*options)
        assert comes_true(Path("started").exists, 60), "the second scaler started nothing"
        machine = max(Path().glob("*.machine"), key=os.path.getmtime)
        (node,) = fleet.start(machine_name=machine.stem, cpus=1)
        treadle.get(counter.add.remote(), timeout=60)
        if comes_true(lambda: not machine.exists(), 20):
            fleet.kill(node)
        try:
            assert treadle.get(counter.add.remote(), timeout=60) == 2
        except treadle.exceptions.RayActorError as error:
            return f"the ended scaler's stop deleted the working machine {machine.stem}: {type(error).__name__}"
    return None


with (
    Fleet() as fleet,
    tempfile.TemporaryDirectory() as folder,
    contextlib.chdir(folder),
    contextlib.ExitStack() as stack,
):
    (first,) = fleet.start(cpus=0)
    address = first.address
    bug = main()
print(f"BUG: {bug}" if bug else "ok: it did what was promised")
sys.exit(1 if bug else 0)
