"""Runs Python tasks and actors on a cluster, and hands back futures.

A program written for Ray Core runs after `import treadle as ray`; docs/ray.md lists the differences.

Everything whose name starts with an underscore is private. Each row below imports only from the rows under it, and
tests/project/test_python_layers.py holds the package to that.

| Part | What it is for |
|---|---|
| `util`, `cluster_utils`, `_dask` | Ray's helpers, a local cluster for tests, and the Dask and joblib integrations. |
| `_as_ray` | Makes `import ray` give Treadle, and adapts the libraries that were written for Ray. |
| `_output` | Stages and commits the files that Dask, Daft and Modin write. |
| `_hooks` | The functions that the extension calls in Python. |
| `_worker`, `_observability`, `_executor` | A worker process; `why`, `progress` and `timeline`; `Executor`. |
| `_remote` | The `@remote` decorator. |
| `actor`, `remote_function`, `runtime_context` | The public modules that Ray has under the same names. |
| `tables` | Shuffles of the tables of pyarrow, Polars and pandas. |
| `_submission` | Turns `.remote(...)` into a call of the extension. |
| `_objects` | `get`, `put` and `wait`, and refs as futures, awaitables and generators. |
| `_session` | `init` and `shutdown`, and facts about this process and its cluster. |
| `_modules` | Has tasks run the code that their driver has in the program's own modules. |
| `_options`, `_runtime_env`, `_serialization`, `_daemon` | Option checks, job set-up, pickling, node processes. |
| `job_config`, `runtime_env` | A job's settings as objects. |
| `types`, `cloudpickle`, `_ids`, `_group_handle` | Small modules and classes that Ray programs import. |
| `_native`, `exceptions`, `_terminal` | The Rust extension, the error classes, and escaping for terminals. |
"""

import importlib
from typing import TYPE_CHECKING

from treadle import _hooks as _hooks  # The extension may need this at a moment when nothing can safely be imported.
from treadle import _native, actor, exceptions, job_config, util
from treadle._ids import ActorID, JobID, NodeID, PlacementGroupID, TaskID, WorkerID
from treadle._native import ObjectRef
from treadle._objects.as_completed import AsCompleted, as_completed
from treadle._objects.generator import DynamicObjectRefGenerator, ObjectRefGenerator
from treadle._objects.input_streams import stream
from treadle._objects.operations import cancel, get, put, wait
from treadle._remote import remote
from treadle._session import lifecycle as _lifecycle
from treadle._session.cluster_info import available_resources, cluster_resources, nodes
from treadle._session.lifecycle import Context, init, install_as_ray, is_initialized, shutdown
from treadle.actor import get_actor, kill, method
from treadle.runtime_context import get_gpu_ids, get_runtime_context

if TYPE_CHECKING:
    from treadle import cloudpickle as cloudpickle
    from treadle import runtime_env as runtime_env
    from treadle import tables as tables
    from treadle import types as types
    from treadle._executor import Executor
    from treadle._observability.progress import progress
    from treadle._observability.timeline import timeline
    from treadle._observability.why import why
else:
    # A job's first task on every node waits for this package to be imported, so these names load on first use.
    _MODULES_OF_LAZY_NAMES = {
        "Executor": "treadle._executor",
        "progress": "treadle._observability.progress",
        "timeline": "treadle._observability.timeline",
        "why": "treadle._observability.why",
    }

    def __getattr__(name):
        if name in ("cloudpickle", "runtime_env", "tables", "types"):
            return importlib.import_module(f"treadle.{name}")
        if name not in _MODULES_OF_LAZY_NAMES:
            raise AttributeError(f"module 'treadle' has no attribute {name!r}")
        return getattr(importlib.import_module(_MODULES_OF_LAZY_NAMES[name]), name)

    def __dir__():
        return __all__


_lifecycle.load_ray_installer = lambda: importlib.import_module("treadle._as_ray.importer").install

__version__ = _native.VERSION
ObjectID = ObjectRef  # This is the class's old name in Ray.

__all__ = [
    "ActorID",
    "AsCompleted",
    "Context",
    "DynamicObjectRefGenerator",
    "Executor",
    "JobID",
    "NodeID",
    "ObjectRef",
    "ObjectRefGenerator",
    "PlacementGroupID",
    "TaskID",
    "WorkerID",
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
    "job_config",
    "kill",
    "method",
    "nodes",
    "progress",
    "put",
    "remote",
    "shutdown",
    "stream",
    "timeline",
    "util",
    "wait",
    "why",
]
