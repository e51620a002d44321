"""Warns the driver when a worker imports a package of which the driver has another version.

Every worker pays for the comparison when it starts, so the versions are read from the names of the `.dist-info` folders
alone. `importlib.metadata` would open a file for each package, and take longer than the rest of the worker's start.
"""

from __future__ import annotations

import contextlib
import os
import sys
from collections.abc import Iterable

from treadle import _native

# A driver shows a line with this label only if no earlier such line began with the same word.
WARNING_LABEL = "treadle: package versions"
_SUFFIX = ".dist-info"


def site_folders(module_path: Iterable[str]) -> list[str]:
    """Returns the entries of a module path into which packages are installed."""
    return [entry for entry in module_path if entry.endswith(("/site-packages", "/dist-packages"))]


def listing() -> str:
    """Returns the packages that this process would import, as words of the form `name-version`."""
    return " ".join(f"{name}-{version}" for name, (version, _) in installed().items())


def warn_of_differences(drivers_listing: str) -> None:
    """Warns of each package that differs from the driver's, now if it has been imported, and otherwise when it is."""
    drivers = dict(word.split("-", 1) for word in drivers_listing.split())
    warnings: dict[str, str] = {}
    for name, (version, metadata) in installed().items():
        if drivers.get(name, version) != version:
            address = _native.identity()["address"]
            warning = (
                f"{name} is {drivers[name]} on the driver but {version} on the node at {address}, "
                f"so results may differ. Install the same version, or add '{name}=={drivers[name]}' to the 'pip' list "
                "of the runtime_env."
            )
            warnings |= dict.fromkeys(_modules_of(name, metadata), warning)
    if warnings:
        watcher = _ImportWatcher(warnings)
        for module in warnings.keys() & sys.modules.keys():
            watcher.find_spec(module)
        sys.meta_path.insert(0, watcher)


def installed() -> dict[str, tuple[str, str]]:
    """Returns each package's version and the path of its metadata, by the package's name."""
    found: dict[str, tuple[str, str]] = {}
    for folder in site_folders(sys.path):
        with contextlib.suppress(OSError):  # The module path of a driver on another machine need not exist here.
            for entry in os.listdir(folder):
                if entry.endswith(_SUFFIX) and " " not in entry:
                    name, _, version = entry.removesuffix(_SUFFIX).partition("-")
                    found.setdefault(name.lower().replace(".", "_"), (version, f"{folder}/{entry}"))
    return found


def _modules_of(name: str, metadata: str) -> set[str]:
    """Returns the package's top-level modules. Most packages have one, with the package's own name."""
    if os.path.isdir(os.path.join(os.path.dirname(metadata), name)):
        return {name}
    try:
        with open(os.path.join(metadata, "RECORD"), encoding="utf-8", errors="replace") as files:
            return {line.partition("/")[0].partition(".")[0] for line in files}
    except OSError:
        return {name}


class _ImportWatcher:
    """An import hook that finds nothing, and sends a module's warning when the module is first looked for."""

    def __init__(self, warnings: dict[str, str]) -> None:
        self._warnings = warnings

    def find_spec(self, name: str, _path: object = None, _target: object = None, /) -> None:
        if (warning := self._warnings.pop(name, None)) is not None:
            _native.print_at_driver(WARNING_LABEL, warning)
