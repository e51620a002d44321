"""The worker's side of a write: stages the files of one attempt."""

from __future__ import annotations

import contextlib
import io
import mmap
import os
import posixpath
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from pickle import PickleBuffer
from typing import Any

from treadle._output import uploads
from treadle._output.files import StagedFile, StagedRemoval
from treadle._output.folder import Folder
from treadle._output.uploads import StagedUpload
from treadle._runtime_env.task_folder import scratch_folder

Staged = StagedFile | StagedUpload | StagedRemoval

# A larger file waits on disk until it has been uploaded or stored.
_IN_MEMORY_BYTES = 4 << 20


class _Content(tempfile.SpooledTemporaryFile[bytes]):
    """A file that can still be read when its writer has closed it."""

    def close(self) -> None:
        pass

    def __exit__(self, *_exception: object) -> None:
        pass

    def discard(self) -> None:
        super().close()


class Attempt:
    """Use it in a `with` statement. The task then returns `staged` to its caller, and `contents` as another result."""

    def __init__(self) -> None:
        self.staged: list[Staged] = []
        self.contents: list[Any] = []
        self._to_store: list[uploads.Content] = []
        self._to_upload: defaultdict[Folder, list[tuple[str, uploads.Content]]] = defaultdict(list)
        self._clean_ups = contextlib.ExitStack()

    def __enter__(self) -> Attempt:
        return self

    def __exit__(self, error_type: object, *_error: object) -> None:
        with self._clean_ups:
            if error_type is None:
                self.contents = list(map(_bytes_of, self._to_store))
                for folder, files in self._to_upload.items():
                    self.staged[:0] = uploads.stage(folder, files)

    @property
    def size(self) -> int:
        """How many bytes `contents` will take in a store."""
        return sum(memoryview(content).nbytes for content in self.contents)

    def open(self, folder: Folder, target: str, mode: str = "wb", mark: bytes = b"") -> Any:
        """Returns a binary file to write to, in place of the target."""
        content = _Content(_IN_MEMORY_BYTES)
        self._clean_ups.callback(content.discard)
        self._add(folder, target, content, next(it for it in "axw" if it in mode), mark)
        return content

    def take(self, folder: Folder, target: str, source: str) -> None:
        """Takes a file of this machine away as the target's content."""
        self._clean_ups.callback(Path(source).unlink, missing_ok=True)
        self._add(folder, target, Path(source), "w", b"")

    @contextlib.contextmanager
    def stand_in_for(self, folder: Folder) -> Iterator[str]:
        """Gives a private folder of this machine, and then takes each file in it or above it."""
        scratch = self._clean_ups.enter_context(tempfile.TemporaryDirectory(dir=scratch_folder()))
        # A file's name may begin with `../`, so this has as many folders above it as the real one.
        private = Path(scratch, *(".up" for _ in Path(os.path.realpath(folder.path)).parts))
        private.mkdir(parents=True)
        yield str(private)
        for path in sorted(os.path.join(parent, name) for parent, _, names in os.walk(scratch) for name in names):
            self.take(folder, posixpath.join(folder.path, os.path.relpath(path, private)), path)

    def remove(self, folder: Folder, targets: list[str]) -> None:
        self.staged += [StagedRemoval(folder, target) for target in targets]

    def _add(self, folder: Folder, target: str, content: uploads.Content, kind: str, mark: bytes) -> None:
        if kind == "w" and folder.uploads:
            self._to_upload[folder].append((target, content))
        else:
            self.staged.append(StagedFile(folder, target, len(self._to_store), kind, mark if kind == "a" else b""))
            self._to_store.append(content)


def _bytes_of(content: uploads.Content) -> Any:
    with uploads.opened(content) as file:
        if file.seek(0, io.SEEK_END) > _IN_MEMORY_BYTES:
            file.flush()
            return PickleBuffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        file.seek(0)
        return file.read()
