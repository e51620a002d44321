"""A cache of folders that many processes share. Each folder is created once, and is named after what it is made from.

A folder appears only when it is complete, and is never removed while a process uses it. The owner of a cache decides
which of the unused folders to remove, and when.

Processes coordinate through byte-range locks on one file, which the kernel releases however a process ends. Each digest
has two bytes. Every process that uses the folder holds a shared lock on the first, and the process that creates the
folder holds an exclusive lock on the second. If that process is paused, those who wait for it go on to a further byte,
called the next turn, and one of them creates the folder too. The first to finish wins.
"""

from __future__ import annotations

import contextlib
import fcntl
import math
import os
import re
import struct
import time
import zlib
from collections.abc import Callable, Iterable, Iterator

from treadle import _native

_LOCKS = "locks"
_POLL_SECONDS = 0.02
_BYTES_PER_TURN = 2 << 32
# This is the kernel's `struct flock`: the mode, whence, the start, the length and the holder's pid.
_FLOCK = struct.Struct("hhqqi4x")


class FolderCache:
    def __init__(self, path: str) -> None:
        self.path = path
        # This descriptor is never closed, because closing any descriptor of a file releases all of its locks.
        self._locks: int | None = None
        self._bytes_in_use: set[int] = set()

    def acquire(self, digest: str, create: Callable[[str], None], deadline: float = math.inf) -> str:
        """Returns the digest's folder, which is kept until this process ends. Only the first user calls `create`.

        Raises `TimeoutError` if another process is still creating the folder when `time.monotonic` reaches `deadline`.
        """
        if self._locks is None:
            os.makedirs(self.path, exist_ok=True)
            self._locks = self._open_locks()
            _native.note_own_descriptor(self._locks)
        using, folder = _byte_of(digest), os.path.join(self.path, digest)
        _lock(self._locks, fcntl.LOCK_SH, using, deadline)
        self._bytes_in_use.add(using)
        turn = 0
        while not os.path.isdir(folder):
            creating = using + 1 + turn * _BYTES_PER_TURN
            if _try_lock(self._locks, fcntl.LOCK_EX, creating):
                try:
                    if not os.path.isdir(folder):
                        self._create(digest, create, turn)
                finally:
                    fcntl.lockf(self._locks, fcntl.LOCK_UN, 1, creating)
            elif _is_holder_paused(self._locks, creating):
                turn += 1
            elif time.monotonic() >= deadline:
                raise TimeoutError
            else:
                time.sleep(_POLL_SECONDS)
        return folder

    def _create(self, digest: str, create: Callable[[str], None], turn: int) -> None:
        ending = f"+{turn}" if turn else ""
        for name in self.names():
            if name.startswith(f"{digest}.") and "".join(name.partition("+")[1:]) == ending:
                self.remove(name)
        # Each attempt has its own folder, because the children of a process that was killed may still be writing.
        unfinished, folder = self._unfinished_path(digest) + ending, os.path.join(self.path, digest)
        try:
            create(unfinished)
            if not os.path.isdir(folder):  # An empty folder would be replaced while it is in use.
                os.rename(unfinished, folder)
        except Exception:
            if not os.path.isdir(folder):  # Otherwise a process with another turn has won.
                raise
        finally:
            _remove_tree(unfinished)

    def names(self) -> list[str]:
        """Lists the folders, including those that are unfinished."""
        try:
            return [entry.name for entry in os.scandir(self.path) if entry.is_dir()]
        except OSError:
            return []  # The usual cause is that nothing has been cached yet.

    def unused(self, names: Iterable[str]) -> Iterator[str]:
        """Yields each of `names` that no process uses. No process can start to use it until the next is asked for."""
        try:
            locks = self._open_locks() if self._locks is None else self._locks
        except OSError:
            return
        try:
            for name in names:
                byte = _byte_of(name)
                if byte not in self._bytes_in_use and _try_lock(locks, fcntl.LOCK_EX, byte):
                    try:
                        yield name
                    finally:
                        fcntl.lockf(locks, fcntl.LOCK_UN, 1, byte)
        finally:
            if self._locks is None:
                os.close(locks)

    def remove(self, name: str) -> None:
        """Removes a folder. It is renamed first, so that an interrupted removal leaves nothing that looks whole."""
        unfinished = self._unfinished_path(name)
        with contextlib.suppress(OSError):
            os.rename(os.path.join(self.path, name), unfinished)
        _remove_tree(unfinished)

    def _unfinished_path(self, name: str) -> str:
        return os.path.join(self.path, f"{digest_of(name)}.{os.urandom(8).hex()}")

    def _open_locks(self) -> int:
        return os.open(os.path.join(self.path, _LOCKS), os.O_RDWR | os.O_CREAT, 0o600)


def is_unfinished(name: str) -> bool:
    return name != digest_of(name)


def digest_of(name: str) -> str:
    """Returns a folder's name without the ending that it has while it is being created or removed."""
    return re.sub(r"\.[0-9a-f]{16}(\+\d+)?$", "", name)


def _byte_of(name: str) -> int:
    """Returns the folder's first lock byte. A collision only makes two folders wait for, and keep, each other."""
    return 2 * zlib.crc32(digest_of(name).encode())


def _lock(locks: int, mode: int, byte: int, deadline: float) -> None:
    if deadline == math.inf:
        fcntl.lockf(locks, mode, 1, byte)
        return
    while not _try_lock(locks, mode, byte):
        if time.monotonic() >= deadline:
            raise TimeoutError
        time.sleep(_POLL_SECONDS)


def _try_lock(locks: int, mode: int, byte: int) -> bool:
    try:
        fcntl.lockf(locks, mode | fcntl.LOCK_NB, 1, byte)
    except OSError:
        return False
    return True


def _is_holder_paused(locks: int, byte: int) -> bool:
    *_, pid = _FLOCK.unpack(fcntl.fcntl(locks, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, byte, 1, 0)))
    try:
        with open(f"/proc/{pid}/stat", "rb") as status:
            return status.read().rpartition(b")")[2].split()[0] == b"T"
    except (OSError, IndexError):  # The lock has just been released, or its holder cannot be seen from here.
        return False


def _remove_tree(folder: str) -> None:
    if os.path.lexists(folder):
        import shutil

        shutil.rmtree(folder, ignore_errors=True)
