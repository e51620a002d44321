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
import time
from collections.abc import Iterable
from pathlib import Path

# This script mounts the disk, and freezes it on request. It thaws and unmounts the disk when its input closes, which
# also happens if this process dies.
_MOUNT_SCRIPT = """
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
    """A file system that is mounted on `path` until it is closed. Give a node a folder inside it."""

    def __init__(self, path: Path, size: int) -> None:
        self.path = path
        path.mkdir(parents=True)
        image = path.with_suffix(".image")
        with image.open("wb") as file:
            file.truncate(size)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-O", "^has_journal", image], check=True)
        self._mounter = subprocess.Popen(
            ["sh", "-c", _MOUNT_SCRIPT, "keeper", image, path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        )
        self._await_mounter()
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
        """Makes every read and write hang until `resume`, even a read of data that the kernel has cached."""
        self._tell_mounter("freeze")
        self._reads.is_open.clear()

    def fail_reads(self, folder: Path | None = None) -> None:
        """Makes every read, or every read in `folder`, fail with EPERM until `resume`. The files stay intact."""
        self._reads.failing = (folder or self.path).resolve()

    def hang_reads(self, files: Iterable[Path]) -> None:
        """Makes every read of these files hang until `resume`."""
        self._reads.hanging = {file.resolve() for file in files}

    def slow_reads(self, seconds: float) -> None:
        """Makes every read take this much longer."""
        self._reads.delay_s = seconds

    def resume(self) -> None:
        self._reads.failing, self._reads.hanging = None, set()
        if not self._reads.is_open.is_set():
            self._reads.is_open.set()
            self._tell_mounter("unfreeze")

    def close(self) -> None:
        self._reads.close()
        self._mounter.communicate()
        self.path.rmdir()

    def _tell_mounter(self, action: str) -> None:
        assert self._mounter.stdin
        self._mounter.stdin.write(f"{action}\n".encode())
        self._await_mounter()

    def _await_mounter(self) -> None:
        assert self._mounter.stdout
        if self._mounter.stdout.readline() != b"done\n":
            raise OSError(f"cannot mount, freeze or thaw {self.path}")


class _ReadGate:
    """Uses fanotify to delay or deny reads of a mount. Files that were opened before it was made are not affected."""

    def __init__(self, mount: Path) -> None:
        libc = ctypes.CDLL(None, use_errno=True)
        self._group = libc.fanotify_init(_FAN_CLOEXEC | _FAN_NONBLOCK | _FAN_CLASS_CONTENT, os.O_RDONLY | os.O_CLOEXEC)
        flags, mask = _FAN_MARK_ADD | _FAN_MARK_MOUNT, ctypes.c_uint64(_FAN_ACCESS_PERM)
        if self._group < 0 or libc.fanotify_mark(self._group, flags, mask, _AT_FDCWD, bytes(mount)) != 0:
            raise OSError(ctypes.get_errno(), f"cannot watch the reads of {mount}")
        self.failing: Path | None = None
        self.hanging: set[Path] = set()
        self._unanswered: list[int] = []
        self.delay_s = 0.0
        self.is_open = threading.Event()
        self.is_open.set()
        self._closing = False
        self._thread = threading.Thread(target=self._answer, daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._closing = True
        self.is_open.set()
        self._thread.join()
        for file in [*self._unanswered, self._group]:
            os.close(file)

    def _answer(self) -> None:
        while not self._closing:
            if select.select([self._group], [], [], 0.1)[0] and self.is_open.wait():
                time.sleep(self.delay_s)
                self._answer_those_waiting()
            self._unanswered = [file for file in self._unanswered if not self._answer_unless_hanging(file)]

    def _answer_those_waiting(self) -> None:
        with contextlib.suppress(BlockingIOError):
            events = _EVENT.iter_unpack(os.read(self._group, _EVENT.size * 64))
            self._unanswered += [file for *_, file, _pid in events if not self._answer_unless_hanging(file)]

    def _answer_unless_hanging(self, file: int) -> bool:
        """Answers a pending read. A reader that is killed withdraws its request, which may happen at any point."""
        path, failing = Path(f"/proc/self/fd/{file}").readlink(), self.failing
        if path in self.hanging:
            return False
        fails = failing and path.is_relative_to(failing)
        with contextlib.suppress(FileNotFoundError):
            os.write(self._group, _RESPONSE.pack(file, _FAN_DENY if fails else _FAN_ALLOW))
        os.close(file)
        return True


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
