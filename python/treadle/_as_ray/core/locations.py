"""Stands in for `ray.experimental.locations`."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any, TypedDict

import treadle
from treadle import _native
from treadle._native import ObjectRef


class Location(TypedDict):
    node_ids: list[str]  # This is empty for a small object, which is in its owner's memory.
    object_size: int | None  # This is `None` for an object that this process has not seen saved.
    did_spill: bool  # This is always false, since a node spills without telling the owner.


def get_local_object_locations(obj_refs: Iterable[ObjectRef[Any]]) -> dict[ObjectRef[Any], Location]:
    here = treadle.get_runtime_context().get_node_id()
    return {ref: _location_of(ref, here) for ref in obj_refs}


def get_object_locations(obj_refs: Iterable[ObjectRef[Any]], timeout_ms: int = -1) -> dict[ObjectRef[Any], Location]:
    """A ref to a saved object carries its location, so nobody is asked, and the time never runs out."""
    return get_local_object_locations(obj_refs)


def _location_of(ref: ObjectRef[Any], here: str) -> Location:
    """Data batches blocks by their first node. Those that were put here must not part by where their copies went."""
    size, node_ids = _native.place_of(ref) or (None, [])
    return {"node_ids": sorted(node_ids, key=here.__ne__), "object_size": size, "did_spill": False}
