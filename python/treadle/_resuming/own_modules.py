"""Finds one of the program's own modules, which are those that are neither installed nor Python's."""

from __future__ import annotations

import os
import sys
from importlib.machinery import ModuleSpec, PathFinder


def own_spec(name: str, path: list[str] | None) -> ModuleSpec | None:
    """Finds a module without running it or its packages."""
    parent, top = name.rpartition(".")[0], name.partition(".")[0]
    if top in ("", "__main__", "__mp_main__", "treadle"):
        return None
    # A lazy module would be loaded by an ordinary look at its attributes.
    module = None if path else sys.modules.get(name)
    spec = object.__getattribute__(module, "__dict__").get("__spec__") if isinstance(module, type(sys)) else None
    if not isinstance(spec, ModuleSpec) and parent:
        folders = getattr(own_spec(parent, path), "submodule_search_locations", None)
        # Under its full name, a namespace package would look for its parent among the imported modules.
        if folders and (spec := PathFinder.find_spec(name.rpartition(".")[2], list(folders))):
            spec.name = name
    elif not isinstance(spec, ModuleSpec):
        spec = PathFinder.find_spec(name, path)
    return spec if isinstance(spec, ModuleSpec) and is_own(spec) else None


def is_own(spec: ModuleSpec) -> bool:
    # Treadle's modules may also go by Ray's names.
    if spec.name.partition(".")[0] == "treadle":
        return False
    place = spec.origin or next(iter(spec.submodule_search_locations or ()), "")
    is_installed = "/site-packages/" in place or "/dist-packages/" in place
    return not (is_installed or place.startswith(os.path.dirname(os.__file__)))
