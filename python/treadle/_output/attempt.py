"""The worker's side of a write: stages the files of one attempt."""

from __future__ import annotations

import contextlib
import os
import shutil
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

from treadle._output import uploads
from treadle._output.folder import COPY_BYTES, StagedFile, StagedRemoval, StagingFolder, concurrently
from treadle._output.uploads import StagedUpload
from treadle.exceptions import UnsupportedError

Staged = StagedFile | StagedUpload | StagedRemoval

# A larger file waits for its upload on disk.
_IN_MEMORY_BYTES = 64 << 20


class _Content(tempfile.SpooledTemporaryFile[bytes]):
    """A file that can still be read when its writer has closed it."""

    def close(self) -> None:
        pass

    def __exit__(self, *_exception: object) -> None:
        pass

    def discard(self) -> None:
        super().close()


class Attempt:
    """Use it in a `with` statement, after which `staged` describes what is to be committed if this attempt counts."""

    def __init__(self) -> None:
        self.staged: list[Staged] = []
        self._folders: set[StagingFolder] = set()
        self._to_upload: defaultdict[StagingFolder, list[tuple[str, uploads.Content]]] = defaultdict(list)
        self._clean_ups = contextlib.ExitStack()

    def __enter__(self) -> Attempt:
        return self

    def __exit__(self, error_type: object, *_error: object) -> None:
        with self._clean_ups:
            if error_type is None:
                for folder, files in self._to_upload.items():
                    self.staged[:0] = uploads.stage(folder, files)

    def open(self, folder: StagingFolder, target: str, mode: str = "wb") -> Any:
        """Returns a binary file to write to, in place of the target."""
        kind, fs = next(it for it in "axw" if it in mode), folder.fs
        if kind == "w" and uploads.has_uploads(fs):
            self._to_upload[folder].append((target, content := _Content(_IN_MEMORY_BYTES)))
            self._clean_ups.callback(content.discard)
            return content
        # An encoder writes its byte order mark only at the start of a file, so it must not take this for the start.
        follows = kind == "a" and (any(file.target == target for file in self.staged) or _has_bytes(fs, target))
        path = self._add(folder, target, kind, int(follows))
        # fsspec would create the folder again.
        file = open(path, "wb") if folder.is_local else fs.open(path, "wb")  # noqa: SIM115
        file.write(bytes(follows))
        return file

    def take(self, folder: StagingFolder, target: str, source: str) -> None:
        """Takes a file away as the target's content. If the hidden folder is local, the file must be within it."""
        if folder.is_local:
            os.rename(source, self._add(folder, target, "w", 0))
            return
        self._clean_ups.callback(Path(source).unlink, missing_ok=True)
        if uploads.has_uploads(folder.fs):
            self._to_upload[folder].append((target, Path(source)))
        else:
            with open(source, "rb") as content, self.open(folder, target) as file:
                shutil.copyfileobj(content, file, COPY_BYTES)

    def remove(self, folder: StagingFolder, targets: list[str]) -> None:
        """Stages the removal of those targets that exist."""
        folder.fs.invalidate_cache()
        found = concurrently(folder.fs.exists, targets)
        self.staged += [StagedRemoval(folder, target) for target, exists in zip(targets, found, strict=True) if exists]

    def _add(self, folder: StagingFolder, target: str, kind: str, padding: int) -> str:
        if folder not in self._folders:
            folder.require()
            self._folders.add(folder)
            self._clean_ups.callback(self._withdraw_if_closed, folder)
        self.staged.append(file := StagedFile(folder, folder.new_path(), target, kind, padding))
        return file.path

    def _withdraw_if_closed(self, folder: StagingFolder) -> None:
        """An object store accepts a file for a folder that is gone, so a late attempt clears up after itself."""
        try:
            folder.require()
        except UnsupportedError:
            for file in self.staged:
                if isinstance(file, StagedFile):
                    with contextlib.suppress(OSError):
                        file.folder.fs.rm_file(file.path)
            raise


def _has_bytes(fs: Any, path: str) -> bool:
    fs.invalidate_cache(path)
    return bool(fs.exists(path) and fs.size(path))
