"""Keeps the attempts of a task that writes files away from the files' real names.

A task may run twice, and an attempt that was paused may wake long after the job has ended. So each attempt writes under
names of its own, in a hidden folder, and a step that runs only once moves the accepted attempt's files into place. The
hidden folder is removed when the graph has been computed. No attempt creates it, so a late one can write nothing.
"""

from __future__ import annotations

import contextlib
import glob
import os
import posixpath
import shutil
import stat
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from typing import Any, NamedTuple

from fsspec.implementations.local import LocalFileSystem
from fsspec.implementations.memory import MemoryFileSystem

import treadle
from treadle.exceptions import UnsupportedError

# An object store has no folders, so this file says that the hidden folder exists.
_MARKER = "open"
_COPY_BYTES = 4 << 20


class StagingFolder(NamedTuple):
    """A hidden folder, on the same file system as the output that it is for."""

    fs: Any
    path: str

    @staticmethod
    def inside(fs: Any, output: str) -> StagingFolder:
        if isinstance(fs, MemoryFileSystem):
            raise UnsupportedError(
                "Each process has a memory:// file system of its own, so the output would be lost. Write to a file "
                "system that all the nodes share, or to an object store."
            )
        return StagingFolder(fs, posixpath.join(output, f".treadle-{uuid.uuid4().hex}"))

    def create(self) -> None:
        self.fs.makedirs(self.path, exist_ok=True)
        self.fs.pipe_file(posixpath.join(self.path, _MARKER), b"")

    def exists(self) -> bool:
        self.fs.invalidate_cache(self.path)
        return bool(self.fs.exists(posixpath.join(self.path, _MARKER)))

    def is_own(self) -> bool:
        """Whether the folder exists, and this process may do in it whatever its creator may."""
        is_local = isinstance(self.fs, LocalFileSystem)
        return self.exists() and (not is_local or os.stat(self.path).st_uid == os.geteuid())

    def remove(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.fs.rm_file(posixpath.join(self.path, _MARKER))
        if isinstance(self.fs, LocalFileSystem):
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
    """A file that an attempt has written, and what is to become of it."""

    folder: StagingFolder
    path: str
    target: str
    mode: str
    """`"w"`, `"x"` or `"a"`, as for `open`."""
    padding: int
    """The number of bytes at the file's start that are no part of the output."""

    def commit(self) -> None:
        fs = self.folder.fs
        fs.makedirs(posixpath.dirname(self.target), exist_ok=True)
        if self.mode == "x" and fs.exists(self.target):
            raise FileExistsError(self.target)
        if self.mode == "a" or not self._rename():
            with fs.open(self.path, "rb") as source, fs.open(self.target, "ab" if self.mode == "a" else "wb") as target:
                source.seek(self.padding)
                shutil.copyfileobj(source, target, _COPY_BYTES)
            fs.rm_file(self.path)

    def _rename(self) -> bool:
        """Moves the file, unless that would replace a device, a pipe, a link, or a protected or another user's file."""
        if not isinstance(self.folder.fs, LocalFileSystem):
            # `mv` would take such a name for a pattern, and would move the file into an object store's folder.
            if glob.escape(self.path) != self.path or self.folder.fs.isdir(self.target):
                return False
            self.folder.fs.mv(self.path, self.target)
            return True
        with contextlib.suppress(FileNotFoundError):
            old = os.lstat(self.target)
            is_plain = stat.S_ISREG(old.st_mode) and old.st_nlink == 1
            if not (is_plain and old.st_uid == os.geteuid() and old.st_mode & stat.S_IWUSR):
                return False
            shutil.copymode(self.target, self.path)
        shutil.move(self.path, self.target)
        return True


_staged: ContextVar[list[StagedFile]] = ContextVar("staged")


@contextlib.contextmanager
def collecting() -> Iterator[list[StagedFile]]:
    """Gives a list that receives the files which are staged during the block."""
    token = _staged.set([])
    try:
        yield _staged.get()
    finally:
        _staged.reset(token)


class StagingFileSystem:
    """Stands in for a file system in one of Dask's writers, and diverts each file that is written."""

    def __init__(self, folder: StagingFolder) -> None:
        self._folder = folder
        self.sep = folder.fs.sep

    def mkdirs(self, _path: str, exist_ok: bool = False) -> None:
        """Does nothing, because the commit makes the folders."""

    def open(self, target: str, mode: str) -> Any:
        folder, staged = self._folder, _staged.get()
        if not folder.exists():
            raise UnsupportedError(
                f"The node at {treadle.util.get_node_ip_address()} does not see the folder of {target} as the rest of "
                "the job does. Write to a file system that all the nodes share, or to an object store."
            )
        # An encoder writes its byte order mark only at the start of a file, so it must not take this for the start.
        follows = "a" in mode and (
            any(file.target == target for file in staged) or (folder.fs.exists(target) and folder.fs.size(target) > 0)
        )
        path = posixpath.join(folder.path, f"{uuid.uuid4().hex}.tmp")
        staged.append(StagedFile(folder, path, target, next(it for it in "axw" if it in mode), int(follows)))
        # fsspec would create the folder again.
        file = open(path, "wb") if isinstance(folder.fs, LocalFileSystem) else folder.fs.open(path, "wb")  # noqa: SIM115
        file.write(bytes(follows))
        return file


class Staging:
    """The hidden folders of one graph. Use it in a `with` statement, which creates and removes them.

    This process changes a folder itself if the nodes see what it sees there, as the same user. Otherwise a task does,
    which is never run again, so that the death of its node is an error and never a second commit.
    """

    def __init__(self, folders: Sequence[StagingFolder]) -> None:
        self._folders = folders
        self._left_to_nodes: set[str] = set()
        self._removals = contextlib.ExitStack()

    def __enter__(self) -> Staging:
        with contextlib.ExitStack() as removals:
            for folder in self._folders:
                removals.callback(self._remove, folder)
                with contextlib.suppress(OSError):
                    folder.create()
                if not treadle.get(_IS_OWN.remote(folder)):
                    self._remove(folder)
                    self._left_to_nodes.add(folder.path)
                    self._once(folder, folder.create)
            self._removals = removals.pop_all()
        return self

    def __exit__(self, *_exception: object) -> None:
        self._removals.close()

    def commit(self, files: Sequence[StagedFile]) -> None:
        for file in files:
            self._once(file.folder, file.commit)

    def _remove(self, folder: StagingFolder) -> None:
        with contextlib.suppress(OSError, treadle.exceptions.RayError):
            self._once(folder, folder.remove)

    def _once(self, folder: StagingFolder, step: Callable[[], None]) -> None:
        if folder.path in self._left_to_nodes:
            treadle.get(_CALL_ONCE.remote(step))
        else:
            step()


def _is_own(folder: StagingFolder) -> bool:
    return folder.is_own()


def _call(step: Callable[[], None]) -> None:
    step()


_IS_OWN = treadle.remote(name="find-output")(_is_own)
_CALL_ONCE = treadle.remote(name="commit-output", max_retries=0)(_call)
