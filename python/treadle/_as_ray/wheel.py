"""Finds the installed Ray, without importing it."""

from __future__ import annotations

import functools
import os
import runpy
import sys
from importlib.machinery import PathFinder

# Ray's libraries use its private names, which change with each release. The extra `ray` names the same one.
RELEASE = "2.61.0"


def obstacle() -> str | None:
    """Says why Ray's libraries cannot be loaded in this process, if they cannot."""
    if (installed := _installed()) is None:
        return "Ray is not installed"
    return None if installed[1] == RELEASE else f"Ray {installed[1]} is installed"


def open_folder() -> str:
    """Returns the folder of the package `ray`, and makes the packages that it bundles importable."""
    installed = _installed()
    assert installed is not None, "there is no obstacle"
    if (bundled := os.path.join(installed[0], "thirdparty_files")) not in sys.path:
        sys.path.append(bundled)
    return installed[0]


@functools.cache
def _installed() -> tuple[str, str] | None:
    """Returns Ray's folder and its release."""
    spec = PathFinder.find_spec("ray")
    for folder in (spec and spec.submodule_search_locations) or ():
        if os.path.isfile(version_file := os.path.join(folder, "_version.py")):
            return folder, runpy.run_path(version_file)["version"]
    return None
