"""A marker is an ordinary file or object in an output, which says that a commit has begun there and has not finished.

It holds *entries*, which name the commit's files before they appear. Its *signs* are files beside it, so that nothing
which is written late can bring back a marker that has been removed:

- `.pulse` changes for as long as its write is alive.
- `.void` says that its write may add nothing more.
- `.1`, `.2` and so on have further entries, in a store that cannot append.

Each function here can be repeated, and runs in a process that sees the folder.
"""

from __future__ import annotations

import contextlib
import itertools
import os
import posixpath
import re
from collections.abc import Iterable
from typing import Any, Literal, NamedTuple

from treadle._output import old_markers, permits, placing, uploads
from treadle._output.folder import SKIPPED_PREFIX, Folder, concurrently, is_hidden
from treadle.exceptions import UnfinishedWriteError

_NAME = re.compile(rf"({SKIPPED_PREFIX}[0-9a-f]{{32}})(\.\w+)?")
# A kernel takes a file's time from a clock that moves at least this often.
_FINE_TICK_S = 0.02


class Entry(NamedTuple):
    """| Kind | The write |
    |---|---|
    | `file` | puts the file `name` in place. The detail is the id of its upload, if it has one. |
    | `append` | appends to the file `name`. The detail is the size that this had. |
    | `direct` | writes files whose names only its library knows. |
    | `tasks` | has tasks write those. |
    | `lasting` | has its marker for as long as its query runs. |
    | `noted` | notes its files in Ray Data's checkpoint `name`, whose rerun removes those that do not count. |
    | `overwrite` | removes older files. |
    | `seal` | is recording its rows in a checkpoint. |
    | `unreadable` | is another user's, who has hidden its entries. |
    """

    kind: Literal["file", "append", "direct", "tasks", "lasting", "noted", "overwrite", "seal", "unreadable"]
    name: str = ""
    detail: str = ""


class Marker(NamedTuple):
    folder: Folder
    path: str

    @property
    def is_old(self) -> bool:
        return old_markers.is_one(self.path)


class State(NamedTuple):
    entries: list[Entry]
    pulse: object
    is_void: bool


class Left(NamedTuple):
    """What the write of a marker has left."""

    marker: str
    kinds: set[str]
    """Those of its entries, `untimed` if the store cannot tell which files a `direct` write has changed, and `unfenced`
    if nothing keeps a late request or task of the write from adding a file."""
    files: list[str]
    former_sizes: dict[str, int]
    """These are of the files that it has appended to."""
    checkpoint: str | None
    """Where it has `noted` its files."""


def found_in(folder: Folder) -> list[Marker]:
    """Removes the signs whose markers have gone."""
    names = _names_in(folder)
    for match in filter(None, map(_NAME.fullmatch, names)):
        if match[1] not in names and _read(folder, posixpath.join(folder.path, match[1])) is None:
            with contextlib.suppress(OSError):
                folder.fs.rm_file(posixpath.join(folder.path, match[0]))
    paths = [posixpath.join(folder.path, name) for name in names if "." not in name and _NAME.fullmatch(name)]
    return [Marker(folder, path) for path in sorted(paths + old_markers.found_in(folder, names))]


def place(marker: Marker, entries: list[Entry], permit: str) -> bool:
    return permits.is_held(permit) and placing.place(_encoded(entries), marker.path, permit)


def create(marker: Marker, entries: list[Entry]) -> None:
    marker.folder.fs.pipe_file(marker.path, _encoded(entries))


def extend(marker: Marker, entries: list[Entry], number: int) -> None:
    if not marker.folder.is_local:
        return marker.folder.fs.pipe_file(f"{marker.path}.{number}", _encoded(entries))  # type: ignore[no-any-return]
    with contextlib.suppress(FileNotFoundError), open(os.open(marker.path, os.O_WRONLY | os.O_APPEND), "ab") as file:
        file.write(_encoded(entries))
        file.flush()
        os.fsync(file)


def pulse(marker: Marker, number: int) -> None:
    marker.folder.fs.pipe_file(f"{marker.path}.pulse", b"\0%d" % number)


def check(marker: Marker) -> None:
    """Raises unless the marker's own write may go on."""
    # A marker is removed before its signs, so it is looked for after them.
    if _read(marker.folder, f"{marker.path}.void") is not None or not _is_there(marker.folder, marker.path):
        raise UnfinishedWriteError(
            f"This write to {marker.folder.path} was stopped in its commit. Either another write has taken its place, "
            "because that overwrites the output or this one was silent, or somebody has deleted its marker. Write "
            "again, unless the other write has made that needless."
        )


def state_of(marker: Marker) -> State | None:
    if (entries := _entries_of(marker)) is None:
        return None
    is_void = marker.is_old or _read(marker.folder, f"{marker.path}.void") is not None
    return State(entries, _read(marker.folder, f"{marker.path}.pulse"), is_void)


def void(marker: Marker) -> None:
    """The marker's write adds none of its staged files after this, whatever wakes or arrives later.

    That write enters a file, grants its permit, and then looks for the sign. So it sees the sign, or its permit and its
    upload are found here.
    """
    folder = marker.folder
    if not marker.is_old and _read(folder, f"{marker.path}.void") is None:
        with contextlib.suppress(FileNotFoundError):
            folder.fs.pipe_file(f"{marker.path}.void", b"")
    files = [(_path_of(folder, it), it.detail) for it in _entries_of(marker) or () if it.kind == "file"]
    if folder.is_local:
        permits.revoke_all_in({posixpath.dirname(path) for path, _ in files})
    elif uploads.has_uploads(folder.fs):
        uploads.abort(folder.fs, {path: [upload_id] for path, upload_id in files if upload_id})


