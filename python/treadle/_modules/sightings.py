"""Records which version of a file a job's workers have imported, where the driver has no such module.

The record is beside the file, under `__pycache__`, so exactly those workers share it that share the file.
"""

from __future__ import annotations

import contextlib
import os
import time

_FOLDER = "__pycache__/treadle"
_KEPT_SECONDS = 30 * 24 * 3600


def is_first_version(file: str, digest: bytes, edition: str, began: float) -> bool:
    """Each worker adds its entry before it looks for others, so two versions cannot both pass."""
    folder, name = os.path.split(file)
    record, entry = os.path.join(folder, _FOLDER, edition), f"{name}.{digest.hex()}"
    try:
        if not os.path.isdir(record):
            os.makedirs(record, exist_ok=True)
            _remove_old_records(os.path.dirname(record))
        os.close(os.open(f"{record}/{entry}", os.O_CREAT | os.O_RDONLY, 0o666))
        if [it for it in os.listdir(record) if it.startswith(f"{name}.")] == [entry]:
            return True
    except OSError:  # No task can have generated a file where it cannot write.
        return os.stat(file).st_mtime < began
    return False


def _remove_old_records(folder: str) -> None:
    for record in list(os.scandir(folder)):
        with contextlib.suppress(OSError):
            if record.is_dir(follow_symlinks=False) and record.stat().st_mtime < time.time() - _KEPT_SECONDS:
                for entry in os.listdir(record):
                    os.unlink(os.path.join(record, entry))
                os.rmdir(record)
