"""The folder of one output."""

from __future__ import annotations

import os
import posixpath
import re
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

import fsspec
from fsspec import AbstractFileSystem
from fsspec.implementations.arrow import ArrowFSWrapper
from fsspec.implementations.local import LocalFileSystem

T = TypeVar("T")
R = TypeVar("R")

_REQUESTS_AT_ONCE = 8
# This follows the hidden path of what Treadle 0.2 left for a marker, which is no permit.
INTENT_SUFFIX = "-intent"
# A file that is no part of the output has a name that starts so. Most readers skip every `_`, and Daft only `_started`.
SKIPPED_PREFIX = "_started_treadle_"


def concurrently(request: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """Makes a request for each item, several at a time, since a remote file system is mostly waited for."""
    if len(items) < 2:
        return list(map(request, items))
    with ThreadPoolExecutor(_REQUESTS_AT_ONCE) as threads:
        return list(threads.map(request, items))


def absolute(path: str | os.PathLike[str]) -> str:
    """Unlike `abspath`, takes `link/..` as the kernel does. Other links stay, since each machine may have its own."""
    before, up, after = f"{path}/".rpartition("/../")
    return os.path.abspath(f"{os.path.realpath(before + up).rstrip('/')}/{after}" if up else path)


def hidden_path_in(folder: str) -> str:
    return posixpath.join(folder, f".treadle-{uuid.uuid4().hex}")


def is_hidden(path: str) -> bool:
    """Whether the path is one that `hidden_path_in` gave, or is within one, or is a marker or its sign."""
    return bool(re.search(rf"/(\.treadle-|{SKIPPED_PREFIX})[0-9a-f]{{32}}({INTENT_SUFFIX}|\.\w+)?/", f"/{path}/"))


class Folder(NamedTuple):
    fs: Any
    path: str
    uploads: str | None = None
    """If files are staged as uploads, this is the prefix under which the write keeps its notes of them."""
    lists_uploads_by_key: bool = False
    """Whether its server lists the uploads of one whole key, and not those of a folder."""

    @property
    def is_local(self) -> bool:
        return isinstance(self.fs, LocalFileSystem)


def arrow_folder(fs: Any, path: str) -> Folder:
    """Returns a folder of one of pyarrow's file systems. Its wrapper of fsspec's hides their times and their caches."""
    inner = getattr(getattr(fs, "handler", None), "fs", None)
    is_wrapper = isinstance(inner, AbstractFileSystem) and not isinstance(inner, LocalFileSystem)
    return Folder(inner if is_wrapper else ArrowFSWrapper(fs, skip_instance_cache=True), path.rstrip("/"))


def s3fs_like(fs: Any) -> Any:
    """Returns s3fs with the settings of pyarrow's S3, which gives no access to uploads. Some settings have no match."""
    settings = fs.__reduce__()[1][0]
    if settings["role_arn"] or settings["default_metadata"] or settings["proxy_options"]["host"]:
        return None
    if (endpoint := settings["endpoint_override"]) and "://" not in endpoint:
        endpoint = f"{settings['scheme']}://{endpoint}"
    return fsspec.filesystem(
        "s3",
        anon=settings["anonymous"],
        endpoint_url=endpoint or None,
        key=settings["access_key"] or None,
        secret=settings["secret_key"] or None,
        token=settings["session_token"] or None,
        use_ssl=settings["scheme"] != "http",
        client_kwargs={"region_name": settings["region"] or None, "verify": settings.get("tls_ca_file_path") or None},
        config_kwargs={"s3": {"addressing_style": "virtual" if settings["force_virtual_addressing"] else "auto"}},
    )
