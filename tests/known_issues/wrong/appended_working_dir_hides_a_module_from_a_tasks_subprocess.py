"""A driver appends `lib` to `sys.path`, and sends it as its `working_dir`. That folder has an old `colorsys.py`. The
driver and its tasks import the standard one, but a Python that a task starts imports the old one. With `--control` the
folder is put first on the path, so that all import the old one.

Cause: `JobSetup.set_environment` in python/treadle/_runtime_env/job_setup.py puts the copy on `PYTHONPATH`.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv


def write(files):
    for name, text in files.items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_text(text)


def in_task(runtime_env, function):
    try:
        with treadle.init(address, runtime_env=runtime_env):
            return treadle.get(treadle.remote(function).remote(), timeout=60)
    except treadle.exceptions.RuntimeEnvSetupError as error:
        return "RuntimeEnvSetupError: " + " ".join(str(error).split())[-200:]


def main():
    write({"lib/colorsys.py": "ONE_THIRD = 0"})
    sys.path.insert(0 if CONTROL else len(sys.path), os.path.abspath("lib"))
    here = __import__("colorsys").ONE_THIRD
    command = [sys.executable, "-Pc", "import colorsys; print(colorsys.ONE_THIRD)"]
    there = in_task({"working_dir": "lib"}, lambda: float(subprocess.check_output(command)))
    return None if here == there else f"the driver has {here}, and its task's program {there}"


with (
    Fleet() as fleet,
    tempfile.TemporaryDirectory() as folder,
    contextlib.chdir(folder),
    contextlib.ExitStack() as stack,
):
    (first,) = fleet.start(cpus=2)
    address = first.address
    bug = main()
print(f"BUG: {bug}" if bug else "ok: it did what was promised")
sys.exit(1 if bug else 0)
