"""Modules of a `working_dir` that its driver does not import, because it finds others of the same names first."""

from __future__ import annotations

import sys
from collections.abc import Container, Iterable, Mapping
from importlib.machinery import PathFinder

from treadle.exceptions import RuntimeEnvSetupError

# Each is a module's name, with the folder that is not sent and from which the driver takes it.
Overrides = tuple[tuple[str, str], ...]


def modules_in(folders: Iterable[str]) -> set[str]:
    import pkgutil

    return {module.name for module in pkgutil.iter_modules(folders)}


def find(entries: list[str], sent: Container[str], top: str) -> Overrides:
    """`entries` are the driver's folders before the standard library. Workers search the folder `top` after those."""
    sent_later = modules_in([top])
    found: dict[str, str] = {}
    for entry in reversed(entries):
        if entry in sent:
            sent_later |= (names := modules_in([entry]))
            found = {name: folder for name, folder in found.items() if name not in names}
        else:
            found |= dict.fromkeys(sent_later & modules_in([entry]), entry)
    return tuple(sorted(found.items()))


def refuse_if_missing(overrides: Iterable[tuple[str, str]], copy: str) -> None:
    """Makes an import fail if, for lack of the driver's folder here, it would give the module in `copy`."""
    specs = ((PathFinder.find_spec(name), folder) for name, folder in overrides)
    if missing := {spec.name: folder for spec, folder in specs if spec and (spec.origin or "").startswith(f"{copy}/")}:
        sys.meta_path.insert(0, _Refusal(missing))


class _Refusal:
    def __init__(self, folders: Mapping[str, str]) -> None:
        self._folders = folders

    def find_spec(self, name: str, _path: object = None, _target: object = None, /) -> None:
        if name in self._folders:
            raise RuntimeEnvSetupError(
                f"The driver imports {name} from {self._folders[name]}, which this node cannot use, and the "
                "working_dir has another module of that name. Send the driver's in py_modules."
            )
