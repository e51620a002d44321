"""A node's cache of the code that drivers have shipped. Each archive is unpacked once, in a folder named by its digest.

Workers and zygotes coordinate through byte-range locks on one file, which the kernel releases however a process ends.
Each archive has two bytes. Every process that uses the archive holds a shared lock on the first, and the process that
unpacks the archive holds an exclusive lock on the second.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import time
import zlib
from collections.abc import Callable

# Unused code is kept this long, so that a job whose workers come and go, or that is run again, still finds it.
_KEEP_UNUSED_SECONDS = 60.0
_LOCKS = "locks"
_UNFINISHED = ".part"


class CodeCache:
    def __init__(self, node_folder: str) -> None:
        self._folder = os.path.join(node_folder, "treadle-code")
        # This descriptor is never closed, because closing any descriptor of a file releases all of its locks.
        self._locks: int | None = None
        self._unused_since: dict[str, float] = {}

    def acquire(self, digest: str, unpack: Callable[[str], None]) -> str:
        """Returns the archive's folder, which is kept until this process ends. Only the first user calls `unpack`."""
        if self._locks is None:
            os.makedirs(self._folder, exist_ok=True)
            self._locks = self._open_locks()
        using, folder = _byte_of(digest), os.path.join(self._folder, digest)
        fcntl.lockf(self._locks, fcntl.LOCK_SH, 1, using)
        fcntl.lockf(self._locks, fcntl.LOCK_EX, 1, using + 1)
        try:
            if not os.path.isdir(folder):
                _remove(folder + _UNFINISHED)
                unpack(folder + _UNFINISHED)
                os.rename(folder + _UNFINISHED, folder)
        finally:
            fcntl.lockf(self._locks, fcntl.LOCK_UN, 1, using + 1)
        return folder

    def evict_unused(self, keep_seconds: float = _KEEP_UNUSED_SECONDS) -> None:
        """Removes the archives that every call in the last `keep_seconds` has found unused. Zygotes call this."""
        now, before, self._unused_since = time.monotonic(), self._unused_since, {}
        try:
            locks = self._open_locks()
        except OSError:
            return  # The usual cause is that no code has been shipped to this node.
        try:
            for name in set(os.listdir(self._folder)) - {_LOCKS}:
                if not _try_lock(locks, _byte_of(name)):
                    continue
                if now - before.get(name, now) >= keep_seconds:
                    _discard(os.path.join(self._folder, name))
                else:
                    self._unused_since[name] = before.get(name, now)
        finally:
            os.close(locks)

    def _open_locks(self) -> int:
        return os.open(os.path.join(self._folder, _LOCKS), os.O_RDWR | os.O_CREAT, 0o600)


def _byte_of(name: str) -> int:
    """Returns the archive's first lock byte. A collision only makes two archives wait for, and keep, each other."""
    return 2 * zlib.crc32(name.removesuffix(_UNFINISHED).encode())


def _try_lock(locks: int, byte: int) -> bool:
    try:
        fcntl.lockf(locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
    except OSError:
        return False
    return True


def _discard(folder: str) -> None:
    """Removes a folder. It is renamed first, so that a process which dies meanwhile leaves nothing that looks whole."""
    unfinished = folder.removesuffix(_UNFINISHED) + _UNFINISHED
    with contextlib.suppress(OSError):
        os.rename(folder, unfinished)
    _remove(unfinished)


def _remove(folder: str) -> None:
    if os.path.lexists(folder):
        import shutil

        shutil.rmtree(folder, ignore_errors=True)
