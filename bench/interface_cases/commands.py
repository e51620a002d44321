"""The command line, against a cluster that is running."""

import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from .registry import CASES, Case, Runtime, Steps, case


def treadle(*words: object) -> str:
    """Runs the command as its installed script does, from whichever release this process would import."""
    command = [sys.executable, "-c", "from treadle._daemon import main; main()", *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


@case(1, 400_000)
def command_submit_lines(_ray: Runtime, lines: int) -> Steps:
    yield
    assert (
        treadle("submit", "--", sys.executable, "-c", f"for _ in range({lines}): print(7 * 'x')").count("x" * 7)
        == lines
    )


@case(1, 4000)
def command_submit_files(_ray: Runtime, files: int) -> Steps:
    program = "import os, treadle; print(treadle.get(treadle.remote(lambda: len(os.listdir())).remote()))"
    with tempfile.TemporaryDirectory() as folder:
        for nth in range(files):
            Path(folder, f"{nth}.txt").write_text(folder * 100)
        yield
        assert str(files) in treadle("submit", "--working-dir", folder, "--", sys.executable, "-c", program).split()
        yield


@case(1, 80_000)
def command_python_that_prints(_ray: Runtime, lines: int) -> Steps:
    program = f"import treadle; treadle.get(treadle.remote(lambda: [print(n) for n in range({lines})]).remote())"
    yield
    assert subprocess.run([sys.executable, "-c", program], capture_output=True, check=True).stdout


def look(words: list[str], ray: Runtime, pending: int) -> Steps:
    task = ray.remote(resources={"absent": 1})(lambda: None)
    for _ in range(pending):
        task.remote()
    yield
    assert treadle(*words)


for words in (["status"], ["jobs", "--all"], ["logs"]):
    CASES[f"command_{words[0]}"] = Case(partial(look, words), 1, 80_000)
