"""The native `treadle` program that ships inside this package."""

import os
import sys
from pathlib import Path
from typing import NoReturn

PROGRAM = Path(__file__).with_name("bin") / "treadle"


def main() -> NoReturn:
    """The `treadle` command. It becomes the native program, so that no interpreter stays behind in a node."""
    os.execve(PROGRAM, ["treadle", *sys.argv[1:]], os.environ | {"TREADLE_PYTHON": sys.executable})
