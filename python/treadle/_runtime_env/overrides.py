"""Modules of a `working_dir` that its driver does not import, because it finds others of the same names first."""

from __future__ import annotations

import os
import sys
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from importlib.machinery import ModuleSpec, PathFinder

from treadle.exceptions import RuntimeEnvSetupError

# Each is a module's name, with the folder that is not sent and from which the driver takes it.
Overrides = tuple[tuple[str, str], ...]


def modules_in(folders: Iterable[str]) -> set[str]:
    import pkgutil

    return {module.name for module in pkgutil.iter_modules(folders)}


def find(entries: Iterable[str], sent: Container[str]) -> Overrides:
    """`entries` are the driver's folders, in the order in which it searches them."""
    return tuple(sorted(_overridden("", {entry: entry for entry in entries}, sent)))


def _overridden(prefix: str, folders: Mapping[str, str], sent: Container[str]) -> Iterator[tuple[str, str]]:
    """`folders` has each entry's part of one package, which without an `__init__.py` may lie in several."""
    in_copy = [folder for entry, folder in folders.items() if entry in sent]
    if len(in_copy) == len(folders):
        return
    subfolders = (name for folder in in_copy for name in next(os.walk(folder), ("", [], []))[1])
    for name in modules_in(in_copy).union(filter(str.isidentifier, subfolders)):
        specs = {entry: spec for entry, folder in folders.items() if (spec := PathFinder.find_spec(name, [folder]))}
        first = next((entry for entry, spec in specs.items() if spec.origin), None)
        if first is None:
            yield from _overridden(f"{prefix}{name}.", {entry: f"{folders[entry]}/{name}" for entry in specs}, sent)
        elif first not in sent:
            yield prefix + name, first


def enforce(folders: Mapping[str, str], installed: Container[str], is_sent: Callable[[str], bool]) -> None:
    """Keeps this process from importing the sent module under any name that the driver takes from another folder.

    If that folder is among the driver's `installed` ones, the node's own installation may stand in for it.
    """
    if folders:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _Finder(folders, installed, is_sent))


class _Finder:
    def __init__(self, folders: Mapping[str, str], installed: Container[str], is_sent: Callable[[str], bool]) -> None:
        self._folders, self._installed, self._is_sent = folders, installed, is_sent

    def find_spec(self, name: str, path: Sequence[str] | None = None, _target: object = None, /) -> ModuleSpec | None:
        if name not in self._folders or (usual := PathFinder.find_spec(name, path)) is None:
            return None
        other = PathFinder.find_spec(name, [entry for entry in path or sys.path if not self._is_sent(str(entry))])
        if other and other.origin and (other.origin == usual.origin or self._folders[name] in self._installed):
            return other
        raise RuntimeEnvSetupError(
            f"The driver imports {name} from {self._folders[name]}, which this node cannot use, and the "
            "working_dir has another module of that name. Send the driver's in py_modules."
        )
