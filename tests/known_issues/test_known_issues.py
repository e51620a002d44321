"""Runs the script of each open bug, and expects it to fail. docs/known-issues.md describes these bugs.

A script prints `BUG:` and exits with 1, or prints `ok:` and exits with 0. With `--control` it leaves out its trigger,
and passes. A run that fails in any other way has shown nothing, and fails the test. When a script's bug is
fixed, a test in another folder takes its place. A script may begin with these lines:

    # also: FLAG          It is run a second time, with this flag.
    # needs: REQUIREMENT  It is run with this release of a package.
    # shows: sometimes    The bug depends on a race, so a run that passes is no surprise.
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from support.needs import need

LIMIT_S = 420
HERE = Path(__file__).parent
# The script has only a loopback of its own, and whatever it starts ends with it.
ISOLATED = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
ISOLATED += ["sh", "-c", 'ip link set lo up && "$@"', "sh"]

pytestmark = [pytest.mark.treadle_only("these are Treadle's bugs"), pytest.mark.known_issue]


class StillOpenError(Exception):
    """The one failure that is expected, so that a script which breaks or times out is not taken for its bug."""


def declared(script, word):
    return re.findall(rf"^# {word}: (\S+)$", script.read_text(), re.MULTILINE)


def cases():
    for script in sorted(HERE.glob("*/*.py")):
        expected = pytest.mark.xfail(
            reason="a known issue", raises=StillOpenError, strict=not declared(script, "shows")
        )
        for flags in [[], *([flag] for flag in declared(script, "also"))]:
            yield pytest.param(script, flags, marks=expected, id="".join([script.stem, *flags]))


@pytest.mark.timeout(LIMIT_S + 120)
@pytest.mark.parametrize(("script", "flags"), list(cases()))
def test_a_known_issue(script, flags, tmp_path):
    need(networked=True)
    for requirement in declared(script, "needs"):
        subprocess.run([sys.executable, "-m", "pip", "install", "-q", "--target", tmp_path, requirement], check=True)
    with tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True) as home:
        environment = os.environ | {
            "TREADLE_HOME": home,
            "PATH": os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]]),
            "PYTHONPATH": os.pathsep.join(map(str, [tmp_path, HERE.parent, HERE.parents[1]])),
        }
        command = [*ISOLATED, sys.executable, script, *flags]
        with (tmp_path / "output").open("w+", errors="replace") as output:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
            status = subprocess.run(command, env=environment, timeout=LIMIT_S, check=False, **streams).returncode
            output.seek(0)
            printed = output.read()
    print(printed)
    if status != 0 and "BUG:" in printed:
        raise StillOpenError(script.stem)
    assert status == 0, f"{script.stem} did not get as far as its bug"
