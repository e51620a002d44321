"""Runs the scripts that show bugs, in `known_issues` and `fixed_issues`.

A script prints `BUG:` and exits with 1, or prints `ok:` and exits with 0. With `--control` it leaves out its trigger,
and passes. A run that ends in any other way has shown nothing. A script may begin with these lines:

    # also: FLAG          It is run a second time, with this flag.
    # needs: REQUIREMENT  It is run with this package, which the Makefile installs in `.venv-needs`.
    # program: NAME       It cannot run without this program.
    # venv: FOLDER        It is run in this environment of the checkout, which the Makefile builds.
    # shows: sometimes    The bug depends on a race, so a run that passes is no surprise.

An id such as C12 in a script is that of a promise in journal/runs/promises-at-9677b56d.md.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.isolation import ISOLATED, OFFLINE
from support.needs import cannot_run, need

LIMIT_S = 420
TESTS = Path(__file__).parents[1]
MARKS = [
    pytest.mark.treadle_only("these are Treadle's bugs"),
    pytest.mark.timeout(LIMIT_S + 300),
]


class BugShownError(Exception):
    """Has a class of its own, so that a script which breaks or times out is not taken for its bug."""


def declared(script: Path, word: str) -> list[str]:
    return re.findall(rf"^# {word}: (\S+)$", script.read_text(), re.MULTILINE)


def cases_of(script: Path, *marks: pytest.MarkDecorator) -> Iterator[object]:
    for flags in [[], *([flag] for flag in declared(script, "also"))]:
        yield pytest.param(script, flags, marks=marks, id="".join([script.stem, *flags]))


def run(script: Path, flags: list[str]) -> None:
    need(networked=True)
    if missing := [program for program in declared(script, "program") if not shutil.which(program)]:
        cannot_run(f"it needs the program {missing[0]}")
    python = next((TESTS.parent / venv / "bin/python" for venv in declared(script, "venv")), Path(sys.executable))
    packages = [TESTS.parent / ".venv-needs" / requirement for requirement in declared(script, "needs")]
    assert all(map(Path.exists, packages)), "run `make --always-make .venv-needs/installed`"
    with (
        tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True) as home,
        tempfile.TemporaryFile("w+", errors="replace") as output,
    ):
        paths = {
            "TREADLE_HOME": home,
            "PATH": os.pathsep.join([str(python.parent), os.environ["PATH"]]),
            "PYTHONPATH": os.pathsep.join(map(str, [*packages, TESTS, TESTS.parent])),
        }
        status = subprocess.call(
            [*ISOLATED, python, script, *flags],
            env=os.environ | OFFLINE | paths,
            timeout=LIMIT_S,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
        output.seek(0)
        printed = output.read()
    print(printed)
    if status != 0 and "BUG:" in printed:
        raise BugShownError(script.stem)
    assert status == 0 and "ok:" in printed, f"{script.stem} did not get as far as its bug"
