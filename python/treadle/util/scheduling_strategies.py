"""Values for the `scheduling_strategy` option, besides "DEFAULT" and "SPREAD"."""

from collections.abc import Mapping
from typing import NamedTuple, SupportsIndex

from treadle._group_handle import PlacementGroup

_NODE_ID_DIGITS = 16


class NodeAffinitySchedulingStrategy:
    """Runs a task or an actor on the node with this id.

    If `soft` is true, any other node is used when that node is gone or too small. Otherwise the work fails once the
    node is known to have died, and waits, with a warning, while the node is only silent.
    """

    def __init__(self, node_id: str, soft: bool) -> None:
        if not isinstance(node_id, str) or not isinstance(soft, bool):
            raise TypeError(f"node_id must be a str and soft a bool, not {node_id!r} and {soft!r}.")
        if len(node_id) != _NODE_ID_DIGITS or node_id.strip("0123456789abcdef"):
            raise ValueError(f"{node_id!r} is not a node's id. Take one from the 'NodeID' of treadle.nodes().")
        self.node_id = node_id
        self.soft = soft

    def __repr__(self) -> str:
        return f"NodeAffinitySchedulingStrategy({self.node_id!r}, soft={self.soft})"


class LabelRequirement(NamedTuple):
    """A node must have the label `key` with one of `values`, or with any value if none is listed, unless negated."""

    key: str
    values: tuple[str, ...]
    is_negated: bool


class _LabelOperator:
    values: tuple[str, ...] = ()


class _ValueOperator(_LabelOperator):
    def __init__(self, *values: str) -> None:
        if not values or not all(isinstance(value, str) for value in values):
            raise ValueError(
                f"The {type(self).__name__} operator takes one or more values of type str, not {values!r}."
            )
        self.values = values


class In(_ValueOperator):
    """Matches a node that has the label with one of these values."""


class NotIn(_ValueOperator):
    """Matches a node that lacks the label, or has it with none of these values."""


class Exists(_LabelOperator):
    """Matches a node that has the label, with any value."""


class DoesNotExist(_LabelOperator):
    """Matches a node that lacks the label."""


_LabelConditions = Mapping[str, In | NotIn | Exists | DoesNotExist]


class NodeLabelSchedulingStrategy:
    """Runs a task or an actor on a node whose labels meet every condition in `hard`.

    A node that also meets every condition in `soft` is preferred while it has room. If no node meets `hard`, the work
    waits, with a warning, until such a node joins.
    """

    def __init__(self, hard: _LabelConditions | None, *, soft: _LabelConditions | None = None) -> None:
        self.hard, self.soft = _requirements("hard", hard), _requirements("soft", soft)
        if not self.hard and not self.soft:
            raise ValueError(
                "NodeLabelSchedulingStrategy needs a condition, so `hard` and `soft` cannot both be empty."
            )

    def __repr__(self) -> str:
        return f"NodeLabelSchedulingStrategy({self.hard}, soft={self.soft})"


def _requirements(parameter: str, conditions: _LabelConditions | None) -> tuple[LabelRequirement, ...]:
    if conditions is None:
        return ()
    if not isinstance(conditions, Mapping) or not all(
        isinstance(key, str) and isinstance(operator, _LabelOperator) for key, operator in conditions.items()
    ):
        raise ValueError(
            f"`{parameter}` must be a dict from labels' keys to In, NotIn, Exists or DoesNotExist, not {conditions!r}."
        )
    return tuple(
        LabelRequirement(key, operator.values, is_negated=isinstance(operator, NotIn | DoesNotExist))
        for key, operator in conditions.items()
    )


class PlacementGroupSchedulingStrategy:
    """Runs a task or an actor in one bundle of a placement group, or in any of its bundles if the index is -1.

    With `placement_group_capture_child_tasks`, the tasks and actors that it submits run in the group too, unless they
    have a strategy of their own. A group of `None` stands for no group.
    """

    def __init__(
        self,
        placement_group: PlacementGroup | None,
        placement_group_bundle_index: int = -1,
        placement_group_capture_child_tasks: bool | None = None,
    ) -> None:
        if not isinstance(placement_group, PlacementGroup | None) or not isinstance(
            placement_group_bundle_index, SupportsIndex
        ):
            raise TypeError(
                f"This takes a PlacementGroup and an int, not {placement_group!r} and {placement_group_bundle_index!r}."
            )
        self.placement_group = placement_group
        self.placement_group_bundle_index = int(placement_group_bundle_index)
        self.placement_group_capture_child_tasks = placement_group_capture_child_tasks


SchedulingStrategyT = (
    str | NodeAffinitySchedulingStrategy | NodeLabelSchedulingStrategy | PlacementGroupSchedulingStrategy | None
)
