"""Hatchling's build hook, which compiles the daemon and the extension, and adds both to the wheel.

One run of Cargo builds both, exactly as `make build` does, so no crate is compiled twice. The wheel's copies are
stripped, because debug information would make them five times as large. `$TREADLE_PROFILE` names the Cargo profile, and
is `wheel` by default.
"""

import json
import os
import shutil
import subprocess
import sysconfig
import tempfile
from pathlib import Path
from runpy import run_path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

ROOT = Path(__file__).parent.parent
# The files that Cargo makes, and where each goes inside the package.
DESTINATIONS = {
    "treadle": "bin/treadle",
    "lib_native.so": "_native.abi3.so",
    "libtreadle_alloc.so": "bin/libtreadle_alloc.so",
}


class CargoBuildHook(BuildHookInterface):  # type: ignore[misc]
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        platform = sysconfig.get_platform().replace("-", "_")
        build_data |= {"pure_python": False, "tag": f"cp311-abi3-{platform}"}
        if version == "editable":
            for destination, built in _compile().items():
                subprocess.run(["install", "-D", built, ROOT / "python/treadle" / destination], check=True)
            return
        self._staging = tempfile.TemporaryDirectory()
        package = Path(self._staging.name)
        (package / "bin").mkdir()
        for destination, built in _compile().items():
            subprocess.run(["strip", "-o", package / destination, built], check=True)
        notices = run_path(str(ROOT / "packaging/notices.py"))
        text = notices["all_notices"]()
        (package / "bin/THIRD-PARTY-NOTICES").write_text(text, "utf-8")
        build_data["force_include"][str(package)] = "treadle"


def _compile() -> dict[str, Path]:
    """Builds the daemon and the extension, and returns their paths by their destinations."""
    if shutil.which("cargo") is None:
        raise SystemExit("Building Treadle needs Rust, and `cargo` is not on PATH. Install Rust, then try again.")
    command = ["cargo", "build", "--package=treadle-node", "--package=treadle-py", "--package=treadle-alloc"]
    command += [f"--profile={os.environ.get('TREADLE_PROFILE', 'wheel')}", "--message-format=json-render-diagnostics"]
    reports = subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    made = {Path(file).name: Path(file) for report in reports for file in json.loads(report).get("filenames", ())}
    return {destination: made[name] for name, destination in DESTINATIONS.items()}
