"""What the registry holds for the name of a detached actor or group."""

from __future__ import annotations

import json
from collections.abc import Callable
from typing import Literal, NamedTuple

from treadle import _registry

Kind = Literal["actor", "group"]


class Entry(NamedTuple):
    """A name's holder. Its `state` only moves forward.

    - "claimed": its creator is starting a keeper. Nothing runs yet.
    - "kept": `target` belongs to the keeper that counts.
    - "ending": no keeper may go on with it, but an instance may still be running.
    - "ended": the name is free. The keeper stays for a moment, to tell the creator what went wrong.
    """

    key: str
    id: str  # Tells this holder from earlier and later ones of the same name.
    state: Literal["claimed", "kept", "ending", "ended"]
    target: str  # The actor or the group as its keeper knows it. In a claim, it is a record of the creator.
    may_move: bool  # Whether another keeper takes over from a lost one. An actor then runs under a mandate.
    restarts_left: int  # It is negative if there is no limit.
    title: str
    user: str
    interface: str = ""
    job: str = ""  # The keeper's job, over all its lives.
    life: tuple[int, str] = (0, "")
    node: str | None = None  # Where the actor was last known to run.
    has_stopped: bool = False  # Whether no instance can be running.
    version: int = _registry.ABSENT

    @property
    def is_group(self) -> bool:
        return self.key.startswith("group/")


def key_of(kind: Kind, qualified_name: str) -> str:
    return f"{kind}/{qualified_name}"


def _decode(found: _registry.Entry) -> Entry:
    fields = json.loads(found.value)
    return Entry(**fields | {"life": tuple(fields["life"]), "version": found.version})


def read(key: str) -> Entry | None:
    found = _registry.get(key)
    return None if found is None else _decode(found)


def read_all(kind: Kind) -> list[Entry]:
    return [entry for entry in map(_decode, _registry.list_entries(key_of(kind, ""))) if entry.state != "ended"]


def namespace_and_name(entry: Entry) -> tuple[str, str]:
    namespace, name = json.loads(entry.key.partition("/")[2])[:2]
    return namespace, name


def write(entry: Entry) -> Entry | None:
    """Returns the entry with its new version, or `None` if its key no longer had `entry.version`."""
    succeeded, found = _registry.compare_and_set(entry.key, entry.version, json.dumps(entry._asdict()).encode())
    return _decode(found) if succeeded and found else None


def remove(entry: Entry) -> bool:
    return _registry.delete(entry.key, entry.version).succeeded


def update(key: str, holder: str, change: Callable[[Entry], Entry | None]) -> Entry | None:
    """Changes the entry of this holder, unless it has none or `change` returns `None`. Returns what was written."""
    while (entry := read(key)) and entry.id == holder and (changed := change(entry)):
        if written := write(changed):
            return written
    return None
