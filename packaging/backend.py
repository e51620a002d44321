"""The build backend: maturin's, with the daemon added.

maturin builds an extension or a program, never both, so the daemon is built first and left where maturin packs it. A
wheel is stripped, because debug information would make it several times as large. `$TREADLE_PROFILE` names the Cargo
profile, and is `release` by default.
"""

import json
import os
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import maturin
import notices
from maturin import build_sdist as build_sdist
from maturin import get_requires_for_build_editable as get_requires_for_build_editable
from maturin import get_requires_for_build_sdist as get_requires_for_build_sdist
from maturin import get_requires_for_build_wheel as get_requires_for_build_wheel
from maturin import prepare_metadata_for_build_editable as prepare_metadata_for_build_editable
from maturin import prepare_metadata_for_build_wheel as prepare_metadata_for_build_wheel

DAEMON = Path("python/treadle/bin/treadle")
NOTICES = DAEMON.with_name("THIRD-PARTY-NOTICES")
PROFILE = os.environ.get("TREADLE_PROFILE", "release")

os.environ["MATURIN_NO_MISSING_BUILD_BACKEND_WARNING"] = "1"


def build_wheel(
    wheel_directory: str, config_settings: Mapping[str, Any] | None = None, metadata_directory: str | None = None
) -> str:
    _build_daemon()
    subprocess.run(["strip", DAEMON], check=True)
    NOTICES.write_text("\n\n".join(map(notices.notice, notices.shipped_crates())), "utf-8")
    return maturin.build_wheel(wheel_directory, _with_arguments(config_settings, "--strip"), metadata_directory)


def build_editable(
    wheel_directory: str, config_settings: Mapping[str, Any] | None = None, metadata_directory: str | None = None
) -> str:
    _build_daemon()
    return maturin.build_editable(wheel_directory, _with_arguments(config_settings), metadata_directory)


def _with_arguments(config_settings: Mapping[str, Any] | None, *arguments: str) -> dict[str, Any]:
    """Returns the settings with the profile and `arguments` added to maturin's command line."""
    given = maturin.get_maturin_pep517_args(config_settings)
    return {**(config_settings or {}), "maturin.build-args": [*given, f"--profile={PROFILE}", *arguments]}


def _build_daemon() -> None:
    if shutil.which("cargo") is None:
        raise SystemExit("Building Treadle needs Rust, and `cargo` is not on PATH. Install Rust, then try again.")
    # These are the packages that `make build` names, so that the two share what Cargo has compiled.
    packages = "--package=treadle-node", "--package=treadle-py"
    command = ["cargo", "build", f"--profile={PROFILE}", *packages, "--message-format=json-render-diagnostics"]
    reports = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    (executable,) = filter(None, (json.loads(report).get("executable") for report in reports))
    DAEMON.parent.mkdir(exist_ok=True)
    DAEMON.unlink(missing_ok=True)  # A running program can be replaced, but not written over.
    shutil.copy(executable, DAEMON)
