"""The hidden folder of one output, and the files that are staged in it.

The folder is removed when the write has ended. No attempt creates it, so a late one can stage nothing.
"""

from __future__ import annotations

import contextlib
import errno
import glob
import os
import posixpath
import shutil
import stat
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

from fsspec.implementations.local import LocalFileSystem

import treadle
from treadle.exceptions import UnsupportedError

T = TypeVar("T")
R = TypeVar("R")

_PREFIX = ".treadle-"
# An object store has no folders, so this file says that the hidden folder exists.
_MARKER = "open"
COPY_BYTES = 4 << 20
_REQUESTS_AT_ONCE = 8


def concurrently(request: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """Makes a request for each item, several at a time, since a remote file system is mostly waited for."""
    if len(items) < 2:
        return list(map(request, items))
    with ThreadPoolExecutor(_REQUESTS_AT_ONCE) as threads:
        return list(threads.map(request, items))


def absolute(path: str | os.PathLike[str]) -> str:
    """Unlike `abspath`, takes `link/..` as the kernel does. Other links stay, since each machine may have its own."""
    before, up, after = f"{path}/".rpartition("/../")
    return os.path.abspath(f"{os.path.realpath(before + up).rstrip('/')}/{after}" if up else path)


def is_staged(path: str, root: str) -> bool:
    """Whether a path that was found under `root` is a hidden folder there, or is in one."""
    return f"/{_PREFIX}" in f"/{path.removeprefix(root)}"


class StagingFolder(NamedTuple):
    """A hidden folder, inside the output that it is for."""

    fs: Any
    path: str

    @staticmethod
    def inside(fs: Any, output: str) -> StagingFolder:
        return StagingFolder(fs, posixpath.join(output, f"{_PREFIX}{uuid.uuid4().hex}"))

    @property
    def output(self) -> str:
        return posixpath.dirname(self.path)

    @property
    def is_local(self) -> bool:
        return isinstance(self.fs, LocalFileSystem)

    def new_path(self, suffix: str = ".tmp") -> str:
        return posixpath.join(self.path, uuid.uuid4().hex + suffix)

    def create(self) -> None:
        self.fs.makedirs(self.path, exist_ok=True)
        self.fs.pipe_file(posixpath.join(self.path, _MARKER), b"")

    def exists(self) -> bool:
        self.fs.invalidate_cache(self.path)
        return bool(self.fs.exists(posixpath.join(self.path, _MARKER)))

    def require(self) -> None:
        if not self.exists():
            raise UnsupportedError(
                f"The node at {treadle.util.get_node_ip_address()} does not see the folder {self.output} as the rest "
                "of the job does. Write to a file system that all the nodes share, or to an object store."
            )

    def is_own(self) -> bool:
        """Whether the folder exists, and this process may do in it whatever its creator may."""
        return self.exists() and (not self.is_local or os.stat(self.path).st_uid == os.geteuid())

    def close(self) -> None:
        """Makes every attempt fail that has yet to finish staging."""
        with contextlib.suppress(FileNotFoundError):
            self.fs.rm_file(posixpath.join(self.path, _MARKER))

    def remove(self) -> None:
        if self.is_local:
            # The rename comes first, so that an attempt that is still running cannot add a file during the removal.
            with contextlib.suppress(FileNotFoundError):
                os.rename(self.path, closed := f"{self.path}-closed")
                shutil.rmtree(closed, ignore_errors=True)
        else:
            # Some file systems take the path for a pattern, and others take it as it is.
            for path in {self.path, glob.escape(self.path)}:
                with contextlib.suppress(FileNotFoundError):
                    self.fs.rm(path, recursive=True)


class StagedFile(NamedTuple):
    """A file that an attempt has written in the hidden folder, and what is to become of it."""

    folder: StagingFolder
    path: str
    target: str
    mode: str = "w"
    """`"w"`, `"x"` or `"a"`, as for `open`."""
    padding: int = 0
    """The number of bytes at the file's start that are no part of the output."""

    def commit(self) -> bool:
        """Commits the file if that can be done in a way that is safe to repeat, and says whether it could."""
        try:
            return self.mode == "w" and self._rename()
        except FileNotFoundError:
            fs = self.folder.fs
            fs.invalidate_cache()
            # The folder is looked at last, since its removal would also have taken the file away.
            if not fs.exists(self.path) and fs.exists(self.target) and self.folder.exists():
                return True
            raise

    def commit_once(self) -> None:
        fs = self.folder.fs
        fs.makedirs(posixpath.dirname(self.target), exist_ok=True)
        if self.mode == "x" and fs.exists(self.target):
            raise FileExistsError(self.target)
        if self.mode == "a" or not self._rename():
            with fs.open(self.path, "rb") as source, fs.open(self.target, "ab" if self.mode == "a" else "wb") as target:
                source.seek(self.padding)
                shutil.copyfileobj(source, target, COPY_BYTES)
            fs.rm_file(self.path)

    def _rename(self) -> bool:
        """Moves the file, unless that would replace a device, a pipe, a link, or a protected or another user's file."""
        fs = self.folder.fs
        fs.invalidate_cache(self.folder.path)
        fs.info(self.path)  # A late commit ends here, before it has made any folder.
        fs.makedirs(posixpath.dirname(self.target), exist_ok=True)
        if not self.folder.is_local:
            # `mv` would take such a name for a pattern, and would move the file into an object store's folder.
            if glob.escape(self.path) != self.path or fs.isdir(self.target):
                return False
            fs.mv(self.path, self.target)
            return True
        with contextlib.suppress(FileNotFoundError):
            old = os.lstat(self.target)
            is_plain = stat.S_ISREG(old.st_mode) and old.st_nlink == 1
            if not (is_plain and old.st_uid == os.geteuid() and old.st_mode & stat.S_IWUSR):
                return False
            shutil.copymode(self.target, self.path)
        try:
            os.rename(self.path, self.target)
        except OSError as error:
            if error.errno != errno.EXDEV:
                raise
            return False
        return True


class StagedRemoval(NamedTuple):
    """A file that is to be deleted. A late repeat could delete a newer file, so this is only ever done once."""

    folder: StagingFolder
    target: str

    def commit(self) -> bool:
        return False

    def commit_once(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.folder.fs.rm_file(self.target)
