"""Points the virtual environment that runs this at the checkout, without building anything: `make build` does that.

The packages have the versions in the file of `locks` that is named after the environment, if it has one.
"""

import argparse
import itertools
import shlex
import subprocess
import sys
import sysconfig
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("extras", nargs="*", default=["dev"], help="the project's extras to install")
    parser.add_argument("--also", nargs="*", default=[], help="further packages")
    options = parser.parse_args()

    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    extras = [project["optional-dependencies"][extra] for extra in options.extras]
    requirements = itertools.chain(project["dependencies"], *extras, options.also)
    locks = ROOT.glob(f"packaging/locks/{Path(sys.prefix).name.lstrip('.')}.txt")
    constraints = [f"--constraint={lock}" for lock in locks]
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", *constraints, *requirements], check=True)

    Path(sysconfig.get_path("purelib"), "treadle.pth").write_text(f"{ROOT / 'python'}\n")

    python, daemon = shlex.quote(sys.executable), shlex.quote(str(ROOT / "python/treadle/bin/treadle"))
    command = Path(sysconfig.get_path("scripts"), "treadle")
    command.write_text(f'#!/bin/sh\nexport TREADLE_PYTHON={python}\nexec {daemon} "$@"\n')
    command.chmod(0o755)


if __name__ == "__main__":
    main()
