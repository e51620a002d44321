"""What Modin and Daft have written is right, and stays right, although a node is paused or killed as they write."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

CASES = [
    "modin csv pause",
    "modin sql pause",
    "modin parquet pause",
    "daft parquet kill",
    "daft csv pause",
    "daft sql pause",
]


@pytest.mark.parametrize("case", CASES)
def test_each_row_is_written_once(case: str, tmp_path: Path) -> None:
    script = Path(__file__).with_name("write_under_faults.py")
    environment = os.environ | {"DO_NOT_TRACK": "1"}
    subprocess.run([sys.executable, script, *case.split(), tmp_path], check=True, env=environment)
