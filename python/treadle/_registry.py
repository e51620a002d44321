"""The cluster's registry: a small, linearizable table on which shared names are built.

Every call blocks, and raises `RegistryError` within 30 s if no majority of the voters answers. A write whose error
says `is_outcome_unknown` may have happened or may still happen, but only while its key has the version that it expects.
"""

from __future__ import annotations

from typing import NamedTuple

from treadle import _native

# The version of a key that has no entry.
ABSENT = 0


class Entry(NamedTuple):
    key: str
    # Greater than that of every earlier write, to whatever key, so it can serve as a fencing epoch.
    version: int
    value: bytes


class Outcome(NamedTuple):
    """Whether a write happened, and the entry that its key had just afterwards, in either case."""

    succeeded: bool
    entry: Entry | None


def get(key: str) -> Entry | None:
    return next((Entry(*row) for row in _native.registry_read(key, False)), None)


def list_entries(prefix: str) -> list[Entry]:
    """Returns the entries whose keys begin with `prefix`, as they were at one moment, in the order of their keys."""
    return [Entry(*row) for row in _native.registry_read(prefix, True)]


def compare_and_set(key: str, expected: int, value: bytes) -> Outcome:
    version, found = _native.registry_write(key, expected, value)
    return _conflict(found) if version is None else Outcome(True, Entry(key, version, value))


def delete(key: str, expected: int) -> Outcome:
    version, found = _native.registry_write(key, expected, None)
    return _conflict(found) if version is None else Outcome(True, None)


def _conflict(found: tuple[str, int, bytes] | None) -> Outcome:
    return Outcome(False, None if found is None else Entry(*found))
