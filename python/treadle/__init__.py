"""Runs Python tasks and actors on a cluster, and hands back futures.

A program written for Ray Core runs after `import treadle as ray`; docs/ray.md lists the differences.
"""

import importlib
from typing import TYPE_CHECKING

from treadle import actor, exceptions, util
from treadle._as_completed import AsCompleted, as_completed
from treadle._cluster import available_resources, cluster_resources, nodes
from treadle._generator import ObjectRefGenerator
from treadle._native import ObjectRef
from treadle._objects import cancel, get, put, wait
from treadle._remote import remote
from treadle._session import Context, init, install_as_ray, is_initialized, shutdown
from treadle.actor import get_actor, kill, method
from treadle.runtime_context import get_gpu_ids, get_runtime_context

if TYPE_CHECKING:
    from treadle._executor import Executor
    from treadle._progress import progress
    from treadle._timeline import timeline
    from treadle._why import why
else:

    def __getattr__(name):
        """These load when first used, since a job's first task on every node waits for this package to be imported."""
        if name not in ("Executor", "progress", "timeline", "why"):
            raise AttributeError(f"module 'treadle' has no attribute {name!r}")
        return getattr(importlib.import_module(f"treadle._{name.lower()}"), name)

    def __dir__():
        return __all__


__all__ = [
    "AsCompleted",
    "Context",
    "Executor",
    "ObjectRef",
    "ObjectRefGenerator",
    "actor",
    "as_completed",
    "available_resources",
    "cancel",
    "cluster_resources",
    "exceptions",
    "get",
    "get_actor",
    "get_gpu_ids",
    "get_runtime_context",
    "init",
    "install_as_ray",
    "is_initialized",
    "kill",
    "method",
    "nodes",
    "progress",
    "put",
    "remote",
    "shutdown",
    "timeline",
    "util",
    "wait",
    "why",
]
