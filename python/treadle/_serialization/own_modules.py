"""Tells the program's own modules from Python's, from installed ones and from Treadle's."""

from __future__ import annotations

import functools
import sys
import sysconfig
from pathlib import PurePath
from types import ModuleType


def is_own(name: str) -> bool:
    """Whether the module of this name has been imported from a file of the program's own."""
    if not issubclass(type(module := sys.modules.get(name)), ModuleType):
        return False
    members = object.__getattribute__(module, "__dict__")  # Asking a lazy module would load it.
    file, package = members.get("__file__"), str(members.get("__name__")).partition(".")[0]
    return isinstance(file, str) and package not in ("treadle", "ray") and not _is_installed(file)


@functools.cache
def _is_installed(file: str) -> bool:
    path = PurePath(file)
    return path.is_relative_to(sysconfig.get_path("stdlib")) or bool({"site-packages", "dist-packages"} & {*path.parts})
