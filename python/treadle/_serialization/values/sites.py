"""Says which folder a path leads to, in terms that can be compared between machines."""

from __future__ import annotations

import os
import re
from pathlib import Path
from typing import NamedTuple

# No other machine has such a file system, unless it is exported. One of another kind is known by its source.
_OF_ONE_MACHINE = re.compile(
    r"ext\d|xfs|btrfs|zfs|f2fs|bcachefs|tmpfs|ramfs|rootfs|overlay|squashfs|erofs|.*fat|ntfs.*"
)
# The top folders of unrelated disks have the same low numbers.
_LAST_COMMON_INODE = 256


class Site(NamedTuple):
    disk: str
    path: str
    """This is from the top of the disk, and not from where that is mounted."""
    inode: int = 0
    is_remote: bool = False

    def is_at(self, other: Site | None) -> bool:
        if other is None:
            return False
        # Clients may have several names for one server, and the server has none, but all show its numbers of inodes.
        has_same_inode = (self.is_remote or other.is_remote) and self.inode == other.inode > _LAST_COMMON_INODE
        return has_same_inode or (self.disk, self.path) == (other.disk, other.path)


def site_of(folder: str | os.PathLike[str]) -> Site | None:
    """Returns nothing if there is no such folder."""
    if not os.path.isdir(path := os.path.realpath(folder)):
        return None
    mounts = [_fields_of(line) for line in Path("/proc/self/mountinfo").read_bytes().splitlines()]
    above = [fields for fields in mounts if f"{path}/".startswith(f"{fields[4].rstrip('/')}/")]
    status = os.stat(path)
    device = f"{os.major(status.st_dev)}:{os.minor(status.st_dev)}"
    # A later mount hides an earlier one, even from further up.
    mount = max(reversed(above), key=lambda fields: (fields[2] == device, len(fields[4])), default=None)
    if mount is None:  # The top of a chroot need not be a mount.
        return Site(f"{_boot()} {device}", path)
    kind, source = mount[mount.index("-", 6) + 1 :][:2]
    is_remote = not _OF_ONE_MACHINE.fullmatch(kind)
    within = os.path.normpath(os.path.join(mount[3], os.path.relpath(path, mount[4])))
    return Site(f"{kind} {source}" if is_remote else f"{_boot()} {device}", within, status.st_ino, is_remote)


def site_in_memory(path: str) -> Site:
    return Site(f"{_boot()} {os.readlink('/proc/self/ns/pid')} {os.getpid()}", path)


def _boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def _fields_of(line: bytes) -> list[str]:
    return [
        os.fsdecode(re.sub(rb"\\([0-7]{3})", lambda it: bytes([int(it[1], 8)]), field)) for field in line.split(b" ")
    ]
