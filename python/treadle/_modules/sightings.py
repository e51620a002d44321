"""Records which version of a file a job's workers have imported, where the driver has no such module.

The record is beside the file, under `__pycache__`, so exactly those workers share it that share the file. A version
that is newer than the job may have replaced another on every machine, so it is entered in the other nodes' records too.
"""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Callable, Iterable
from typing import Literal, NamedTuple

_FOLDER = "__pycache__/treadle"
_KEPT_SECONDS = 30 * 24 * 3600

Opinion = Literal["vouches", "objects", "knows no other"]


class Sighting(NamedTuple):
    file: str
    digest: bytes
    edition: str
    began: float  # When the edition's first task was submitted.

    @property
    def record(self) -> str:
        return os.path.join(os.path.dirname(self.file), _FOLDER, self.edition)

    @property
    def entry(self) -> str:
        return f"{self.record}/{os.path.basename(self.file)}.{self.digest.hex()}"

    @property
    def agreement(self) -> str:
        """This file says that the other nodes have been asked."""
        return f"{self.record}/agreed-{os.path.basename(self.entry)}"


def is_first_version(sighting: Sighting, ask_others: Callable[[Sighting], Iterable[Opinion]]) -> bool:
    if (is_first_here := _enter(sighting)) is False:
        return False
    if _is_original(sighting) or os.path.exists(sighting.agreement):
        return True
    is_first = bool(is_first_here)  # With no record, nothing says what the file had before.
    for opinion in ask_others(sighting):
        is_first = opinion == "vouches" or (is_first and opinion != "objects")
        if opinion == "vouches":
            break
    if is_first:
        with contextlib.suppress(OSError):
            _touch(sighting.agreement)
    return is_first


def opinion_of(sighting: Sighting, has_same_code: bool) -> Opinion:
    """Is this node's answer to another. If it does not object, its own workers will refuse any other version."""
    if not os.path.exists(sighting.file) and not os.path.isdir(sighting.record):
        return "knows no other"
    if os.path.exists(sighting.agreement) or (has_same_code and _is_original(sighting)):
        return "vouches"
    return "knows no other" if _enter(sighting) else "objects"


def _is_original(sighting: Sighting) -> bool:
    """`rsync` and `cp -p` keep a file's `st_mtime`."""
    with contextlib.suppress(OSError):
        return os.stat(sighting.file).st_ctime < sighting.began
    return False


def _enter(sighting: Sighting) -> bool | None:
    """Returns whether the record has no other version, or `None` if it cannot be written.

    Each worker adds its entry before it looks for others, so two versions cannot both pass.
    """
    record, name = sighting.record, os.path.basename(sighting.file)
    try:
        if not os.path.isdir(record):
            os.makedirs(record, exist_ok=True)
            _remove_old_records(os.path.dirname(record))
        _touch(sighting.entry)
        return [f"{record}/{it}" for it in os.listdir(record) if it.startswith(f"{name}.")] == [sighting.entry]
    except OSError:
        return None


def _touch(file: str) -> None:
    os.close(os.open(file, os.O_CREAT | os.O_RDONLY, 0o666))


def _remove_old_records(folder: str) -> None:
    for record in list(os.scandir(folder)):
        with contextlib.suppress(OSError):
            if record.is_dir(follow_symlinks=False) and record.stat().st_mtime < time.time() - _KEPT_SECONDS:
                for entry in os.listdir(record):
                    os.unlink(os.path.join(record, entry))
                os.rmdir(record)
