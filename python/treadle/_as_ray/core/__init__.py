"""The parts of Ray Core that are outside its public API, and that libraries use all the same.

| Module | What it is for |
|---|---|
| `for_libraries` | What the name `ray` means inside a module of Ray's wheel. |
| `library_actors` | Gives the libraries' detached actors to the job. |
| `library_metrics` | Records the libraries' own metrics only on request. |
| `keeper` | The actor that holds what must last for as long as the job. |
| `worker`, `cluster_state`, `locations`, `internal_kv`, `progress_bars` | Each stands in for one module of Ray's. |
"""

from __future__ import annotations

import importlib
import logging
import sys
from types import SimpleNamespace
from typing import Any, NoReturn

import treadle
from treadle._as_ray import wheel
from treadle._as_ray.adapter import Adapter, StandIn
from treadle._as_ray.core import keeper, library_actors, locations, worker
from treadle.exceptions import UnsupportedError
from treadle.runtime_context import RuntimeContext

# The helpers in Ray's wheel that all of its libraries use, and that need nothing of a cluster.
WHEEL_HELPERS = (
    "ray._common",
    "ray._private.arrow_serialization",
    "ray._private.auto_init_hook",
    "ray._private.dict",
    "ray._private.event.export_event_logger",
    "ray._private.log",
    "ray._private.protobuf_compat",
    "ray._private.ray_constants",
    "ray._private.thirdparty",
    "ray._private.utils",
    "ray.core.generated",
    "ray.dashboard.modules.metrics.dashboards",
    "ray.util.common",
    "ray.widgets",
)


def prepare_for_library(_package: object) -> None:
    """This is the patch for the top package of each library in Ray's wheel."""
    importlib.import_module("ray.util.client")  # They use it with no import.
    context_class: Any = RuntimeContext
    context_class.worker = worker.global_worker  # Their log filters read its mode.
    keeper.start_with_each_job()


def _init(*args: Any, _redis_password: object = None, **keywords: Any) -> treadle.Context:
    """Stands for `ray.init`, and ignores a password that Modin always passes. The cluster's key takes its place."""
    return treadle.init(*args, **keywords)


def _keep_function_placement_group(_util: object) -> None:
    """Importing the module `ray.util.placement_group` afresh would put it in the place of the function of that name."""
    sys.modules["ray.util.placement_group"] = sys.modules["treadle.util.placement_group"]


def _do_nothing(*_args: object, **_keywords: object) -> None:
    pass


class _Unsupported:
    """Stands for a class or a function that is imported, but is used only with Ray's own servers."""

    def __new__(cls, *_args: object, **_keywords: object) -> NoReturn:
        raise UnsupportedError("This needs one of Ray's own servers, which Treadle does not have.")


class _AnyName:
    def __getattr__(self, name: str) -> str:
        return name


_STAND_INS: dict[str, StandIn] = {
    "ray": {
        "__all__": treadle.__all__,
        "__commit__": f"treadle-{treadle.__version__}",
        # Libraries refuse an old Ray, or call it in older ways.
        "__version__": wheel.RELEASE,
        "get_actor": library_actors.get_actor,
        "init": _init,
        "logger": logging.getLogger("ray"),
        "remote": library_actors.remote,
        "SCRIPT_MODE": worker.SCRIPT_MODE,
        "WORKER_MODE": worker.WORKER_MODE,
    },
    "ray._common": {},
    # Nothing is collected about a library's use, or sent anywhere.
    "ray._common.usage.usage_lib": {
        "TagKey": _AnyName(),
        "record_extra_usage_tag": _do_nothing,
        "record_library_usage": _do_nothing,
        "usage_stats_enabled": lambda: False,
    },
    "ray._private": {},
    "ray._private.internal_api": {
        # Data only adds these to its estimate of the CPUs in use. A rerun waits for a slot like any other task.
        "get_local_ongoing_lineage_reconstruction_tasks": list,
        "get_memory_info_reply": _Unsupported,
        "get_state_from_address": _Unsupported,
    },
    "ray._private.services": {"get_node_ip_address": treadle.util.get_node_ip_address},
    "ray._private.state": f"{__name__}.cluster_state",
    "ray._private.worker": worker.__name__,
    "ray._raylet": {
        "GcsClient": _Unsupported,
        "NodeID": treadle.NodeID,
        "ObjectRef": treadle.ObjectRef,
        "ObjectRefGenerator": treadle.ObjectRefGenerator,
        "RAY_NODE_ID_KEY": "ray.io/node-id",
        "RESOURCE_UNIT_SCALING": 10_000,
        "StreamingGeneratorStats": _Unsupported,
    },
    "ray.autoscaler": {},
    # As on a Ray cluster that has no autoscaler, a request has no effect.
    "ray.autoscaler.sdk": {"request_resources": _do_nothing},
    "ray.experimental": {
        "get_local_object_locations": locations.get_local_object_locations,
        "get_object_locations": locations.get_object_locations,
    },
    "ray.experimental.internal_kv": f"{__name__}.internal_kv",
    "ray.experimental.locations": locations.__name__,
    "ray.experimental.tqdm_ray": f"{__name__}.progress_bars",
    "ray.ray_constants": {"REDIS_DEFAULT_PASSWORD": ""},
    "ray.state": f"{__name__}.cluster_state",
    # A driver on another machine is an ordinary driver, and never a client.
    "ray.util.client": {"ray": SimpleNamespace(is_connected=lambda: False)},
    "ray.util.client.common": {"ClientObjectRef": _Unsupported},
    "ray.util.rpdb": {"_is_ray_debugger_post_mortem_enabled": lambda: False},
}

ADAPTER = Adapter(patches=[library_actors.PATCHES, {"ray.util": _keep_function_placement_group}], stand_ins=_STAND_INS)
