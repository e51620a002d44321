"""Records which version of a file a job's workers have imported, where the driver has no such module.

The record is beside the file, under `__pycache__`, so exactly those workers share it that share the file. A version
that is newer than the job may have replaced another on every machine, so it is entered in the other nodes' records too.
Any other is told to one more machine, so that the record outlasts this one.
"""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Iterable
from typing import Literal, NamedTuple, Protocol

_FOLDER = "__pycache__/treadle"
_KEPT_SECONDS = 30 * 24 * 3600

Opinion = Literal["vouches", "objects", "knows no other"]
# A version may be imported here, no other node objects to it, or another machine has imported it.
_Kind = Literal["taken", "agreed", "heard"]


class Sighting(NamedTuple):
    file: str
    digest: bytes
    edition: str
    began: float  # When the edition's first task was submitted.

    @property
    def record(self) -> str:
        return os.path.join(os.path.dirname(self.file), _FOLDER, self.edition)

    def entry(self, kind: _Kind) -> str:
        return f"{self.record}/{kind}-{os.path.basename(self.file)}.{self.digest.hex()}"


class Others(Protocol):
    def ask(self, sighting: Sighting) -> Iterable[Opinion]: ...
    def tell(self, sighting: Sighting) -> None: ...


def is_first_version(sighting: Sighting, others: Others | None) -> bool:
    is_news = not os.path.exists(sighting.entry("taken"))
    if (is_first_here := _enter(sighting, "taken")) is False:
        return False
    if _is_original(sighting):
        if others and is_news and is_first_here:
            others.tell(sighting)
        return True
    if os.path.exists(sighting.entry("agreed")):
        return True
    # With no record, nothing says what the file had before.
    is_first = bool(is_first_here) and not _has_other(sighting, "heard")
    for opinion in others.ask(sighting) if others else ():
        is_first = opinion == "vouches" or (is_first and opinion != "objects")
        if opinion == "vouches":
            break
    if is_first:
        _enter(sighting, "agreed")
    return is_first


def opinion_of(sighting: Sighting, has_same_code: bool) -> Opinion:
    """Is this node's answer to another. If it does not object, its own workers will refuse any other version."""
    if not os.path.exists(sighting.file) and not os.path.isdir(sighting.record):
        return "knows no other"
    if os.path.exists(sighting.entry("agreed")) or (has_same_code and _is_original(sighting)):
        return "vouches"
    return "knows no other" if _enter(sighting, "taken") and not _has_other(sighting, "heard") else "objects"


def hear(sighting: Sighting) -> bool:
    """Keeps what another machine has imported, in case that is lost. Returns whether this one could."""
    return os.path.exists(sighting.file) and _enter(sighting, "heard") is not None


def _is_original(sighting: Sighting) -> bool:
    """`rsync` and `cp -p` keep a file's `st_mtime`."""
    with contextlib.suppress(OSError):
        return os.stat(sighting.file).st_ctime < sighting.began
    return False


def _enter(sighting: Sighting, kind: _Kind) -> bool | None:
    """Returns whether the record has no other version, or `None` if it cannot be written.

    Each worker adds its entry before it looks for others, so two versions cannot both pass.
    """
    try:
        if not os.path.isdir(record := sighting.record):
            os.makedirs(record, exist_ok=True)
            _remove_old_records(os.path.dirname(record))
        os.close(os.open(sighting.entry(kind), os.O_CREAT | os.O_RDONLY, 0o666))
        return not _has_other(sighting, kind)
    except OSError:
        return None


def _has_other(sighting: Sighting, kind: _Kind) -> bool:
    own = os.path.basename(sighting.entry(kind))
    prefix = own.removesuffix(sighting.digest.hex())
    return any(it.startswith(prefix) and it != own for it in os.listdir(sighting.record))


def _remove_old_records(folder: str) -> None:
    for record in list(os.scandir(folder)):
        with contextlib.suppress(OSError):
            if record.is_dir(follow_symlinks=False) and record.stat().st_mtime < time.time() - _KEPT_SECONDS:
                for entry in os.listdir(record):
                    os.unlink(os.path.join(record, entry))
                os.rmdir(record)
