"""Follows the files that a worker's functions have kept open. The kernel lists those on disk.

A plain file is flushed ahead of each result, so no buffer outlives the task that filled it. Every kept file is a debt
until it is closed or its worker has exited, unless it is known that an exit would add nothing to it.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import sys
import tempfile
import weakref
from pathlib import Path
from typing import Any

from treadle import _native
from treadle._worker import doubted_writers, left_work, writers

_SQLITE = b"SQLite format 3\0"
_BESIDE_SQLITE = ("-journal", "-wal", "-shm")
# A descriptor's offset, and the size and the time of its file.
_Look = tuple[int, int, int]


class _Kept:
    """Its references are weak, so that a task can still close a writer by dropping it."""

    def __init__(self, name: str, layers: list[Any], has_an_ending: bool) -> None:
        self.name, self.has_an_ending, self.is_owed = name, has_an_ending, True
        self._layers: list[weakref.ref[Any]] = []
        for layer in layers:
            with contextlib.suppress(TypeError):
                self._layers.append(weakref.ref(layer))
        self._holders: list[int] | None = None

    def layers(self) -> list[Any]:
        return [layer for it in self._layers if (layer := it()) is not None]

    def has_other_layers(self) -> bool:
        """A new wrapper holds a layer, and one that has gone no longer does."""
        before, self._holders = self._holders, [sys.getrefcount(it()) if it() is not None else 0 for it in self._layers]
        return before is not None and before != self._holders


class _OnDisk(_Kept):
    def __init__(self, descriptor: int, layers: list[Any], has_an_ending: bool, scratch: set[str]) -> None:
        super().__init__(os.readlink(f"/proc/self/fd/{descriptor}"), layers, has_an_ending)
        self.descriptor, self.identity = descriptor, _identity(descriptor)
        self._appends = bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND)
        self._has_no_object = not layers
        is_log = (self._appends or self.identity in left_work.log_files()) and not has_an_ending
        self.is_owed = not (is_log or self.name in scratch or (not layers and is_kept_whole(descriptor)))
        self._seen = _look(self.descriptor)

    def is_open(self) -> bool:
        return _identity(self.descriptor) == self.identity

    def settle(self) -> None:
        if not self.has_an_ending:
            for layer in self.layers():
                writers.attempt(layer, layer.flush)
            if self._has_no_object and self._appends:
                writers.flush_c_streams()
        self._seen = _look(self.descriptor)

    def could_spoil(self, after_a_task: bool) -> bool:
        """Whether this has an ending to write, to a file that something else has written since the last result."""
        if not self.has_an_ending or self._appends or self.is_in_doubt():
            return False
        # HDF5 and databases write without moving the offset, so the task's own writes would look like another's.
        offset, size, _ = self._seen
        return self.has_changed() and not (after_a_task and offset == 0 < size)

    def has_changed(self) -> bool:
        return _has_another_writer(self.descriptor, self._seen)

    def is_in_doubt(self) -> bool:
        return any(map(doubted_writers.is_held, self.layers()))


_on_disk: dict[int, _OnDisk] = {}
_uploads: list[_Kept] = []
# Each instance holds its class, so these counts show a new writer without a search of the heap.
_holders_of_upload_classes: list[int] = []
# A repeat opens its earlier attempt's file anew, and may then drop the old writer, whose ending would spoil that.
_held_for_a_repeat: list[Any] = []
# How the files stood that were open as a task last failed, by their descriptors and identities.
_at_a_failure: dict[tuple[int, object], _Look] = {}
_had_files_at_a_failure = False


def review_kept_files(
    descriptors: list[int], has_returned: bool, is_between_results: bool
) -> tuple[str | None, bool, bool]:
    """Implements `Hooks.review_kept_files`."""
    _forget_closed()
    if not is_between_results:
        if _held_for_a_repeat:
            give_up_stale(after_a_task=True)
            _held_for_a_repeat.clear()
            _forget_closed()
        changed = [it.descriptor for it in _on_disk.values() if it.has_other_layers()]
        # A failed task's own files go with its traceback, or are seen after the next task.
        new = [it for it in descriptors if it not in _on_disk and _identity(it)] if has_returned else []
        may_upload = has_returned and _count_upload_holders() != _holders_of_upload_classes
        if changed or new or may_upload:
            _search([*changed, *new])
            _holders_of_upload_classes[:] = _count_upload_holders()
            for kept in (*_on_disk.values(), *_uploads):
                kept.has_other_layers()
        for kept in list(_on_disk.values()):
            with contextlib.suppress(OSError):  # A thread has closed it.
                kept.settle()
    owed = next((it.name for it in (*_on_disk.values(), *_uploads) if it.is_owed), None)
    return owed and ascii(owed), bool(_on_disk or _uploads), not writers.upload_classes()


def guard_kept_files(may_be_a_repeat: bool) -> None:
    """Implements `Hooks.guard_kept_files`."""
    give_up_stale()
    if may_be_a_repeat:
        _held_for_a_repeat[:] = [layer for it in _on_disk.values() if it.has_an_ending for layer in it.layers()]


def give_up_stale(*, after_a_task: bool = False) -> None:
    for kept in list(_on_disk.values()):
        with contextlib.suppress(OSError):
            if kept.has_an_ending and kept.is_open() and kept.could_spoil(after_a_task):
                doubted_writers.make_unwritable(kept.descriptor)
                report_stale(kept.name)


def report_stale(name: str) -> None:
    _native.report_lost_output(
        f"A task had kept {name!a} open, and something else has written that file since, such as the task's rerun. "
        "What it had yet to write is dropped. Close it in the task that writes to it."
    )


def note_failure() -> None:
    """A later task may keep a native writer of this one's, whose file a retry has written meanwhile."""
    global _had_files_at_a_failure
    before = _at_a_failure.copy()
    _at_a_failure.clear()
    _had_files_at_a_failure |= bool(_native.open_outputs())
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if descriptor not in _on_disk and writers.is_a_named_file(descriptor):
                key = descriptor, _identity(descriptor)
                _at_a_failure[key] = before.get(key) or _look(descriptor)


