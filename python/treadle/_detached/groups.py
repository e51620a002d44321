"""Creates and finds detached placement groups."""

from __future__ import annotations

from typing import Any

from treadle import _native
from treadle._detached import entries, names, orders
from treadle._detached.entries import Entry
from treadle._group_handle import PlacementGroup
from treadle._ids import PlacementGroupID
from treadle._runtime_env.job_setup import JobSetup
from treadle._runtime_env.task_environment import PackedRuntimeEnv


class DetachedGroup(PlacementGroup):
    """Each of the group's keepers reserves it anew, under another `id`."""

    def __init__(self, key: str, holder: str, target: str) -> None:
        self.key, self.holder, self._target, self.bundle_cache = key, holder, target, None

    @property
    def id(self) -> PlacementGroupID:  # type: ignore[override]
        if _native.ask_owner_about(self._target) in ("dead", "silent") and (entry := names.find(self.key, self.holder)):
            self._target = entry.target
        return PlacementGroupID.from_hex(self._target)

    @property
    def is_empty(self) -> bool:
        return False

    def _remove(self) -> None:
        names.end(self.key, self.holder)

    def __eq__(self, other: object) -> bool:
        return self.holder == other.holder if isinstance(other, DetachedGroup) else super().__eq__(other)

    def __hash__(self) -> int:
        return hash(self.holder)

    def __repr__(self) -> str:
        return f"PlacementGroup({self._target})"


def find(qualified_name: str) -> DetachedGroup | None:
    entry = names.find(entries.key_of("group", qualified_name))
    return None if entry is None else _handle_of(entry)


def _handle_of(entry: Entry) -> DetachedGroup:
    _native.note_name(entry.key, True)
    return DetachedGroup(entry.key, entry.id, entry.target or entry.id)


def create(qualified_name: str | None, arguments: tuple[Any, ...]) -> DetachedGroup | None:
    """Takes the arguments of `_native.create_group`. Returns `None` if the name is taken."""
    claim = orders.new_claim("group", qualified_name, "placement group", -1)
    setup = JobSetup.of_this_job()._replace(code_packages=[], life_began=None)
    packed = orders.pack(orders.Order(claim.key, claim.id, setup, PackedRuntimeEnv({}, [], None), arguments))
    entry = names.claim(claim, lambda: orders.submit(claim, packed, []))
    return _handle_of(entry) if entry.id == claim.id else None
