"""A job does not pass for a success if its node and that node's Python have different releases of Treadle."""

import subprocess
import sys

import pytest

from support import ON_RAY
from support.command import attempt

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet


def test_a_runner_that_ignores_its_arguments_fails_the_job(tmp_path, monkeypatch):
    (older := tmp_path / "older" / "treadle").mkdir(parents=True)
    for name in ("__init__.py", "_job_runner.py"):
        (older / name).touch()
    only_for_runner = f"import sys\nif '_job_runner' in str(sys.orig_argv): sys.path.insert(0, '{older.parent}')"
    (tmp_path / "sitecustomize.py").write_text(only_for_runner)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with Fleet() as fleet:
        [node] = fleet.start()
        done = attempt("submit", "--address", node.address, "true")
    assert done.returncode == 1 and "Install one release for both" in done.stderr, done


def test_the_runner_refuses_the_arguments_of_an_older_node(tmp_path):
    command = [sys.executable, "-m", "treadle._job_runner", "run", tmp_path / "scratch", "0", tmp_path, "true"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 1 and "Install one release for both" in done.stderr, done
