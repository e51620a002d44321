"""Checks the arguments of `placement_group`, and the options that put a task or an actor in a group."""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

from treadle._group_handle import PlacementGroup
from treadle._options import checks, labels
from treadle.exceptions import UnsupportedError
from treadle.util.scheduling_strategies import LabelRequirement, PlacementGroupSchedulingStrategy

_MOST_BUNDLES = 4096

# Each is called with the resources of a task or an actor that has no scheduling strategy, and may raise an error.
checks_of_capturable_work: list[Callable[[Mapping[str, float]], None]] = []


def fits_a_bundle(resources: Mapping[str, float], bundles: Iterable[Mapping[str, float]]) -> bool:
    return any(all(bundle.get(name, 0) >= amount for name, amount in resources.items()) for bundle in bundles)


def checked_bundles(bundles: Any) -> list[dict[str, float]]:
    def is_bundle(bundle: Any) -> bool:
        return isinstance(bundle, Mapping) and all(
            isinstance(name, str) and isinstance(amount, int | float) for name, amount in bundle.items()
        )

    if not isinstance(bundles, list | tuple) or not bundles or not all(map(is_bundle, bundles)):
        raise ValueError('Bundles must be a non-empty list of resource dictionaries, such as [{"CPU": 1}, {"GPU": 1}].')
    if len(bundles) > _MOST_BUNDLES:
        raise ValueError(f"A placement group can have at most {_MOST_BUNDLES} bundles. Use fewer and larger ones.")
    for bundle in bundles:
        for name, amount in bundle.items():
            (checks.gpus if name == "GPU" else checks.amount)(name, amount)
        if bundle.get("object_store_memory"):
            raise UnsupportedError("A bundle cannot reserve 'object_store_memory'. A full store spills to disk.")
        if not any(bundle.values()):
            raise ValueError(f"Bundles cannot be an empty dictionary or resources with only 0 values: {bundle}.")
    return [{name: float(amount) for name, amount in bundle.items()} for bundle in bundles]


def selectors(given: Any, count: int) -> list[list[list[LabelRequirement]]]:
    if not given:
        return [[]] * count
    if not isinstance(given, list | tuple) or len(given) != count:
        raise ValueError(f"`bundle_label_selector` must be a list with one selector for each of the {count} bundles.")
    return [labels.alternatives({"label_selector": selector}) for selector in given]


def strategy_and_domain(strategy: str | None, topology: Any, preferred_node: str | None) -> tuple[str, str | None]:
    """Returns the strategy among nodes, and the label of which all those nodes must have the same value."""
    domains: dict[str, str] = {}
    if topology is not None:
        if strategy is not None or not isinstance(topology, Mapping):
            raise ValueError("`topology_strategy` must be a dict, and it and `strategy` cannot both be specified.")
        domains = dict(topology)
        strategy = domains.pop(labels.NODE_ID_LABEL, None)
        if list(domains.values()) not in ([], ["STRICT_PACK"]):
            raise ValueError(
                f"Beside '{labels.NODE_ID_LABEL}', `topology_strategy` takes one label, with 'STRICT_PACK'."
            )
    if preferred_node and strategy != "STRICT_PACK":
        raise ValueError("_soft_target_node_id works only with the strategy 'STRICT_PACK'.")
    return "PACK" if strategy is None else strategy, next(iter(domains), None)


def check_lifetime(lifetime: Any) -> None:
    if lifetime not in (None, "detached"):
        raise ValueError(f"A placement group's `lifetime` must be None or 'detached', not {lifetime!r}.")


def check_group(name: str, value: Any) -> None:
    if not isinstance(value, PlacementGroup) and value != "default":
        raise TypeError(f"The option '{name}' must be a PlacementGroup, not {type(value).__name__}.")


def template_keywords(options: Mapping[str, Any], resources: Mapping[str, float]) -> dict[str, Any]:
    """Returns the keywords of a `Template` that say which group its tasks run in."""
    strategy, group = options.get("scheduling_strategy"), options.get("placement_group", "default")
    if group != "default":
        if strategy is not None:
            raise ValueError("Give a placement group in 'scheduling_strategy' or in 'placement_group', not in both.")
        index = options.get("placement_group_bundle_index", -1)
        strategy = PlacementGroupSchedulingStrategy(group, index, options.get("placement_group_capture_child_tasks"))
    if strategy is None:
        for check in checks_of_capturable_work:
            check(resources)
        return {"may_be_captured": True}
    if not isinstance(strategy, PlacementGroupSchedulingStrategy):
        return {}
    group, index = strategy.placement_group, strategy.placement_group_bundle_index
    if group is None or group.is_empty:
        if index != -1:
            raise ValueError("If placement group is not set, the value of bundle index must be -1.")
        return {}
    # Nothing is known of a group that was removed long ago. Its tasks fail as those of any removed group do.
    if bundles := group.bundle_specs:
        if not -1 <= index < len(bundles):
            raise ValueError(f"The bundle index {index} is invalid. Use 0 to {len(bundles) - 1}, or -1 for any bundle.")
        chosen = bundles if index == -1 else [bundles[index]]
        if not fits_a_bundle(resources, chosen):
            raise ValueError(f"The resource request {resources} cannot fit into any bundles of {chosen}.")
    captures = bool(strategy.placement_group_capture_child_tasks)
    return {"bundle": (group.id.hex(), None if index == -1 else index, captures)}
