"""A hash of the files in the driver's `site-packages`. The extension walks them, and says which have to be read."""

from __future__ import annotations

import base64
import contextlib
import hashlib
import sys
from pathlib import Path

from treadle import _native
from treadle._runtime_env import package_versions


def digest() -> bytes:
    folders = package_versions.site_folders(sys.path)
    return b"".join(_native.hash_installed_code(folder, _hash_as_recorded).to_bytes(16) for folder in folders)


def _hash_as_recorded(path: Path) -> str:
    content = hashlib.sha256()
    with contextlib.suppress(OSError), path.open("rb") as file:  # What cannot be read cannot be imported either.
        while block := file.read(1 << 20):
            content.update(block)
    return "sha256=" + base64.urlsafe_b64encode(content.digest()).decode().rstrip("=")
