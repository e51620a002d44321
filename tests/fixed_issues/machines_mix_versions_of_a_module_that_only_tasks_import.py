# also: --read-only
# also: --lost
# also: --lost-beside
"""Each machine has its own copy of a module that only tasks import, and all are replaced in mid-job, as by `rsync`.

A machine that had not imported it must not run the new version. A machine that is set up in mid-job must still run the
old one, and a module that tasks generate on each machine must still be imported. `--control` replaces nothing.
With `--lost`, the only machine that had imported one of the modules is lost first. With `--lost-beside`, the nodes
have one address.
Cause: a machine's copy was compared only with itself. This needs root.
"""

import ctypes
import importlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import treadle
from faultkit import Fleet

IS_READ_ONLY, IS_LOST = "--read-only" in sys.argv, "--lost" in sys.argv or "--lost-beside" in sys.argv
EDITED = 1_700_000_000
CLONE_NEWNS = 0x20000


@treadle.remote(max_calls=1)
def vat_in(module):
    return importlib.import_module(module).VAT


@treadle.remote
def generate(folder):
    Path(folder, "made.py").write_text("VAT = 5")


def vat(machine, module):
    try:
        return treadle.get(vat_in.options(resources={machine: 1}).remote(module))
    except treadle.exceptions.RuntimeEnvSetupError as error:
        assert "Import it in the driver" in str(error), error
        return "refused"


def copy_to(machine, module, vat):
    (file := Path(top, machine, f"{module}.py")).write_text(f"VAT = {vat}")
    os.utime(file, (EDITED, EDITED))


def add_machine(machine):
    """The driver moves to it too."""
    Path(top, machine).mkdir()
    for module in ("first", "second", "unused"):
        copy_to(machine, module, 19)
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "--bind", *["--read-only"] * IS_READ_ONLY, Path(top, machine), project], check=True)
    fleet.start(resources=f"{machine}=1")


sys.dont_write_bytecode = True
with (
    tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as top,
    Fleet(cpus=1, networked="--lost" in sys.argv) as fleet,
):
    (project := Path(top, "project")).mkdir()
    sys.path.insert(0, str(project))
    for machine in "ab":
        add_machine(machine)
    with treadle.init(fleet.members[1].address, key_file=fleet.key_file):
        assert [vat("a", "first"), vat("b", "second")] == [19, 19]
        add_machine("late")
        assert vat("late", "unused") == 19
        if not IS_READ_ONLY:
            treadle.get([generate.options(resources={it: 1}).remote(project) for it in ("a", "b", "late")])
            assert [vat(it, "made") for it in ("a", "b", "late")] == [5, 5, 5]
        machines = ["a", "b", "late"]
        if IS_LOST:
            fleet.kill(fleet.members[0])
            machines.remove("a")
        if "--control" not in sys.argv:
            time.sleep(0.05)
            for machine in machines:
                copy_to(machine, "first", 7)
                copy_to(machine, "second", 7)
        found = {vat(it, module) for it in reversed(machines) for module in ("first", "second")}
        import first

        assert {vat(it, "first") for it in machines} == {first.VAT}
if found != ({19} if "--control" in sys.argv else {"refused"}):
    print(f"BUG: after 19, other machines gave {found}")
    sys.exit(1)
print(f"ok: other machines gave {found}")
