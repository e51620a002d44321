"""Daft's answers are right although one of its workers dies, or is silent for long enough to be given up on."""

import os
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("case", ["sums", "limit", "deaths"])
def test_each_row_counts_once(case: str, tmp_path: Path) -> None:
    script = Path(__file__).with_name("daft_under_faults.py")
    subprocess.run([sys.executable, script, case, tmp_path], check=True, env=os.environ | {"DO_NOT_TRACK": "1"})
