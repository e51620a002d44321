"""Paths in a `runtime_env` that mean more than their text."""

from __future__ import annotations

import contextlib
import importlib
from typing import Any


class ShippedPath(str):
    """A path from `get_runtime_context().runtime_env`. Like Ray's URI there, it stands for the files that were sent."""

    __slots__ = ("digest",)
    digest: str

    @staticmethod
    def of(source: str, digest: str) -> ShippedPath:
        path = ShippedPath(source)
        path.digest = digest
        return path

    def __reduce__(self) -> tuple[Any, ...]:
        return _restore, (str(self), self.digest)


def _restore(source: str, digest: str) -> ShippedPath:
    make_plain_in_yaml()
    return ShippedPath.of(source, digest)


def make_plain_in_yaml() -> None:
    """Call this before a program gets a `ShippedPath`. Unlike `json`, PyYAML goes by a value's exact type."""
    with contextlib.suppress(ImportError):
        dumpers = importlib.import_module("yaml.dumper")
        for table in (dumpers.SafeDumper.yaml_representers, dumpers.Dumper.yaml_representers):
            table[ShippedPath] = lambda dumper, path: dumper.represent_data(str(path))


class CommandsFolder(str):
    """A folder of a submitted command. Ignore files have had their say, so its tasks get all that fits."""

    __slots__ = ()
