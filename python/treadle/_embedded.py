"""The node that `init()` starts when there is no cluster to join."""

from collections.abc import Mapping

from treadle._daemon import Node as EmbeddedNode
from treadle._daemon import capacity

__all__ = ["EmbeddedNode", "start"]


def start(
    num_cpus: float | None = None,
    num_gpus: float | None = None,
    resources: Mapping[str, float] | None = None,
    object_store_memory: float | None = None,
) -> EmbeddedNode:
    """Starts a node that goes away, files included, on `stop()` or when this process ends."""
    return EmbeddedNode("driver", **capacity(num_cpus, num_gpus, resources, object_store_memory))
