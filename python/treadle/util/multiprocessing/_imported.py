"""Keeps a script's global the same object as that of the module from which it was imported.

After `from tables import RATES`, an initializer in `tables` may fill what the script reads. A pool's process imports
the module anew, and would otherwise have two objects. Installed modules are left alone, since what they keep, such as
`sys.path`, often belongs to one process.
"""

from __future__ import annotations

import contextlib
import sys
import sysconfig
from collections.abc import Mapping
from typing import Any

from treadle._serialization.imports import import_module
from treadle.util.multiprocessing._parcels import Contents, Packer, Summaries

# A module's name, and that of one of its globals.
Home = tuple[str, str]


def homes_of(parcels: Mapping[int, bytes]) -> dict[bytes, list[Home]]:
    """Finds the program's own modules that hold the objects with these ids."""
    homes: dict[bytes, list[Home]] = {}
    standard = sysconfig.get_path("stdlib")
    for module, loaded in sys.modules.copy().items() if parcels else ():
        members = getattr(loaded, "__dict__", {})
        file = members.get("__file__")
        is_own = isinstance(file, str) and not file.startswith(standard) and "-packages/" not in file
        if is_own and members.get("__name__") != "__main__":
            for name, value in members.copy().items():
                if id(value) in parcels:
                    homes.setdefault(parcels[id(value)], []).append((module, name))
    return homes


def unite(loaded: Contents, homes: list[Home], summaries: Summaries) -> None:
    """Takes the module's object if that is as the driver's was, since its functions may hold it. Else replaces it."""
    found: list[tuple[dict[str, Any], str]] = []
    for module, name in homes:
        with contextlib.suppress(Exception):  # A module that cannot be imported here has no second object.
            found.append((vars(import_module(module)), name))
    digest = summaries.of(loaded.objects[0]).digest
    for own in (members[name] for members, name in found if name in members):
        if summaries.of(own).digest == digest:
            (packer := Packer(own, summaries, lambda _: None)).pack()
            has_same_parts = len(packer.objects) == len(loaded.objects) - 1
            if has_same_parts:
                loaded.objects = [own, *packer.objects.values()]
            break
    for members, name in found:
        members[name] = loaded.objects[0]
