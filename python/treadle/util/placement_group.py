"""Placement groups, which reserve several bundles of resources together. See docs/placement-groups.md."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

from treadle import _live_handles, _native
from treadle._group_handle import PlacementGroup as PlacementGroup
from treadle._ids import PlacementGroupID
from treadle._options import groups
from treadle.exceptions import _GroupNameTakenError


def placement_group(
    bundles: Sequence[Mapping[str, float]],
    strategy: str | None = None,
    name: str = "",
    lifetime: str | None = None,
    _soft_target_node_id: str | None = None,
    bundle_label_selector: Sequence[Mapping[str, str]] | None = None,
    topology_strategy: Mapping[str, str] | None = None,
) -> PlacementGroup:
    """Begins to reserve all of `bundles` or none, and returns at once.

    `strategy` is "PACK" (the default), "SPREAD", "STRICT_PACK" or "STRICT_SPREAD". The group lasts until it is removed,
    or until the process that created it ends.
    """
    specs = groups.checked_bundles(bundles)
    selectors = groups.selectors(bundle_label_selector, len(specs))
    strategy, domain_label = groups.strategy_and_domain(strategy, topology_strategy, _soft_target_node_id)
    groups.check_lifetime(lifetime)
    with_selectors = list(zip(specs, selectors, strict=True))
    hex_id = _native.create_group(with_selectors, strategy, name, _soft_target_node_id, domain_label)
    try:
        if name and _native.find_group(name, hex_id):
            raise _GroupNameTakenError(
                f"A placement group with the name '{name}' already exists. Remove it, or choose another."
            )
    except BaseException:
        _native.remove_group(hex_id, [])
        raise
    return PlacementGroup(PlacementGroupID.from_hex(hex_id), specs)


def remove_placement_group(placement_group: PlacementGroup) -> None:
    """Frees the group's bundles, and ends the tasks and actors in them. It is harmless to remove a group twice."""
    _native.remove_group(_hex_id(placement_group), _live_handles.actors())


def get_placement_group(placement_group_name: str) -> PlacementGroup:
    """Returns the group of this job that has the name."""
    if not placement_group_name:
        raise ValueError("Please supply a non-empty value to get_placement_group.")
    if (entry := _native.find_group(placement_group_name)) is None:
        raise ValueError(f"Failed to look up placement group with name: {placement_group_name}. This job has none.")
    return PlacementGroup(PlacementGroupID.from_hex(entry["placement_group_id"]), list(entry["bundles"].values()))


def placement_group_table(placement_group: PlacementGroup | None = None) -> dict[str, Any]:
    """Describes one group, or else each of this job's groups under its id."""
    if placement_group is None:
        return {entry["placement_group_id"]: entry for entry in _native.describe_groups()}
    return _native.describe_groups(_hex_id(placement_group))[0]


def get_current_placement_group() -> PlacementGroup | None:
    """Returns the group that this task or actor runs in, if there is one."""
    current = _native.current_group()
    return None if current is None else PlacementGroup(PlacementGroupID.from_hex(current[0]))


def _hex_id(group: object) -> str:
    if not isinstance(group, PlacementGroup):
        raise TypeError(f"This call takes a PlacementGroup, not {type(group).__name__}.")
    return group.id.hex()


_valid_resource_shape = groups.fits_a_bundle  # Ray Train imports this.
