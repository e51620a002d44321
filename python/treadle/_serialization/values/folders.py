"""Values that stand for a folder, and would take whatever a reader has at that path for it.

Zarr reads a missing chunk as fill values. partd, through which Dask shuffles, reads a missing file as no rows.
"""

from __future__ import annotations

import copy
import functools
import os
import weakref
from pathlib import Path
from typing import Any, NamedTuple

from treadle import _native
from treadle._serialization.imports import import_module
from treadle._serialization.values.sites import Site, site_in_memory, site_of
from treadle.exceptions import UnsupportedError

# The folders of the arrays that this process has had written. A copy that was sent with the job's files is out of date.
changed_arrays: set[str] = set()
# The shuffles' folders to which each running attempt has added rows.
_appended: weakref.WeakKeyDictionary[_native.Task, set[str]] = weakref.WeakKeyDictionary()


class _Sent(NamedTuple):
    """Where a Zarr store was for its sender."""

    site: Site
    host: str
    """A node of this machine may be asked what the store holds."""
    folder: str
    relative: str | None
    """Its path from the current folder, if it was opened so."""
    is_shipped: bool
    """Whether that path leads each task to the job's copy of the store."""


def _reduce_store(store: Any) -> Any:
    if (path := _path_of(store)) is None or (site := _site_of(store)) is None:
        return None
    folder, is_in_memory = os.path.realpath(path), _is_in_memory(store)
    is_worker = _native.is_connected() and _native.identity()["is_worker"]
    # A task's result must have the same bytes on every machine that shares the folder.
    has_host = _native.is_connected() and not is_in_memory and not (site.is_remote and is_worker)
    host = import_module("treadle.util").get_node_ip_address() if has_host else ""
    is_changed = any(Path(it).is_relative_to(folder) for it in changed_arrays)
    relative = None if is_in_memory or os.path.isabs(path) or is_changed else path
    is_shipped = (
        relative is not None and not is_worker and _has_working_dir() and Path(folder).is_relative_to(Path.cwd())
    )
    state = vars(store if is_in_memory else _moved(store, str(Path(path).absolute())))
    return _restore_store, (type(store), state, _Sent(site, host, folder, relative, is_shipped))


def _restore_store(kind: Any, state: dict[str, Any], sent: _Sent) -> Any:
    store = object.__new__(kind)
    vars(store).update(state)
    if sent.site.is_at(site := _site_of(store)):
        return store
    if sent.relative is not None and os.path.isdir(sent.relative):
        if sent.is_shipped:
            return _moved(store, sent.relative)
        store = store if site else _moved(store, sent.relative)
    recipe = _restore_store, (kind, state, sent)
    return import_module("treadle._serialization.values.zarr_copies").CheckedCopy(store, *sent[:3], recipe)


def _path_of(store: Any) -> str | None:
    """Returns nothing for a store that is neither in this machine's files nor in this process's `memory://`."""
    if type(store).__name__ == "LocalStore":
        return str(store.root)
    fs = getattr(getattr(store, "fs", None), "sync_fs", None)
    return str(store.path) if type(fs).__name__ in ("LocalFileSystem", "MemoryFileSystem") else None


def _is_in_memory(store: Any) -> bool:
    return hasattr(store, "fs") and type(store.fs.sync_fs).__name__ == "MemoryFileSystem"


def _site_of(store: Any) -> Site | None:
    return site_in_memory(store.path) if _is_in_memory(store) else site_of(_path_of(store) or "")


def _moved(store: Any, path: str) -> Any:
    vars(store := copy.copy(store)).update({"root": Path(path)} if hasattr(store, "root") else {"path": path})
    return store


def _has_working_dir() -> bool:
    return _native.is_connected() and "working_dir" in import_module("treadle").get_runtime_context().runtime_env


def _reduce_shuffle(files: Any) -> Any:
    return _restore_shuffle, (type(files), files.path)


def _restore_shuffle(kind: Any, path: str) -> Any:
    if os.path.isdir(path):
        files = kind(path)
        files.append = functools.partial(_append_once, files)
        return files
    if _native.is_connected() and _native.identity()["is_worker"]:
        raise UnsupportedError(
            f"This shuffle goes through the folder {path} of another machine. Call enable_dask_on_treadle() from "
            "treadle.util.dask before you build the graph, and compute it with that scheduler."
        )
    # A driver only passes it on. The constructor would make the folder, and its machine's workers would then use that.
    files = object.__new__(kind)
    vars(files).update(path=path, _explicitly_given_path=True)
    return files


def _append_once(files: Any, *arguments: Any, **options: Any) -> None:
    """Nothing can take an earlier attempt's rows out of the files again."""
    if (task := _native.current_task()) is not None and files.path not in _appended.setdefault(task, set()):
        try:
            task_id = import_module("treadle").get_runtime_context().get_task_id()
            Path(files.path, f".appended-{task_id}").touch(exist_ok=False)
        except FileExistsError:
            raise UnsupportedError(
                "A task of this shuffle on disk was run again, and would add its rows twice. Call "
                "enable_dask_on_treadle() from treadle.util.dask before you build the graph, and compute it with that."
            ) from None
        _appended[task].add(files.path)
    type(files).append(files, *arguments, **options)


REDUCERS = {"partd.file": _reduce_shuffle, "zarr.storage._local": _reduce_store, "zarr.storage._fsspec": _reduce_store}
