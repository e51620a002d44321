"""Tells whether a path has led to the same unchanged file since some moment.

`rsync` and `cp -p` keep a file's `st_mtime`. A release that is renamed or linked into place keeps its files' `st_ctime`
too, so every step of the way counts.
"""

from __future__ import annotations

import contextlib
import errno
import os
import stat
from collections.abc import Iterable, Iterator
from typing import NamedTuple

# Linux's own limit.
_MOST_LINKS = 40

# The folders that this process has found in place, each with the moment since which it had been there.
_in_place: set[tuple[float, bytes]] = set()
_noted: set[tuple[float, str]] = set()


class _Step(NamedTuple):
    path: str
    status: os.stat_result
    parent: os.stat_result

    def mark(self) -> bytes:
        import hashlib

        identity = os.uname().nodename, self.path, self.status.st_dev, self.status.st_ino
        return hashlib.blake2b(ascii(identity).encode(), digest_size=6).digest()


def marks_of(folders: Iterable[object]) -> frozenset[bytes]:
    """Lets another process of this machine tell that these folders, and those above them, are still the same ones."""
    marks = set[bytes]()
    for folder in (it for it in folders if isinstance(it, str)):
        with contextlib.suppress(OSError, ValueError):
            marks.update(step.mark() for step in _way_to(folder))
    return frozenset(marks)


def note_folder_of(file: str, since: float) -> None:
    """Call this before an import, whose new `__pycache__` would put that folder in doubt."""
    if (note := (since, os.path.dirname(file))) not in _noted:
        _noted.add(note)
        is_unchanged(note[1], since, frozenset())


def is_unchanged(path: str, since: float, marks: frozenset[bytes]) -> bool:
    """`marks` are from that moment. When in doubt this says no."""
    with contextlib.suppress(OSError):
        # This goes to the end, so that each folder is noted.
        return False not in [_has_stayed(step, since, marks) for step in _way_to(path)]
    return False


def _has_stayed(step: _Step, since: float, marks: frozenset[bytes]) -> bool:
    """A rename changes both a folder and its new parent. So do new files in each, and only a mark tells which."""
    if not stat.S_ISDIR(step.status.st_mode):
        return step.status.st_ctime < since
    if min(step.status.st_ctime, step.parent.st_ctime) < since:
        _in_place.add((since, step.mark()))
    return (since, mark := step.mark()) in _in_place or mark in marks


def _way_to(path: str) -> Iterator[_Step]:
    """Yields each name that the kernel looks up, those in the targets of links too."""
    folder, left, links = "/" if os.path.isabs(path) else os.getcwd(), path.split("/")[::-1], 0
    while left:
        if (name := left.pop()) in ("", ".", ".."):
            folder = os.path.normpath(os.path.join(folder, name))
            continue
        # The parent is read last, so it shows any rename that has brought this entry.
        yield (step := _Step(here := os.path.join(folder, name), os.lstat(here), os.lstat(folder)))
        if not stat.S_ISLNK(step.status.st_mode):
            folder = here
        elif (links := links + 1) > _MOST_LINKS:
            raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), path)
        else:
            left += (target := os.readlink(here)).split("/")[::-1]
            folder = "/" if os.path.isabs(target) else folder
