"""The folder in which Daft's engine writes one query's files on each worker, until they are staged.

The engine takes only a folder's name, the same on every machine. A name in `/tmp` would be open to other users, and
would outlast a killed job. So each worker has a private folder of its node's open under one agreed descriptor.

The engine also *seals* a task's keys in the query's checkpoint, which says that their rows are written. Those seals are
diverted to the spool too, and are copied to the checkpoint only after the rows have been committed.
"""

from __future__ import annotations

import fcntl
import functools
import os
import posixpath
import shutil
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

from treadle._output.attempt import Attempt, Staged
from treadle._output.folder import Folder
from treadle._runtime_env.task_folder import scratch_folder

_DESCRIPTOR = 900

# The content of each file of some seals, by the number of its checkpoint and its path within that.
Seals = dict[tuple[int, str], bytes]


class Checkpoint(NamedTuple):
    path: str
    io_config: Any

    def has_seals(self) -> bool:
        from daft import CheckpointStore

        return bool(CheckpointStore(self.path, self.io_config).list_checkpoints())


@functools.cache
def open_spools() -> None:
    """A worker calls this as it starts, while it has few descriptors."""
    opened = os.open(tempfile.mkdtemp(dir=scratch_folder()), os.O_PATH)
    if fcntl.fcntl(opened, fcntl.F_DUPFD_CLOEXEC, _DESCRIPTOR) != _DESCRIPTOR:
        raise OSError(f"Daft's worker needs the file descriptor {_DESCRIPTOR}. Open fewer files as workers start.")
    os.close(opened)


class Spool(NamedTuple):
    name: str
    folder: Folder | None
    """The output, unless the caller writes that itself."""
    checkpoints: list[Checkpoint]
    """Those that the query may use. A plan does not say which it does."""

    @property
    def path(self) -> str:
        return f"/proc/self/fd/{_DESCRIPTOR}/{self.name}"

    def target_of(self, path: str) -> str:
        assert self.folder is not None, "only a query with an output has files"
        return posixpath.join(self.folder.path, os.path.relpath(path, self.path))

    def with_seals_diverted(self, plan: Any) -> Any:
        """A plan cannot be edited, but its encoding contains that of its checkpoint."""
        if not self.checkpoints:
            return plan
        decode, (encoding,) = plan.__reduce__()
        for number, checkpoint in enumerate(self.checkpoints):
            encoding = encoding.replace(_encoded(checkpoint.path), _encoded(f"file://{self._seals_path(number)}"))
        return decode(encoding)

    def stage(self, task_id: int, paths: list[str]) -> tuple[list[Staged], list[Any], Seals, int]:
        """Takes away what one task has written. The last value is the size of the contents."""
        with Attempt() as attempt:
            for path in paths:
                assert self.folder is not None, "only a query with an output has files"
                attempt.take(self.folder, self.target_of(path), path)
        seals: Seals = {}
        for number in range(len(self.checkpoints)):
            for seal in Path(self._seals_path(number)).glob(f"*-{task_id}-checkpoint-*"):
                files = filter(Path.is_file, seal.rglob("*"))
                seals |= {(number, str(file.relative_to(seal.parent))): file.read_bytes() for file in files}
                shutil.rmtree(seal)
        return attempt.staged, attempt.contents, seals, attempt.size

    def used_by(self, seals: list[Seals]) -> list[Checkpoint]:
        return [self.checkpoints[number] for number in sorted({number for own in seals for number, _ in own})]

    def copy_to_checkpoints(self, seals: Seals) -> None:
        from daft.daft import io_put

        # A seal counts once it has its manifest.
        for number, name in sorted(seals, key=lambda file: "manifest" in file[1]):
            path = posixpath.join((checkpoint := self.checkpoints[number]).path, name)
            if (parts := path.rpartition("://"))[0] in ("", "file"):
                os.makedirs(os.path.dirname(parts[2]), exist_ok=True)
            io_put(path, seals[number, name], io_config=checkpoint.io_config)

    def _seals_path(self, number: int) -> str:
        return f"{self.path}-seals-{number}"


def _encoded(path: str) -> bytes:
    """This is the kind of store, and then the length of its path, as `bincode` has them."""
    return bytes(4) + len(path.encode()).to_bytes(8, "little") + path.encode()
