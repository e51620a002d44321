"""Runs Python tasks and actors on a cluster, and hands back futures.

A program written for Ray Core runs after `import treadle as ray`; docs/ray.md lists the differences.

Everything whose name starts with an underscore is private. Each row below imports only from the rows under it, and
tests/project/test_python_layers.py holds the package to that.

| Part | What it is for |
|---|---|
| `util`, `cluster_utils`, `_dask` | Ray's helpers, a local cluster for tests, and the Dask and joblib integrations. |
| `_hooks` | The functions that the extension calls in Python. |
| `_worker`, `_observability`, `_executor` | A worker process; `why`, `progress` and `timeline`; `Executor`. |
| `_remote` | The `@remote` decorator. |
| `actor`, `remote_function`, `runtime_context` | The public modules that Ray has under the same names. |
| `_submission` | Turns `.remote(...)` into a call of the extension. |
| `_objects` | `get`, `put` and `wait`, and refs as futures, awaitables and generators. |
| `_session` | `init` and `shutdown`, and facts about this process and its cluster. |
| `_options`, `_runtime_env`, `_serialization`, `_daemon` | Option checks, job set-up, pickling, node processes. |
| `job_config` | A job's settings as one object. |
| `_native`, `exceptions`, `_terminal` | The Rust extension, the error classes, and escaping for terminals. |
"""

import importlib
from typing import TYPE_CHECKING

from treadle import _native, actor, exceptions, job_config, util
from treadle._native import ObjectRef
from treadle._objects.as_completed import AsCompleted, as_completed
from treadle._objects.generator import ObjectRefGenerator
from treadle._objects.operations import cancel, get, put, wait
from treadle._remote import remote
from treadle._session.cluster_info import available_resources, cluster_resources, nodes
from treadle._session.lifecycle import Context, init, install_as_ray, is_initialized, shutdown
from treadle.actor import get_actor, kill, method
from treadle.runtime_context import get_gpu_ids, get_runtime_context

if TYPE_CHECKING:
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
        if name not in _MODULES_OF_LAZY_NAMES:
            raise AttributeError(f"module 'treadle' has no attribute {name!r}")
        return getattr(importlib.import_module(_MODULES_OF_LAZY_NAMES[name]), name)

    def __dir__():
        return __all__


__version__ = _native.VERSION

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
    "job_config",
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
