"""Helpers that Ray keeps under `ray.util`."""

import importlib
from typing import TYPE_CHECKING

from treadle._serialization.pickling import deregister_serializer, register_serializer
from treadle._session.cluster_info import get_node_ip_address
from treadle.util import scheduling_strategies
from treadle.util.placement_group import (
    get_current_placement_group,
    get_placement_group,
    placement_group,
    placement_group_table,
    remove_placement_group,
)

__all__ = [
    "ActorPool",
    "as_completed",
    "deregister_serializer",
    "get_current_placement_group",
    "get_node_ip_address",
    "get_placement_group",
    "inspect_serializability",
    "list_named_actors",
    "log_once",
    "map_unordered",
    "placement_group",
    "placement_group_table",
    "register_serializer",
    "remove_placement_group",
    "scheduling_strategies",
]


if TYPE_CHECKING:
    from treadle.actor import list_named_actors
    from treadle.util.actor_pool import ActorPool
    from treadle.util.check_serialize import inspect_serializability
    from treadle.util.debug import log_once
    from treadle.util.helpers import as_completed, map_unordered
else:
    # Every worker imports this package, and few use these names, so they load on first use.
    _MODULES_OF_LAZY_NAMES = {
        "ActorPool": "util.actor_pool",
        "PublicAPI": "util.annotations",
        "as_completed": "util.helpers",
        "inspect_serializability": "util.check_serialize",
        "list_named_actors": "actor",
        "log_once": "util.debug",
        "map_unordered": "util.helpers",
    }

    def __getattr__(name):
        if name in ("accelerators", "actor_pool", "annotations", "metrics", "multiprocessing", "queue", "state"):
            return importlib.import_module(f"{__name__}.{name}")
        if name not in _MODULES_OF_LAZY_NAMES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(f"treadle.{_MODULES_OF_LAZY_NAMES[name]}"), name)
