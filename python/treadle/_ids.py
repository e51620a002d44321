"""Ray's classes for ids. Treadle's own calls take and return ids as hex strings, which `hex()` gives."""

from __future__ import annotations

import os
from typing import ClassVar, Self


class _Id(bytes):
    _SIZE: ClassVar[int]

    def __new__(cls, id: bytes) -> Self:
        if len(id) != cls._SIZE:
            raise ValueError(f"A {cls.__name__} has {cls._SIZE} bytes, not {len(id)}.")
        return super().__new__(cls, id)

    @classmethod
    def from_binary(cls, id_bytes: bytes) -> Self:
        return cls(id_bytes)

    @classmethod
    def from_hex(cls, hex_id: str) -> Self:
        return cls(bytes.fromhex(hex_id))

    @classmethod
    def from_random(cls) -> Self:
        return cls(os.urandom(cls._SIZE))

    @classmethod
    def nil(cls) -> Self:
        return cls(b"\xff" * cls._SIZE)

    @classmethod
    def size(cls) -> int:
        return cls._SIZE

    def is_nil(self) -> bool:
        return self == self.nil()

    def binary(self) -> bytes:
        return bytes(self)

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.hex()})"

    __str__ = __repr__


class NodeID(_Id):
    """Identifies one run of one node."""

    _SIZE = 8


class WorkerID(_Id):
    """Identifies a driver or a worker."""

    _SIZE = 12


class JobID(_Id):
    """Identifies a job. It has the same bytes as the id of the job's driver."""

    _SIZE = WorkerID._SIZE


class TaskID(_Id):
    """Identifies a task."""

    _SIZE = 24


class ActorID(_Id):
    """Identifies an actor. It has the same bytes as the id of the actor's constructor."""

    _SIZE = TaskID._SIZE


class PlacementGroupID(_Id):
    """Identifies a placement group."""

    _SIZE = TaskID._SIZE
