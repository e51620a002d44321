"""Records which version of a file a job's workers have imported on this node, where the driver has no such module.

A version that may have come since the job began may have replaced another everywhere, so it is entered in the other
nodes' records too. Any other is told to one more machine, so that the record outlasts this one.
"""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterable
from typing import Literal, NamedTuple, Protocol

from treadle._modules import paths

Opinion = Literal["vouches", "objects", "knows no other", "has another file"]
# A version may be imported here, no other node objects to it, or another node has imported it.
_Kind = Literal["taken", "agreed", "heard"]

folder = ""
"""A worker sets this to its node's folder for the job. Whatever replaced a file could remove a record beside it."""


class Sighting(NamedTuple):
    file: str
    digest: bytes
    edition: int
    began: float  # When the edition's first task was submitted.
    folders: frozenset[bytes]  # The marks of the driver's folders at that time.
    is_of_job: bool  # A folder that a task has put on the path may be its machine's alone.

    def record(self, kind: _Kind) -> str:
        """Returns the folder that has an empty file for each version."""
        import hashlib

        name = hashlib.blake2b(os.fsencode(self.file), digest_size=16).hexdigest()
        return f"{folder}/{self.edition}-{name}-{kind}"

    def is_in(self, kind: _Kind) -> bool:
        return os.path.exists(f"{self.record(kind)}/{self.digest.hex()}")


class Others(Protocol):
    def ask(self, sighting: Sighting) -> Iterable[Opinion]: ...
    def tell(self, sighting: Sighting) -> None: ...


def is_first_version(sighting: Sighting, others: Others) -> bool:
    is_news = not sighting.is_in("taken")
    if (is_first_here := _enter(sighting, "taken")) is False:
        return False
    if _is_original(sighting):
        if is_news:
            _enter(sighting, "agreed")  # A later worker may find the file's folder in doubt.
            others.tell(sighting)
        return True
    if sighting.is_in("agreed"):
        return True
    # With no record, nothing says what the file had before.
    is_first = bool(is_first_here) and not _has_other(sighting, "heard")
    for opinion in others.ask(sighting):
        is_first = opinion == "vouches" or (is_first and opinion != "objects")
        if opinion == "vouches":
            break
    if is_first:
        _enter(sighting, "agreed")
    return is_first


def opinion_of(sighting: Sighting, has_same_code: bool) -> Opinion:
    """Is this node's answer to another. If it knows no other version, its own workers will refuse any."""
    if not (sighting.is_of_job or has_same_code):
        return "has another file"
    if sighting.is_in("agreed") or (has_same_code and _is_original(sighting)):
        return "vouches"
    return "knows no other" if _enter(sighting, "taken") and not _has_other(sighting, "heard") else "objects"


def hear(sighting: Sighting, *_earlier: None) -> None:
    _enter(sighting, "heard")


def _is_original(sighting: Sighting) -> bool:
    return paths.is_unchanged(sighting.file, sighting.began, sighting.folders)


def _enter(sighting: Sighting, kind: _Kind) -> bool | None:
    """Returns whether the record has no other version, or `None` if the node's disk has failed.

    Each worker adds its entry before it looks for others, so two versions cannot both pass.
    """
    try:
        os.makedirs(record := sighting.record(kind), exist_ok=True)
        os.close(os.open(f"{record}/{sighting.digest.hex()}", os.O_CREAT | os.O_RDONLY, 0o600))
    except OSError:
        return None
    return not _has_other(sighting, kind)


def _has_other(sighting: Sighting, kind: _Kind) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return any(it != sighting.digest.hex() for it in os.listdir(sighting.record(kind)))
    return False
