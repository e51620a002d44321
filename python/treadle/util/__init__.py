"""Helpers that Ray keeps under `ray.util`."""

import importlib
from typing import TYPE_CHECKING, NoReturn

from treadle._serialization.pickling import deregister_serializer, register_serializer
from treadle._session.cluster_info import get_node_ip_address
from treadle.exceptions import UnsupportedError
from treadle.util import scheduling_strategies

__all__ = [
    "deregister_serializer",
    "get_node_ip_address",
    "placement_group",
    "register_serializer",
    "scheduling_strategies",
]


def placement_group(*_args: object, **_kwargs: object) -> NoReturn:
    """Raises `UnsupportedError`, because Treadle has no placement groups."""
    raise UnsupportedError(
        "Treadle does not support placement groups. Use custom resources or NodeAffinitySchedulingStrategy."
    )


if not TYPE_CHECKING:

    def __getattr__(name):
        """Imports the stub of an unsupported helper, which raises an error that says what to use instead."""
        if module := {"ActorPool": "actor_pool", "queue": "queue"}.get(name):
            importlib.import_module(f"{__name__}.{module}")
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
