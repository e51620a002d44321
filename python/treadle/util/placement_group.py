"""Placement groups, which reserve several bundles of resources together. See docs/placement-groups.md."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

from treadle import _native
from treadle._group_handle import PlacementGroup as PlacementGroup
from treadle._ids import PlacementGroupID
from treadle._options import groups
from treadle._session import shared_names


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
    or until the process that created it ends. With `lifetime="detached"` it outlives its job: see docs/detached.md.
    """
    specs = groups.checked_bundles(bundles)
    selectors = groups.selectors(bundle_label_selector, len(specs))
    strategy, domain_label = groups.strategy_and_domain(strategy, topology_strategy, _soft_target_node_id)
    groups.check_lifetime(lifetime)
    with_selectors = list(zip(specs, selectors, strict=True))
    arguments = with_selectors, strategy, name, _soft_target_node_id, domain_label
    if lifetime == "detached":
        return _create_detached(name, arguments)
    if name and shared_names.is_shared("group", shared_names.qualified(name, None)) and _find_detached(name):
        raise _name_is_taken(name)
    hex_id = _native.create_group(*arguments)
    try:
        if name and _native.find_group(name, hex_id):
            raise _name_is_taken(name)
    except BaseException:
        _native.remove_group(hex_id)
        raise
    return PlacementGroup(PlacementGroupID.from_hex(hex_id), specs)


def _name_is_taken(name: str) -> ValueError:
    return ValueError(f"A placement group with the name '{name}' already exists. Remove it, or choose another.")


def _create_detached(name: str, arguments: tuple[Any, ...]) -> PlacementGroup:
    from treadle._detached.groups import create

    _native.remove_group(_native.create_group(*arguments))  # A mistake must be raised here, and not in the keeper.
    if name and _native.find_group(name):
        raise _name_is_taken(name)
    if (group := create(name and shared_names.qualified(name, None), arguments)) is None:
        raise _name_is_taken(name)
    return group


def _find_detached(name: str) -> PlacementGroup | None:
    from treadle._detached.groups import find

    return find(shared_names.qualified(name, None))


def remove_placement_group(placement_group: PlacementGroup) -> None:
    """Frees the group's bundles, and ends the tasks and actors in them. It is harmless to remove a group twice."""
    _checked(placement_group)._remove()


def get_placement_group(placement_group_name: str) -> PlacementGroup:
    """Returns the group of this job that has the name, or else the detached one in this job's namespace."""
    if not placement_group_name:
        raise ValueError("Please supply a non-empty value to get_placement_group.")
    name = placement_group_name
    if entry := _native.find_group(name):
        return PlacementGroup(PlacementGroupID.from_hex(entry["placement_group_id"]), list(entry["bundles"].values()))
    may_be_shared = shared_names.is_namespace_chosen(None) or shared_names.is_shared(
        "group", shared_names.qualified(name, None)
    )
    if may_be_shared and (group := shared_names.look_up(name, lambda: _find_detached(name))):
        return group
    raise ValueError(f"Failed to look up placement group with name: {name}. This job and its namespace have none.")


def placement_group_table(placement_group: PlacementGroup | None = None) -> dict[str, Any]:
    """Describes one group, or else each of this job's groups under its id."""
    if placement_group is None:
        return {entry["placement_group_id"]: entry for entry in _native.describe_groups()}
    return _native.describe_groups(_checked(placement_group).id.hex())[0]


def get_current_placement_group() -> PlacementGroup | None:
    """Returns the group that this task or actor runs in, if there is one."""
    current = _native.current_group()
    return None if current is None else PlacementGroup(PlacementGroupID.from_hex(current[0]))


def _checked(group: object) -> PlacementGroup:
    if not isinstance(group, PlacementGroup):
        raise TypeError(f"This call takes a PlacementGroup, not {type(group).__name__}.")
    return group


_valid_resource_shape = groups.fits_a_bundle  # Ray Train imports this.
