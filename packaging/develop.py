"""Points the virtual environment that runs this at the checkout, without building anything: `make build` does that.

The arguments name the extras to install. The default is `dev`.
"""

import itertools
import shlex
import subprocess
import sys
import sysconfig
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def main() -> None:
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    extras = [project["optional-dependencies"][extra] for extra in sys.argv[1:] or ["dev"]]
    requirements = itertools.chain(project["dependencies"], *extras)
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", *requirements], check=True)

    Path(sysconfig.get_path("purelib"), "treadle.pth").write_text(f"{ROOT / 'python'}\n")

    python, daemon = shlex.quote(sys.executable), shlex.quote(str(ROOT / "python/treadle/bin/treadle"))
    command = Path(sysconfig.get_path("scripts"), "treadle")
    command.write_text(f'#!/bin/sh\nexport TREADLE_PYTHON={python}\nexec {daemon} "$@"\n')
    command.chmod(0o755)


if __name__ == "__main__":
    main()
