"""Values that stand for a folder, and would take a reader's missing folder for an empty one.

Zarr reads a missing chunk as fill values. partd, through which Dask shuffles, reads a missing file as no rows.
"""

from __future__ import annotations

import copy
import functools
import os
import weakref
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from treadle import _native
from treadle._serialization.imports import import_module
from treadle.exceptions import UnsupportedError

# The folders of the arrays that this process has had written. A copy that was sent with the job's files is out of date.
changed_arrays: set[str] = set()
# The shuffles' folders to which each running attempt has added rows.
_appended: weakref.WeakKeyDictionary[_native.Task, set[str]] = weakref.WeakKeyDictionary()


class _Chunk(NamedTuple):
    """A file that has been written. A copy of the array that has an older one was made before that write."""

    name: str
    modified: int

    def is_outdated_in(self, folder: str) -> bool:
        modified = _time_of(os.path.join(folder, self.name))
        return modified is not None and modified < self.modified


# One such file of each array, by the array's folder.
_written_chunks: dict[str, _Chunk] = {}


def note_written(folder: str, names: Iterable[str]) -> None:
    for name in names:
        if (modified := _time_of(os.path.join(folder, name))) is not None:
            _written_chunks[os.path.realpath(folder)] = _Chunk(name, modified)
            return


def _time_of(path: str) -> int | None:
    try:
        with open(path, "rb") as file:  # NFS may answer a plain `stat` from its cache.
            return os.fstat(file.fileno()).st_mtime_ns // 10**9  # Some mounts keep only whole seconds.
    except OSError:
        return None


def _folder_of(place: Any) -> str:
    return os.path.realpath(Path(getattr(place.store, "root", None) or place.store.path, place.path))


def _reduce_array(array: Any) -> Any:
    if type(array).__name__ != "AsyncArray" or not _is_array_here(array.store_path):
        return None
    places = [place := array.store_path]
    if isinstance(root := getattr(place.store, "root", None), Path) and not root.is_absolute():
        (store := copy.copy(place.store)).root = root.absolute()
        is_changed = os.path.realpath(root / place.path) in changed_arrays
        places = [type(place)(store, place.path), *([] if is_changed else places)]
    chunk = _written_chunks.get(_folder_of(place)) if _written_chunks else None
    if chunk and chunk.is_outdated_in(_folder_of(place)):
        chunk = None  # The array has been replaced here too.
    return _restore_array, (type(array), vars(array), places, chunk)


def _restore_array(kind: Any, state: dict[str, Any], places: list[Any], chunk: _Chunk | None) -> Any:
    array = object.__new__(kind)
    vars(array).update(state, store_path=_restore_place(next(filter(_is_array_here, places), places[0]), chunk))
    return array


def _is_array_here(place: Any) -> bool:
    """Whether the place is in this machine's files or this process's memory, and has an array."""
    fs = getattr(getattr(place.store, "fs", None), "sync_fs", None)
    if type(place.store) is import_module("zarr.storage").LocalStore:
        exists, root = os.path.exists, place.store.root
    elif fs is not None and type(fs).__name__ in ("LocalFileSystem", "MemoryFileSystem"):
        exists, root = fs.exists, place.store.path
    else:
        return False
    return any(exists(os.path.join(root, place.path, name)) for name in ("zarr.json", ".zarray"))


class _Unseen:
    """Stands for an array's place. The array can be described and passed on, but none of its chunks can be named."""

    def __init__(self, place: Any, chunk: _Chunk | None) -> None:
        self._place, self._chunk = place, chunk

    def __getattr__(self, name: str) -> Any:
        return getattr(self._place, name)

    def __reduce__(self) -> tuple[Any, ...]:
        return _restore_place, (self._place, self._chunk)

    def __truediv__(self, _name: str) -> NoReturn:
        raise UnsupportedError(
            f"This process does not see the Zarr array at {self._place}, as the one that sent it does. Keep the array "
            "on a file system that all the nodes share, or in an object store."
        )


def _restore_place(place: Any, chunk: _Chunk | None) -> Any:
    if not _is_array_here(place) or (chunk and chunk.is_outdated_in(_folder_of(place))):
        return _Unseen(place, chunk)
    if chunk:
        _written_chunks[_folder_of(place)] = chunk  # This process may pass the array on.
    return place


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


REDUCERS = {"partd.file": _reduce_shuffle, "zarr.core.array": _reduce_array}
