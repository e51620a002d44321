"""Keeps the writers that were open as a task failed from spoiling the files of its retry.

A flush settles a plain file. Any other writer still has an ending to write, or the whole upload, and cannot be closed,
since later tasks may share it. So it is held, lest a later task free it. It is finished only if it has been written to
since, or if its file is seen to be unchanged.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import stat
import sys
from typing import Any

from treadle._worker.writers import by_file, descriptor_of, is_file, is_standard, layers_of

# Each has a descriptor, so the oldest of more are let go.
_MOST_HELD_ON_DISK = 64


class _OnDisk:
    def __init__(self, file: Any, writers: list[Any]) -> None:
        self.file, self.writers, self._descriptor = file, writers, file.fileno()
        self.name = os.readlink(f"/proc/self/fd/{self._descriptor}")
        # Only a stream never goes back to rewrite a part of its file.
        self._is_stream = any(map(is_file, writers))
        self._offset, self._stamp = self._look()

    def _look(self) -> tuple[int, tuple[int, int]]:
        status = os.fstat(self._descriptor)
        return os.lseek(self._descriptor, 0, os.SEEK_CUR), (status.st_size, self._is_stream and status.st_mtime_ns)

    def is_stale(self) -> bool:
        offset, stamp = self._look()
        return offset == self._offset and stamp != self._stamp

    def give_up(self) -> None:
        make_unwritable(self._descriptor)


class _Elsewhere:
    """A file such as a bucket's. A retry's upload may be yet to come, so no look at it could tell."""

    def __init__(self, file: Any, writers: list[Any]) -> None:
        self.file, self.writers = file, sorted(writers, key=lambda it: -len(layers_of(it)))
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
    for file, above in by_file(writers):
        with contextlib.suppress(Exception):  # It is no file that a retry could write.
            if descriptor_of(file) is None:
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


def make_unwritable(descriptor: int) -> None:
    """A later write raises, whichever layer or library makes it."""
    with open(os.devnull, "rb") as unwritable:
        os.dup2(unwritable.fileno(), descriptor, inheritable=False)


def is_held(file: object) -> bool:
    return id(file) in _held


def is_given_up(writer: object) -> bool:
    return id(writer) in _given_up


def has_an_ending(writer: Any) -> bool:
    return bool(by_file([writer]))


def _can_spoil(descriptor: int, writers: list[Any]) -> bool:
    """Processes may share a log to which they append, unless it is one stream."""
    is_shared = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND and not any(
        is_file(it) and is_standard(it) for it in writers
    )
    return stat.S_ISREG(os.fstat(descriptor).st_mode) and not is_shared
