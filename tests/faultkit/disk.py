"""A small real file system that can fill up, stall or fail its reads."""

import contextlib
import ctypes
import errno
import functools
import os
import select
import struct
import subprocess
import tempfile
import threading
from pathlib import Path

# Ends when its input closes, as it does when we die, so nothing stays frozen or mounted.
_KEEPER = """
mount -o loop "$1" "$2" || exit
rm "$1"; echo done
while read -r action; do fsfreeze "--$action" "$2" && echo done || echo failed; done
fsfreeze --unfreeze "$2" 2>/dev/null; umount --lazy "$2"
"""

# From <linux/fanotify.h>.
_FAN_CLOEXEC, _FAN_NONBLOCK, _FAN_CLASS_CONTENT, _FAN_MARK_ADD, _FAN_MARK_MOUNT = 0x1, 0x2, 0x4, 0x1, 0x10
_FAN_ACCESS_PERM, _FAN_ALLOW, _FAN_DENY, _AT_FDCWD = 0x20000, 0x1, 0x2, -100
_EVENT, _RESPONSE = struct.Struct("IBBHQii"), struct.Struct("iI")


class Disk:
    """Mounted on `path` until it is closed. Give a node a folder in it."""

    def __init__(self, path: Path, size: int) -> None:
        self.path = path
        path.mkdir(parents=True)
        image = path.with_suffix(".image")
        with image.open("wb") as file:
            file.truncate(size)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-O", "^has_journal", image], check=True)
        self._keeper = subprocess.Popen(
            ["sh", "-c", _KEEPER, "keeper", image, path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        )
        self._await_keeper()
        self._reads = _ReadGate(path)

    def fill(self) -> None:
        with (self.path / "filler").open("ab", buffering=0) as filler:
            for step in (1 << shift for shift in range(32, 9, -1)):
                try:
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise

    def stall(self) -> None:
        """Every read and write hangs until `resume`, even a read of what the kernel has cached."""
        self._tell_keeper("freeze")
        self._reads.is_open.clear()

    def fail_reads(self, folder: Path | None = None) -> None:
        """Every read, or every read in `folder`, fails with EPERM until `resume`. The files stay intact."""
        self._reads.failing = (folder or self.path).resolve()

    def resume(self) -> None:
        self._reads.failing = None
        if not self._reads.is_open.is_set():
            self._reads.is_open.set()
            self._tell_keeper("unfreeze")

    def close(self) -> None:
        self._reads.close()
        self._keeper.communicate()
        self.path.rmdir()

    def _tell_keeper(self, action: str) -> None:
        assert self._keeper.stdin
        self._keeper.stdin.write(f"{action}\n".encode())
        self._await_keeper()

    def _await_keeper(self) -> None:
        assert self._keeper.stdout
        if self._keeper.stdout.readline() != b"done\n":
            raise OSError(f"cannot mount, freeze or thaw {self.path}")


class _ReadGate:
    """Has the kernel ask us before each read. It must be there before the files are opened, or they are exempt."""

    def __init__(self, mount: Path) -> None:
        libc = ctypes.CDLL(None, use_errno=True)
        self._group = libc.fanotify_init(_FAN_CLOEXEC | _FAN_NONBLOCK | _FAN_CLASS_CONTENT, os.O_RDONLY | os.O_CLOEXEC)
        flags, mask = _FAN_MARK_ADD | _FAN_MARK_MOUNT, ctypes.c_uint64(_FAN_ACCESS_PERM)
        if self._group < 0 or libc.fanotify_mark(self._group, flags, mask, _AT_FDCWD, bytes(mount)) != 0:
            raise OSError(ctypes.get_errno(), f"cannot watch the reads of {mount}")
        self.failing: Path | None = None
        self.is_open = threading.Event()
        self.is_open.set()
        self._closing = False
        self._thread = threading.Thread(target=self._answer, daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._closing = True
        self.is_open.set()
        self._thread.join()
        os.close(self._group)

    def _answer(self) -> None:
        while not self._closing:
            if select.select([self._group], [], [], 0.1)[0] and self.is_open.wait():
                self._answer_those_waiting()

    def _answer_those_waiting(self) -> None:
        """A reader that is killed takes its question back, before we have read it or after."""
        with contextlib.suppress(BlockingIOError):
            for *_, file, _pid in _EVENT.iter_unpack(os.read(self._group, _EVENT.size * 64)):
                failing = self.failing
                fails = failing and Path(f"/proc/self/fd/{file}").readlink().is_relative_to(failing)
                with contextlib.suppress(FileNotFoundError):
                    os.write(self._group, _RESPONSE.pack(file, _FAN_DENY if fails else _FAN_ALLOW))
                os.close(file)


@functools.cache
def can_make_disks() -> bool:
    if os.geteuid() != 0:
        return False
    with tempfile.TemporaryDirectory() as folder:
        try:
            Disk(Path(folder, "disk"), 8 << 20).close()
        except (OSError, subprocess.CalledProcessError):
            return False
    return True
