"""What ships with Treadle is under licences that ask no more of its users than Apache 2.0 does."""

import re
import tomllib
from importlib import metadata
from pathlib import Path
from runpy import run_path

import pytest
from packaging.requirements import Requirement

from support.tools import tool

pytestmark = pytest.mark.treadle_only("Treadle's own dependencies")

ROOT = Path(__file__).parents[2]
PERMISSIVE = {
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSL-1.0",
    "ISC",
    "LLVM-exception",
    "MIT",
    "MIT-0",
    "Unlicense",
}
# The MPL binds only the package's own files, and pip installs those beside ours, unchanged.
BESIDE_US = PERMISSIVE | {"MPL-2.0"}
CLASSIFIED_AS = {"License :: OSI Approved :: Mozilla Public License 2.0 (MPL 2.0)": "MPL-2.0"}


def named_in(expression):
    """Returns every licence that the expression names, including alternatives, so that any new one is reviewed."""
    return set(re.findall(r"[\w.+-]+", expression or "unstated")) - {"AND", "OR", "WITH"}


def test_every_crate_that_is_built_in_is_permissive_and_has_its_notice():
    tool("cargo")
    notices = run_path(str(ROOT / "packaging/notices.py"))
    crates = {crate["name"]: crate for crate in notices["shipped_crates"]()}
    assert {"rustls", "pyo3"} <= crates.keys()
    others = {name: crate["license"] for name, crate in crates.items() if named_in(crate["license"]) - PERMISSIVE}
    assert others == {"slog": "MPL-2.0 OR MIT OR Apache-2.0"}  # Treadle takes it under the last of these.
    # mimalloc is published without a licence file. That of libmimalloc-sys, from the same repository, covers it.
    # So are raft-proto and fxhash. Both are under Apache 2.0, whose text ships with raft's notice.
    without_text = {name for name, crate in crates.items() if "\n" not in notices["notice"](crate, {})}
    assert without_text <= {"mimalloc", "raft-proto", "fxhash"}
    assert all("Apache-2.0" in named_in(crates[name]["license"]) for name in without_text - {"mimalloc"})
    assert "END OF TERMS AND CONDITIONS" in notices["notice"](crates["raft"], {})


def test_a_text_that_crates_share_is_shipped_whole_and_once(tmp_path):
    (tmp_path / "LICENSE").write_text("Use it freely.")
    notice, printed = run_path(str(ROOT / "packaging/notices.py"))["notice"], {}
    crate = {"version": "1.0", "license": "MIT", "manifest_path": tmp_path / "Cargo.toml"}
    first, second = (notice(crate | {"name": name}, printed) for name in ("first", "second"))
    assert first.endswith("\nUse it freely.")
    assert second.endswith("\nThe same as LICENSE of first 1.0, above.")


def test_every_package_that_pip_adds_may_stand_beside_ours():
    pending = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    while pending:
        wanted = Requirement(pending.pop())
        if wanted.marker is None or wanted.marker.evaluate({"extra": ""}):
            about = metadata.metadata(wanted.name)
            classified = " ".join(CLASSIFIED_AS.get(line, "") for line in about.get_all("Classifier", [])).strip()
            assert named_in(about.get("License-Expression") or classified or about.get("License")) <= BESIDE_US, wanted
            pending += about.get_all("Requires-Dist", [])
