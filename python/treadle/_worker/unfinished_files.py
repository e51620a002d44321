"""The files on disk that are being written in a format which a flush does not complete.

To close one would make a file that the running call has half written look whole.
"""

from __future__ import annotations

import contextlib
import os
import sys
import time
from collections.abc import Callable
from typing import Any, NamedTuple
from urllib.parse import unquote, urlsplit

_CHECK_EVERY_SECONDS = 0.01


def _path_or_file(where: Any) -> Any:
    return unquote(urlsplit(where).path) if isinstance(where, str) and where.startswith("file:/") else where


# The classes that add an ending as they are closed. Each function gives an open writer's file, descriptor or path.
_WRITERS_OF_ENDINGS: list[tuple[str, str, Callable[[Any], Any]]] = [
    ("gzip", "GzipFile", lambda it: it),
    ("bz2", "BZ2File", lambda it: it),
    ("lzma", "LZMAFile", lambda it: it),
    ("compression.zstd", "ZstdFile", lambda it: it),
    ("zipfile", "ZipFile", lambda it: it._didModify and it.fp),
    ("tarfile", "_Stream", lambda it: it.mode == "w" and not it.closed and getattr(it.fileobj, "fd", it.fileobj)),
    ("pyarrow.parquet", "ParquetWriter", lambda it: it.is_open and _path_or_file(it.where)),
]


class Unfinished(NamedTuple):
    writer: Any
    path: str
    status: os.stat_result

    def is_written_by(self, file: Any) -> bool:
        with contextlib.suppress(Exception):
            return os.path.samestat(os.fstat(file.fileno()), self.status)
        return False

    def was_scratch(self) -> bool:
        """Whether it is closed, and has lost its name. One that keeps it may be rewritten as the call is cut."""
        with contextlib.suppress(OSError):
            if os.path.samestat(os.stat(self.path), self.status):
                return False
        return _path_of(self.writer) is None


def classes() -> dict[type, Callable[[Any], Any]]:
    known = ((getattr(sys.modules.get(module), name, None), target) for module, name, target in _WRITERS_OF_ENDINGS)
    return {kind: target for kind, target in known if isinstance(kind, type)}


def _path_of(writer: Any) -> str | None:
    """Returns the path that a writer of endings has open, if it has one."""
    with contextlib.suppress(Exception):
        target = next(target_of for kind, target_of in classes().items() if isinstance(writer, kind))(writer)
        if hasattr(target, "fileno"):
            target = target.writable() and target.fileno()
        if target:
            return os.readlink(f"/proc/self/fd/{target}") if type(target) is int else os.fsdecode(target)
    return None


def among(candidates: list[Any]) -> list[Unfinished]:
    found, kinds = [], tuple(classes())
    for writer in candidates:
        with contextlib.suppress(OSError, ValueError):
            if issubclass(type(writer), kinds) and (path := _path_of(writer)) and os.path.isfile(path):
                found.append(Unfinished(writer, path, os.stat(path)))
    return found


def first_that_stays(files: list[Unfinished], deadline: float) -> str | None:
    """Gives the running call until the deadline to close the files and to rename or delete them, as with a snapshot."""
    while (files := [it for it in files if not it.was_scratch()]) and time.monotonic() < deadline:
        time.sleep(_CHECK_EVERY_SECONDS)
    return files[0].path if files else None
