"""Finds what this test process's clusters have left on the machine."""

import contextlib
import os
import re
import shutil
import time
from pathlib import Path

import psutil

HOME = Path(os.environ["TREADLE_HOME"])
SETTLE_S = 10
# What a known job wrote is kept for its user. Whatever else a node sets aside counts as left behind.
_A_JOBS_OUTPUT = re.compile(r"treadle-kept(/[0-9a-f]{24}(/.*)?)?", re.DOTALL)


def processes() -> list[psutil.Process]:
    """Returns every other process that has inherited this one's $TREADLE_HOME, even if its parent has ended."""
    found = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if process.pid != os.getpid() and process.environ().get("TREADLE_HOME") == str(HOME):
                found.append(process)
    return found


def leftovers() -> list[str]:
    # Unlike rglob, walk carries on when a node removes its folder meanwhile.
    found = [os.path.join(parent, name) for parent, folders, files in os.walk(HOME) for name in folders + files]
    found = [path for path in found if not _A_JOBS_OUTPUT.fullmatch(os.path.relpath(path, HOME))]
    for process in processes():
        with contextlib.suppress(psutil.Error):
            found.append(f"process {process.pid}: {' '.join(process.cmdline())}")
    return found


def assert_none() -> None:
    """Fails on a leaked process or file, after clearing it away so that the next test is not blamed too."""
    deadline = time.monotonic() + SETTLE_S
    while (leaked := leftovers()) and time.monotonic() < deadline:
        time.sleep(0.05)
    shutil.rmtree(HOME / "treadle-kept", ignore_errors=True)
    if leaked:
        for process in processes():
            with contextlib.suppress(psutil.Error):
                process.kill()
        shutil.rmtree(HOME)
        HOME.mkdir(mode=0o700)
    assert not leaked, "left behind:\n" + "\n".join(leaked)
