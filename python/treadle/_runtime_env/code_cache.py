"""Where a node keeps the code that drivers have sent it: one folder for each archive, named by its digest.

Workers and zygotes agree through locks on bytes of one file, which the kernel lets go of however a process ends.
Each archive has a byte that its users share, and one for whoever is unpacking it.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import time
import zlib
from collections.abc import Callable

# Long enough that a job whose workers come and go, or that is run again, finds its code still there.
_KEEP_UNUSED_SECONDS = 60.0
_LOCKS = "locks"
_UNFINISHED = ".part"


class CodeCache:
    def __init__(self, node_folder: str) -> None:
        self._folder = os.path.join(node_folder, "treadle-code")
        # Never closed while any lock is wanted: closing one descriptor of a file lets go of them all.
        self._locks: int | None = None
        self._unused_since: dict[str, float] = {}

    def borrow(self, digest: str, unpack: Callable[[str], None]) -> str:
        """The archive's folder, which stays until this process ends. Only the first to ask calls `unpack`."""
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

    def sweep(self, keep_seconds: float = _KEEP_UNUSED_SECONDS) -> None:
        """For a zygote. Removes what every sweep for that long has found unused."""
        now, before, self._unused_since = time.monotonic(), self._unused_since, {}
        try:
            locks = self._open_locks()
        except OSError:
            return  # Most often, nothing has been sent to this node.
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
    """Two archives that shared a byte would only wait for each other, and be kept for each other."""
    return 2 * zlib.crc32(name.removesuffix(_UNFINISHED).encode())


def _try_lock(locks: int, byte: int) -> bool:
    try:
        fcntl.lockf(locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
    except OSError:
        return False
    return True


def _discard(folder: str) -> None:
    """Renames it first, so that a process which dies while removing it leaves nothing that looks complete."""
    unfinished = folder.removesuffix(_UNFINISHED) + _UNFINISHED
    with contextlib.suppress(OSError):
        os.rename(folder, unfinished)
    _remove(unfinished)


def _remove(folder: str) -> None:
    if os.path.lexists(folder):
        import shutil

        shutil.rmtree(folder, ignore_errors=True)
