"""Where a table's files are, and what their paths say."""

from __future__ import annotations

import os
import re
from functools import partial
from typing import Any
from urllib.parse import quote, unquote

import pyarrow.fs

# Hive's name for a null in a path.
NULL_IN_PATH = "__HIVE_DEFAULT_PARTITION__"
# A file that `write_parquet` has put in Hive folders has the types of their columns under this key of its metadata.
PATH_TYPES = b"treadle:partition_by"


def located(path: str | os.PathLike[str], filesystem: Any) -> tuple[Any, str]:
    """Returns one of pyarrow's file systems, and a path that means the same in any process."""
    if not (path := os.fspath(path)):
        raise ValueError("The path is empty. Name a file or a folder.")
    has_scheme = re.match(r"[a-zA-Z][\w+.-]*://|file:/", path)
    if filesystem is None:
        filesystem, path = pyarrow.fs.FileSystem.from_uri(path) if has_scheme else (pyarrow.fs.LocalFileSystem(), path)
    elif not isinstance(filesystem, pyarrow.fs.FileSystem):
        from fsspec.implementations.local import LocalFileSystem

        path, is_local = filesystem._strip_protocol(path), isinstance(filesystem, LocalFileSystem)
        handler = pyarrow.fs.FSSpecHandler(filesystem)
        filesystem = pyarrow.fs.LocalFileSystem() if is_local else pyarrow.fs.PyFileSystem(handler)
    elif has_scheme:
        raise ValueError(f"With a file system of pyarrow's, give the path without its scheme, unlike {path!r}.")
    if isinstance(filesystem, pyarrow.fs.LocalFileSystem):
        path = os.path.join(os.getcwd(), os.path.expanduser(path))
    return filesystem, path.rstrip("/") or "/"


def is_data(relative_path: str) -> bool:
    """As in Spark, a name that starts with `_` or `.` is no data, unless it is that of a Hive folder."""
    *folders, name = relative_path.split("/")
    is_hidden = any(it.startswith(".") or (it.startswith("_") and "=" not in it) for it in folders)
    return not (is_hidden or name.startswith(("_", ".")) or name.endswith("_$folder$"))


def values_in(path: str) -> dict[str, str | None]:
    pairs = (folder.split("=", 1) for folder in path.split("/")[:-1] if "=" in folder)
    text_of = partial(unquote, errors="strict")
    try:
        return {text_of(name): None if value == NULL_IN_PATH else text_of(value) for name, value in pairs}
    except UnicodeDecodeError:
        raise ValueError(f"A Hive folder of {path} has escapes that are not UTF-8. Rename it.") from None


def folder_for(name: str, value: str | None) -> str:
    if value == NULL_IN_PATH:
        raise ValueError(f"The column {name!r} has the value {value!r}, which a folder's name would turn into a null.")
    escaped = re.sub(r"^\.", "%2E", quote(name, safe=""))
    return f"{escaped}={NULL_IN_PATH if value is None else quote(value, safe='')}"
