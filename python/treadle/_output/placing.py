"""Puts a whole file in place on a file system, open to exactly those who could read it after a direct write."""

from __future__ import annotations

import contextlib
import errno
import os
import stat
import uuid
from collections.abc import Iterator
from typing import Any

from treadle._output.folder import SKIPPED_PREFIX


def place(content: Any, target: str, permit: str) -> bool:
    """Returns false, and has changed nothing, if the permit has gone or only a direct write would do."""
    try:
        old = os.lstat(target) if os.path.lexists(target) else None
        if old is not None and not _can_be_replaced(old):
            return False
        _place(content, target, permit, old)
    except OSError as error:
        # The last two are for a target that is mounted by itself, as in a container.
        if error.errno not in (errno.ENOENT, errno.ESTALE, errno.EPERM, errno.EACCES, errno.EBUSY, errno.EXDEV):
            raise
        return False
    return True


def _can_be_replaced(old: os.stat_result) -> bool:
    """A device, a pipe, a link, and a protected or another user's file cannot."""
    is_plain = stat.S_ISREG(old.st_mode) and old.st_nlink == 1
    return is_plain and old.st_uid == os.geteuid() and bool(old.st_mode & stat.S_IWUSR)


def _place(content: Any, target: str, permit: str, old: os.stat_result | None) -> None:
    interim = os.path.join(permit, SKIPPED_PREFIX + uuid.uuid4().hex)
    try:
        descriptor, is_named = os.open(permit, os.O_WRONLY | os.O_TMPFILE, 0o666), False
    except OSError:  # NFS, for one, has no files without names.
        descriptor, is_named = os.open(interim, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666), True
    with open(descriptor, "wb") as file:
        # The caller has made the permit, which so has the group that a new file of the caller's would get.
        if (group := (old or os.stat(permit)).st_gid) != os.fstat(descriptor).st_gid:
            os.fchown(descriptor, -1, group)
        if old is not None:
            _copy_attributes(target, descriptor)
            os.fchmod(descriptor, old.st_mode & 0o777)
        file.write(content)
        file.flush()
        os.fsync(descriptor)  # A power cut could otherwise keep the new name and not the bytes.
        if not is_named:
            with _opened("/proc/self/fd") as descriptors:
                with contextlib.suppress(FileExistsError):
                    return os.link(str(descriptor), f"{permit}/../{os.path.basename(target)}", src_dir_fd=descriptors)
                os.link(str(descriptor), interim, src_dir_fd=descriptors)
    return os.rename(interim, target)


@contextlib.contextmanager
def _opened(folder: str) -> Iterator[int]:
    """`os.link` follows its source's link only if it is given a folder's descriptor."""
    descriptor = os.open(folder, os.O_PATH)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _copy_attributes(source: str, descriptor: int) -> None:
    """The access list is among these. The new file may have inherited one that the old file did not have."""
    old, new = _attributes_of(source), _attributes_of(descriptor)
    for name in new.keys() - old.keys():
        os.removexattr(descriptor, name)
    for name, value in old.items() - new.items():
        os.setxattr(descriptor, name, value)


def _attributes_of(file: str | int) -> dict[str, bytes]:
    try:
        return {name: os.getxattr(file, name) for name in os.listxattr(file)}
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
        return {}
