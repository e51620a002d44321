"""Keeps the writers that were open as a task failed from spoiling the files of its retry.

A flush settles a plain file. Any other writer still has an ending to write, or the whole upload, and cannot be closed,
since later tasks may share it. So it is held, lest a later task free it. It is finished only if it has been written to
since, or if its file is seen to be unchanged.
"""

from __future__ import annotations

import contextlib
import fcntl
import gc
import io
import os
import stat
import sys
from typing import Any

# A larger dictionary is data, not the attributes of a writer.
_MOST_ATTRIBUTES = 256
# Each has a descriptor, so the oldest of more are let go.
_MOST_HELD_ON_DISK = 64


class _OnDisk:
    def __init__(self, file: Any, writers: list[Any]) -> None:
        self.file, self.writers, self._descriptor = file, writers, file.fileno()
        self.name = os.readlink(f"/proc/self/fd/{self._descriptor}")
        # Only a stream never goes back to rewrite a part of its file.
        self._is_stream = any(map(_is_file, writers))
        self._offset, self._stamp = self._look()

    def _look(self) -> tuple[int, tuple[int, int]]:
        status = os.fstat(self._descriptor)
        return os.lseek(self._descriptor, 0, os.SEEK_CUR), (status.st_size, self._is_stream and status.st_mtime_ns)

    def is_stale(self) -> bool:
        offset, stamp = self._look()
        return offset == self._offset and stamp != self._stamp

    def give_up(self) -> None:
        """A later write raises, whichever layer or library makes it."""
        with open(os.devnull, "rb") as unwritable:
            os.dup2(unwritable.fileno(), self._descriptor, inheritable=False)


class _Elsewhere:
    """A file such as a bucket's. A retry's upload may be yet to come, so no look at it could tell."""

    def __init__(self, file: Any, writers: list[Any]) -> None:
        self.file, self.writers = file, sorted(writers, key=lambda it: -len(_layers(it)))
        self.name = getattr(file, "path", None) or type(file).__name__
        self._position = self._look()

    def _look(self) -> int:
        for writer in self.writers:
            with contextlib.suppress(Exception):
                writer.flush()
            with contextlib.suppress(Exception):
                return int(writer.tell())
        return int(self.file.tell())

    def is_stale(self) -> bool:
        return self._look() == self._position

    def give_up(self) -> None:
        _given_up.update((id(it), it) for it in (self.file, *self.writers))
        with contextlib.suppress(AttributeError):
            self.file.closed = True  # An `atexit` function may close it, and fsspec's then uploads nothing.


# These are by the id of the file, or of the writer.
_held: dict[int, _OnDisk | _Elsewhere] = {}
_given_up: dict[int, Any] = {}


def hold(writers: list[Any]) -> None:
    """Takes every open writer, after they have been flushed. Those on disk are judged from now on."""
    for file, above in _by_file(writers):
        with contextlib.suppress(Exception):  # It is no file that a retry could write.
            if _descriptor(file) is None:
                if id(file) not in _held:
                    _held[id(file)] = _Elsewhere(file, above)
            elif _can_spoil(file.fileno(), above):
                _held[id(file)] = _OnDisk(file, above)
    for key in [key for key, it in _held.items() if isinstance(it, _OnDisk)][:-_MOST_HELD_ON_DISK]:
        del _held[key]


def give_up_stale(is_ending: bool) -> None:
    """Until the worker ends, a task may yet write to a file that is elsewhere."""
    for key, held in list(_held.items()):
        with contextlib.suppress(Exception):
            if held.file.closed:
                del _held[key]
            elif (is_ending or isinstance(held, _OnDisk)) and held.is_stale():
                held.give_up()
                del _held[key]
                print(
                    f"The writer of {held.name!r} was open when a task failed, and could spoil a retry's file. What it "
                    "has yet to write is dropped. Close it in the task that writes to it.",
                    file=sys.stderr,
                )


def is_given_up(writer: object) -> bool:
    return id(writer) in _given_up


def has_an_ending(writer: Any) -> bool:
    return bool(_by_file([writer]))


def _by_file(writers: list[Any]) -> list[tuple[Any, list[Any]]]:
    """Groups the writers by the file that they lead to, and leaves out plain files."""
    groups: dict[int, tuple[Any, list[Any]]] = {}
    for writer in writers:
        with contextlib.suppress(Exception):
            layers = _layers(writer)
            files = [it for it in layers if _is_file(it) and (type(it) is io.FileIO or not _is_standard(it))]
            if files and any(type(it).__module__ not in ("_io", "tempfile") for it in layers):
                file = next((it for it in files[::-1] if _descriptor(it) is not None), files[-1])
                if file.writable():
                    groups.setdefault(id(file), (file, []))[1].append(writer)
    return list(groups.values())


def _layers(writer: Any) -> list[Any]:
    """Returns the writer, and then the files that it writes through."""
    layers = [writer]
    for layer in layers:
        members = gc.get_referents(layer)
        attributes = [it for it in members if type(it) is dict and len(it) < _MOST_ATTRIBUTES]
        members += [it for held in attributes for it in held.values()]
        layers += {id(it): it for it in members if _is_file(it) and all(it is not seen for seen in layers)}.values()
    return layers


def _is_file(value: object) -> bool:
    return issubclass(type(value), io.IOBase) and not issubclass(type(value), (io.BytesIO, io.StringIO))


def _is_standard(value: object) -> bool:
    return type(value).__module__.partition(".")[0] in sys.stdlib_module_names


def _descriptor(file: Any) -> int | None:
    with contextlib.suppress(Exception):
        return int(file.fileno())
    return None


def _can_spoil(descriptor: int, writers: list[Any]) -> bool:
    """Processes may share a log to which they append, unless it is one stream."""
    is_shared = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND and not any(
        _is_file(it) and _is_standard(it) for it in writers
    )
    return stat.S_ISREG(os.fstat(descriptor).st_mode) and not is_shared
