"""Checks a node's labels, and reduces the options that select nodes by their labels to the form that the core reads."""

from collections.abc import Mapping
from typing import Any

from treadle import _native
from treadle.util.scheduling_strategies import LabelRequirement, NodeLabelSchedulingStrategy

NODE_ID_LABEL = "ray.io/node-id"


def check_node_labels(labels: Any) -> None:
    for key, value in _string_pairs("labels", labels):
        _native.check_label(key, value)
    if NODE_ID_LABEL in labels:
        raise ValueError(f"Leave the label {NODE_ID_LABEL!r} out, because each node sets it by itself.")


def check_selector(name: str, value: Any) -> None:
    _requirements(name, value)


def check_fallbacks(name: str, value: Any) -> None:
    if not isinstance(value, list | tuple):
        raise TypeError(f"The option '{name}' must be of type list, not {type(value).__name__}.")
    for fallback in value:
        is_well_formed = isinstance(fallback, Mapping) and fallback.keys() == {"label_selector"}
        if not is_well_formed or not isinstance(fallback["label_selector"], Mapping | None):
            raise ValueError(f"Each item of '{name}' must look like {{'label_selector': {{...}}}}, not {fallback!r}.")
        check_selector(name, fallback["label_selector"] or {})


def alternatives(options: Mapping[str, Any]) -> list[list[LabelRequirement]]:
    """Returns the lists of requirements of which a node must meet one in full. The most preferred list comes first."""
    fallbacks = [fallback["label_selector"] for fallback in options.get("fallback_strategy", ())]
    found = [_requirements("label_selector", it or {}) for it in (options.get("label_selector"), *fallbacks)]
    if isinstance(strategy := options.get("scheduling_strategy"), NodeLabelSchedulingStrategy):
        wishes = [strategy.soft, ()] if strategy.soft else [()]
        found = [[*requirements, *strategy.hard, *wish] for requirements in found for wish in wishes]
    return found if found[0] else []


def _requirements(name: str, selector: Any) -> list[LabelRequirement]:
    return [_requirement(key, condition) for key, condition in _string_pairs(name, selector)]


def _requirement(key: str, condition: str) -> LabelRequirement:
    _native.check_label(key, "")
    operand = condition.removeprefix("!")
    is_list = operand.startswith("in(") and operand.endswith(")")
    values = tuple(value.strip() for value in operand[3:-1].split(",")) if is_list else (operand,)
    try:
        for value in values:
            _native.check_label(key, value)
        if condition and not all(values):
            raise ValueError("An operator needs a value.")
    except ValueError as error:
        raise ValueError(
            f"Invalid label selector value `{condition}`. Write 'a', '!a', 'in(a, b)' or '!in(a, b)'. {error}"
        ) from None
    return LabelRequirement(key, values, is_negated=operand != condition)


def _string_pairs(name: str, value: Any) -> list[tuple[str, str]]:
    if not isinstance(value, Mapping) or not all(isinstance(it, str) for pair in value.items() for it in pair):
        raise TypeError(f"The option '{name}' must be a dict whose keys and values are of type str, not {value!r}.")
    return list(value.items())
