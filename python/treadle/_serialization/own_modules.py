"""Tells the program's own modules from Python's, from installed ones and from Treadle's."""

from __future__ import annotations

import os
import sys
from types import CodeType, ModuleType

# This is asked at every import, so it must import nothing itself, as `sysconfig.get_path` would.
_STANDARD_LIBRARY = os.path.dirname(os.__file__) + "/"
_TREADLE = os.path.dirname(os.path.dirname(__file__)) + "/"


def is_own(name: str) -> bool:
    """Whether the module of this name has been imported from a file of the program's own."""
    if not issubclass(type(module := sys.modules.get(name)), ModuleType):
        return False
    members = object.__getattribute__(module, "__dict__")  # Asking a lazy module would load it.
    file, package = members.get("__file__"), str(members.get("__name__")).partition(".")[0]
    return isinstance(file, str) and package not in ("treadle", "ray") and not is_installed(file)


def is_own_code(code: CodeType) -> bool:
    return not (code.co_filename.startswith(("<frozen ", _TREADLE)) or is_installed(code.co_filename))


def is_installed(file: str) -> bool:
    return file.startswith(_STANDARD_LIBRARY) or "/site-packages/" in file or "/dist-packages/" in file
