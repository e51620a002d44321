"""A hash of the program's own modules, which travel by name and so are in no pickle.

They are those outside the standard library and the installed packages. A module counts if the driver has imported it,
or if the script or a module that counts names it anywhere, since a task may import what the driver never does.
Tasks run the code that the driver has loaded, so that counts too where its file has been edited since.
"""

from __future__ import annotations

import ast
import contextlib
import dis
import hashlib
import os
import sys
import threading
from collections.abc import Collection, Iterator
from pathlib import Path
from types import CodeType

from treadle._modules import loads, manifests
from treadle._resuming.own_modules import own_spec


def script_path() -> str:
    """Returns "" in an interactive session."""
    path = getattr(sys.modules.get("__main__"), "__file__", None)
    return os.path.abspath(path) if isinstance(path, str) and os.path.isfile(path) else ""


class OwnModules:
    """With `folders`, these are the modules that a worker would find there, whatever the driver has imported."""

    def __init__(self, folders: list[str] | None = None) -> None:
        self._folders = folders
        self._lock = threading.RLock()
        # The names that have been looked for, each with whether it had been imported by then.
        self._seen: set[tuple[str, bool]] = set()
        self._imported = self._loaded = 0
        self._digests: dict[str, bytes] = {}
        self._codes: dict[str, CodeType | None] = {}
        self._digest = b""

    def digest(self, names: Collection[str]) -> bytes:
        """From now on, these modules count too."""
        with self._lock:
            has_imported = (self._imported, self._loaded) != (len(sys.modules), len(loads.log))
            if has_imported or any((it, it in sys.modules) not in self._seen for it in names):
                imported, log = list(sys.modules), loads.log.copy()
                self._add([*names, *imported, *(() if self._imported else _names_in_script())])
                edited = (it for it in log if self._folders is None and it.code != self._codes.get(it.name))
                unlike_files = [(it.name, manifests.digest_of(it.code)) for it in edited]
                self._digest = hashlib.blake2b(repr((sorted(self._digests.items()), unlike_files)).encode()).digest()
                self._imported, self._loaded = len(imported), len(log)
            return self._digest

    def _add(self, names: list[str]) -> None:
        seen = set(self._seen)
        while names:
            if (entry := (name := names.pop(), name in sys.modules)) in seen:
                continue
            seen.add(entry)
            names.append(name.rpartition(".")[0])
            if (spec := own_spec(name, self._folders)) is not None and spec.has_location:
                content = spec.loader.get_data(spec.origin)  # type: ignore[union-attr]
                self._digests[name] = hashlib.blake2b(content).digest()
                if str(spec.origin).endswith(".py"):
                    names += _names_in(content, spec.parent or "")
                    if self._folders is None and name in sys.modules:
                        self._codes[name] = _compiled(content, str(spec.origin))
        self._seen = seen


def _compiled(source: bytes, file: str) -> CodeType | None:
    with contextlib.suppress(SyntaxError, ValueError):
        return compile(source, file, "exec", dont_inherit=True)
    return None


def names_in_code(code: CodeType) -> Iterator[str]:
    """Does for a function what `_names_in` does for a file, since one from a notebook or from `python -c` has none."""
    module = ""
    for instruction in dis.get_instructions(code):
        if instruction.opname == "IMPORT_NAME":
            yield (module := instruction.argval)
        elif instruction.opname == "IMPORT_FROM":
            yield f"{module}.{instruction.argval}"
    yield from filter(_may_name_a_module, code.co_consts)


def _may_name_a_module(text: object) -> bool:
    return isinstance(text, str) and all(map(str.isidentifier, text.split("."))) and text != Path(sys.argv[0]).stem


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
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            above = package.rsplit(".", node.level - 1)[0] if node.level else ""
            yield from (".".join(filter(None, (above, node.module, alias.name))) for alias in node.names)
        elif isinstance(node, ast.Constant) and _may_name_a_module(node.value):
            yield str(node.value)
