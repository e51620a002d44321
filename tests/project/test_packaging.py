"""What a newcomer meets first: the README's example, and the installed command."""

import re
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

pytestmark = pytest.mark.treadle_only("Treadle's own packaging")

ROOT = Path(__file__).parents[2]
[EXAMPLE] = re.findall(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)


def output_of(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_the_readmes_example_prints_what_it_says():
    assert output_of(sys.executable, "-c", EXAMPLE) == "7\n"


def test_the_console_script_becomes_the_native_program():
    command = [sys.executable, "-c", "from treadle._daemon import main; main()", "node"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as started:
        started.stdout.readline()
        node = psutil.Process(started.pid)
        name, python = Path(node.exe()).name, node.environ()["TREADLE_PYTHON"]
        started.terminate()
    assert (name, python) == ("treadle", sys.executable)