def had_files_at_a_failure() -> bool:
    return _had_files_at_a_failure


def changed_by_others() -> dict[int, str | None]:
    """Lists the descriptors whose files something else has written, and names those that a returned task has kept."""
    changed: dict[int, str | None] = {}
    for descriptor in _native.open_outputs():
        with contextlib.suppress(OSError):  # A thread has closed it.
            kept, at_a_failure = _on_disk.get(descriptor), _at_a_failure.get((descriptor, _identity(descriptor)))
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND:
                continue
            if at_a_failure and _has_another_writer(descriptor, at_a_failure):
                changed[descriptor] = None
            elif kept and kept.is_open() and kept.has_changed():
                changed[descriptor] = kept.name
    return changed


def of_returned_tasks() -> list[Any]:
    """A later task's failure puts none of these writers in doubt."""
    all_layers = [it.layers() for it in (*_on_disk.values(), *_uploads)]
    return [layer for layers in all_layers if not any(map(doubted_writers.is_held, layers)) for layer in layers]


def _forget_closed() -> None:
    for kept in list(_on_disk.values()):
        if not kept.is_open():
            _on_disk.pop(kept.descriptor, None)
    _uploads[:] = [it for it in _uploads if any(not file.closed for file in it.layers()[:1])]


def _search(descriptors: list[int]) -> None:
    found, scratch = writers.all_open(), _scratch_files()
    with_endings = writers.by_file(found)
    plain: dict[int | None, list[Any]] = {}
    for file in found:
        if type(file).__module__ == "_io":
            plain.setdefault(writers.descriptor_of(file), []).append(file)
    above = {writers.descriptor_of(file): [file, *over] for file, over in with_endings}
    natives: list[Any] | None = None
    for descriptor in descriptors:
        with contextlib.suppress(OSError):  # A thread has closed it.
            if not (descriptor in plain or descriptor in above or is_kept_whole(descriptor)):
                if natives is None:
                    natives = writers.native_writers()
                if natives:  # Nothing says which of them has this descriptor.
                    above[descriptor] = natives
                    before = _at_a_failure.pop((descriptor, _identity(descriptor)), None)
                    if before and _has_another_writer(descriptor, before):
                        doubted_writers.make_unwritable(descriptor)
                        continue
            layers = plain.get(descriptor, []) + above.get(descriptor, [])
            _on_disk[descriptor] = _OnDisk(descriptor, layers, descriptor in above, scratch)
    _uploads[:] = [
        _Kept(writers.name_of(file), [file, *over], has_an_ending=True)
        for file, over in with_endings
        if writers.is_an_upload(file) and not file.closed
    ]


def _count_upload_holders() -> list[int]:
    kinds = writers.upload_classes()
    return [len(_uploads), *map(sys.getrefcount, kinds)] if kinds else []


def _scratch_files() -> set[str]:
    """An exit would delete these."""
    closers = writers.instances_of(tempfile._TemporaryFileCloser)  # type: ignore[attr-defined]
    return {os.path.realpath(it.name) for it in closers if it.delete and isinstance(it.name, str)}


def is_kept_whole(descriptor: int) -> bool:
    """SQLite has written what it has committed, and a mapping has no buffer."""
    if (name := os.readlink(f"/proc/self/fd/{descriptor}")).endswith(_BESIDE_SQLITE):
        return True
    with contextlib.suppress(OSError):
        if os.pread(descriptor, len(_SQLITE), 0) == _SQLITE:
            return True
    return os.fsencode(f" {name}\n") in Path("/proc/self/maps").read_bytes()


def _look(descriptor: int) -> _Look:
    status = os.fstat(descriptor)
    return os.lseek(descriptor, 0, os.SEEK_CUR), status.st_size, status.st_mtime_ns


def _has_another_writer(descriptor: int, before: _Look) -> bool:
    now = _look(descriptor)
    return now[0] == before[0] and now != before


def _identity(descriptor: int) -> tuple[int, int] | None:
    """A file that has lost its name is nobody's output."""
    with contextlib.suppress(OSError):
        if (status := os.fstat(descriptor)).st_nlink:
            return status.st_dev, status.st_ino
    return None
