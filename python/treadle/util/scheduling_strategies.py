"""Values for the `scheduling_strategy` option, besides "DEFAULT" and "SPREAD"."""

from treadle.exceptions import UnsupportedError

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


class PlacementGroupSchedulingStrategy:
    """Raises `UnsupportedError` when it is made, because Treadle has no placement groups."""

    def __init__(self, *_args: object, **_kwargs: object) -> None:
        raise UnsupportedError(
            "Treadle does not support placement groups. Use custom resources or NodeAffinitySchedulingStrategy."
        )
