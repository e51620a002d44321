"""The files that are staged among a task's results, and how each is committed.

A task calls `commit`, which does only what cannot be done late, and says whether that was enough. If it was not, the
caller calls `commit_once`.
"""

from __future__ import annotations

import contextlib
import posixpath
from collections.abc import Sequence
from typing import Any, NamedTuple

from treadle._output import permits, placing
from treadle._output.folder import Folder
from treadle._output.permits import Permits

# The bytes of each file of one attempt.
Contents = Sequence[Any]


class StagedFile(NamedTuple):
    folder: Folder
    target: str
    number: int
    """The file's place in its attempt's contents."""
    mode: str = "w"
    """`"w"`, `"x"` or `"a"`, as for `open`."""
    mark: bytes = b""
    """What the content may begin with, such as a byte order mark, that belongs only at the start of the target."""

    def commit(self, contents: Contents, granted: Permits) -> bool:
        permit = _held_for(self.target, granted)
        return self.mode == "w" and permit is not None and placing.place(contents[self.number], self.target, permit)

    def commit_once(self, contents: Contents) -> None:
        fs, content = self.folder.fs, memoryview(contents[self.number])
        fs.makedirs(posixpath.dirname(self.target), exist_ok=True)
        if self.mode == "x" and fs.exists(self.target):
            raise FileExistsError(self.target)
        if self.mark and content[: len(self.mark)] == self.mark and fs.exists(self.target) and fs.size(self.target):
            content = content[len(self.mark) :]
        with fs.open(self.target, "ab" if self.mode == "a" else "wb") as target:
            target.write(content)


class StagedRemoval(NamedTuple):
    """A file that is to be deleted if it exists."""

    folder: Folder
    target: str

    def commit(self, _contents: Contents, granted: Permits) -> bool:
        if not (self.folder.uploads or _held_for(self.target, granted)):
            return False  # This process may not see what the caller does.
        self.folder.fs.invalidate_cache(self.target)
        return not self.folder.fs.exists(self.target)

    def commit_once(self, _contents: Contents) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.folder.fs.rm_file(self.target)


def _held_for(target: str, granted: Permits) -> str | None:
    permit = granted.get(posixpath.dirname(target))
    return permit if permit and permits.is_held(permit) else None
