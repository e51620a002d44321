"""A hash of the program's own modules, which travel by name and so are in no pickle.

They are those outside the standard library and the installed packages. A module counts if the driver has imported it,
or if the script or a module that counts names it anywhere, since a task may import what the driver never does.
"""

from __future__ import annotations

import ast
import hashlib
import os
import sys
import threading
from collections.abc import Iterator
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path


def script_path() -> str:
    """Returns "" in an interactive session."""
    path = getattr(sys.modules.get("__main__"), "__file__", None)
    return os.path.abspath(path) if isinstance(path, str) and os.path.isfile(path) else ""


class OwnModules:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._seen: set[str] = set()
        self._imported = 0
        self._digests: dict[str, bytes] = {}
        self._digest = b""

    def digest(self) -> bytes:
        with self._lock:
            if self._imported != len(sys.modules):
                imported = list(sys.modules)
                self._add([*imported, *(() if self._imported else _names_in_script())])
                self._digest = hashlib.blake2b(repr(sorted(self._digests.items())).encode()).digest()
                self._imported = len(imported)
            return self._digest

    def _add(self, names: list[str]) -> None:
        seen = set(self._seen)
        while names:
            if (name := names.pop()) in seen:
                continue
            seen.add(name)
            names.append(name.rpartition(".")[0])
            if (spec := _own_spec(name)) is not None and spec.has_location:
                content = spec.loader.get_data(spec.origin)  # type: ignore[union-attr]
                self._digests[name] = hashlib.blake2b(content).digest()
                names += _names_in(content, spec.parent or "") if str(spec.origin).endswith(".py") else ()
        self._seen = seen


def _own_spec(name: str) -> ModuleSpec | None:
    """Finds a module without running it or its packages."""
    parent, top = name.rpartition(".")[0], name.partition(".")[0]
    if top in ("", "__main__", "__mp_main__", "treadle"):
        return None
    # A lazy module would be loaded by an ordinary look at its attributes.
    module = sys.modules.get(name)
    spec = object.__getattribute__(module, "__dict__").get("__spec__") if isinstance(module, type(sys)) else None
    if not isinstance(spec, ModuleSpec) and parent:
        folders = getattr(_own_spec(parent), "submodule_search_locations", None)
        # Under its full name, a namespace package would look for its parent among the imported modules.
        if folders and (spec := PathFinder.find_spec(name.rpartition(".")[2], list(folders))):
            spec.name = name
    elif not isinstance(spec, ModuleSpec):
        spec = PathFinder.find_spec(name)
    if not isinstance(spec, ModuleSpec):
        return None
    place = spec.origin or next(iter(spec.submodule_search_locations or ()), "")
    is_installed = "/site-packages/" in place or "/dist-packages/" in place
    return None if is_installed or place.startswith(os.path.dirname(os.__file__)) else spec


def _names_in_script() -> list[str]:
    if path := script_path():
        return list(_names_in(Path(path).read_bytes(), getattr(sys.modules["__main__"], "__package__", None) or ""))
    return []


def _names_in(source: bytes, package: str) -> Iterator[str]:
    """Yields whatever may name a module: each import, wherever it is, and each string that could be given to one."""
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):
        return
    script = Path(script_path()).stem
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            above = package.rsplit(".", node.level - 1)[0] if node.level else ""
            yield from (".".join(filter(None, (above, node.module, alias.name))) for alias in node.names)
        elif isinstance(node, ast.Constant) and isinstance(text := node.value, str) and text != script:
            yield text if all(map(str.isidentifier, text.split("."))) else ""
