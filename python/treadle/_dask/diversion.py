"""Diverts what Dask's writers write to the attempt of the task that runs them."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from typing import Any

from treadle._output.attempt import Attempt
from treadle._output.folder import Folder

current_attempt: ContextVar[Attempt] = ContextVar("current_attempt")


@contextlib.contextmanager
def attempting() -> Iterator[Attempt]:
    with Attempt() as attempt:
        token = current_attempt.set(attempt)
        try:
            yield attempt
        finally:
            current_attempt.reset(token)


class StagingFileSystem:
    """Stands in for a file system in one of Dask's writers."""

    def __init__(self, folder: Folder, byte_order_mark: bytes = b"") -> None:
        self._folder, self._mark = folder, byte_order_mark
        self.sep = folder.fs.sep

    def mkdirs(self, _path: str, exist_ok: bool = False) -> None:
        """Does nothing, because the commit makes the folders."""

    def open(self, target: str, mode: str) -> Any:
        return current_attempt.get().open(self._folder, target, mode, self._mark)