def left_by(marker: Marker) -> Left:
    folder, entries = marker.folder, _entries_of(marker) or []
    kinds: set[str] = {entry.kind for entry in entries}
    folder.fs.invalidate_cache()
    named = sorted({_path_of(folder, entry) for entry in entries if entry.kind == "file"})
    files = list(itertools.compress(named, concurrently(lambda path: _is_there(folder, path), named)))
    sizes = {_path_of(folder, entry): int(entry.detail) for entry in entries if entry.kind == "append"}
    grown = {path: size for path, size in sizes.items() if size_of(folder, path) > size}
    can_abort = uploads.has_uploads(folder.fs)
    requested = {_path_of(folder, it) for it in entries if it.kind == "file" and not (can_abort and it.detail)}
    if "direct" in kinds or (not folder.is_local and requested.difference(files)):
        kinds.add("unfenced")
    checkpoint = next((entry.name for entry in entries if entry.kind == "noted"), None)
    if "direct" not in kinds:
        return Left(marker.path, kinds, files, grown, checkpoint)
    changed = _changed_since(marker)
    return Left(marker.path, kinds | {"untimed"} if changed is None else kinds, changed or [], grown, checkpoint)


def tick_of(marker: Marker) -> float:
    """Returns the seconds after which a new file is sure to have a later time than the marker."""
    time = _time_of(marker.folder.fs, marker.path)
    return _FINE_TICK_S if time and time.microsecond else 1.0


def remove(marker: Marker, extensions: int = 0) -> None:
    """A sign that stays means nothing without its marker, and the next write removes it."""
    if marker.is_old:
        return old_markers.remove(marker.folder, marker.path)
    with contextlib.suppress(FileNotFoundError):
        marker.folder.fs.rm_file(marker.path)

    def remove_sign(suffix: object) -> None:
        with contextlib.suppress(OSError):
            marker.folder.fs.rm_file(f"{marker.path}.{suffix}")

    concurrently(remove_sign, ["pulse", "void", *range(1, extensions + 1)])


def without_streams(folder: Folder, paths: Iterable[str]) -> list[str]:
    """Leaves out devices and pipes, which keep no rows, and the system's links, such as `/dev/stdout`."""
    if not folder.is_local:
        return list(paths)
    is_system = folder.path in ("/dev", "/dev/fd", "/proc/self/fd")
    return [path for path in paths if not is_system and (os.path.isfile(path) or not os.path.exists(path))]


def size_of(folder: Folder, path: str) -> int:
    try:
        return int(folder.fs.size(path))
    except FileNotFoundError:
        return 0


def _encoded(entries: Iterable[Entry]) -> bytes:
    """This has no line of text, which a reader of every file in the folder could take for a row."""
    return b"".join(os.fsencode(field) + b"\0" for entry in entries for field in entry)


def _entries_of(marker: Marker) -> list[Entry] | None:
    try:
        if marker.is_old:
            return [Entry("file", name) for name in old_markers.files_of(marker.folder, marker.path)]
        content = marker.folder.fs.cat_file(marker.path)
    except FileNotFoundError:
        return None
    except PermissionError:
        return [Entry("unreadable")]
    for number in () if marker.folder.is_local else itertools.count(1):
        if (extension := _read(marker.folder, f"{marker.path}.{number}")) is None:
            break
        content += extension
    fields = map(os.fsdecode, content.split(b"\0")[:-1])
    return list(map(Entry._make, zip(fields, fields, fields, strict=False)))


def _changed_since(marker: Marker) -> list[str] | None:
    """Both times are from the store's own clock. Returns nothing if it has none."""
    fs = marker.folder.fs
    files = {path: info for path, info in fs.find(marker.folder.path, detail=True).items() if info["type"] == "file"}
    times = {path: info["mtime"] if "mtime" in info else _time_of(fs, path) for path, info in files.items()}
    if (own := fs._strip_protocol(marker.path)) not in times:
        return []
    if None in times.values():
        return None
    return [path for path, time in times.items() if time > times[own] and not is_hidden(path)]


def _time_of(fs: Any, path: str) -> Any:
    with contextlib.suppress(NotImplementedError, FileNotFoundError):
        return fs.modified(path)


def _path_of(folder: Folder, entry: Entry) -> str:
    """A name is relative, since another machine may have the output at another path."""
    return posixpath.join(folder.path, entry.name)


def _names_in(folder: Folder) -> set[str]:
    folder.fs.invalidate_cache(folder.path)
    try:
        paths = os.listdir(folder.path) if folder.is_local else folder.fs.ls(folder.path, detail=False)
    except (FileNotFoundError, NotADirectoryError):
        return set()
    return set(map(posixpath.basename, paths))


def _is_there(folder: Folder, path: str) -> bool:
    folder.fs.invalidate_cache(path)
    return os.path.lexists(path) if folder.is_local else bool(folder.fs.exists(path))


def _read(folder: Folder, path: str) -> bytes | None:
    """Returns nothing if the file is missing. For another user's, this is something that changes with it."""
    try:
        try:
            return bytes(folder.fs.cat_file(path))
        except PermissionError:
            return str(folder.fs.modified(path)).encode()
    except (FileNotFoundError, NotADirectoryError):
        return None
