"""Makes `import ray` give Treadle, for libraries that were written for Ray and cannot be edited.

`ray.X` is `treadle.X` wherever Treadle has such a module. The modules in `_stand_ins` are the parts of Ray
outside its Core API that Modin and Daft import. Any other module of Ray is absent, so importing it fails.
"""

from __future__ import annotations

import contextlib
import importlib
import importlib.util
import sys
from collections.abc import Sequence
from functools import partial
from importlib.abc import Loader
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any, NoReturn

import treadle
from treadle import _native
from treadle.exceptions import UnsupportedError

# Libraries refuse an old Ray, or call it in older ways, so this names a release whose Core API Treadle follows.
_RAY_VERSION = "2.61.0"
_DRIVER_MODE, _WORKER_MODE = 0, 1


def install() -> None:
    """Applies to this process only. A second call does nothing."""
    if any(isinstance(finder, _Importer) for finder in sys.meta_path):
        return
    if "ray" in sys.modules:
        raise RuntimeError("Ray has already been imported. Call install_as_ray() before anything imports it.")
    sys.meta_path.insert(0, _Importer())


def _init(*args: Any, _memory: object = None, _redis_password: object = None, **keywords: Any) -> treadle.Context:
    """Modin always passes these two. No task can reserve memory, and links are authenticated by the cluster's key."""
    return treadle.init(*args, **keywords)


class _GlobalWorker:
    @property
    def mode(self) -> int | None:
        if not _native.is_connected():
            return None
        return _WORKER_MODE if _native.identity()["is_worker"] else _DRIVER_MODE


def _hidden_progress_bar(*args: Any, **keywords: Any) -> Any:
    """What a worker prints reaches its driver as whole lines, so a bar could not be redrawn."""
    from tqdm import tqdm

    keywords["disable"] = True
    return tqdm(*args, **keywords)


def _refuse_ray_data(*_args: object, **_keywords: object) -> NoReturn:
    raise UnsupportedError("Treadle does not support Ray Data. Keep the data in Modin, Daft or Dask.")


def _stand_ins() -> dict[str, dict[str, object]]:
    """The attributes of each module, by its name."""
    return {
        "ray": {
            "__all__": treadle.__all__,
            "__getattr__": partial(getattr, treadle),
            "__version__": _RAY_VERSION,
            "init": _init,
            "ObjectID": treadle.ObjectRef,
            "WORKER_MODE": _WORKER_MODE,
        },
        "ray._private": {},
        "ray._private.services": {"get_node_ip_address": treadle.util.get_node_ip_address},
        # Daft asks where an actor is so as to prefer a near one. No process knows that of every actor.
        "ray._private.state": {"actors": lambda _actor_id: {"Address": {"NodeID": None}}},
        "ray._private.worker": {"global_worker": _GlobalWorker()},
        "ray.autoscaler": {},
        # As on a Ray cluster that has no autoscaler, a request has no effect.
        "ray.autoscaler.sdk": {"request_resources": lambda num_cpus=None, bundles=None: None},
        "ray.data": {"from_pandas_refs": _refuse_ray_data},
        "ray.experimental": {},
        "ray.experimental.tqdm_ray": {"tqdm": _hidden_progress_bar},
        "ray.ray_constants": {"REDIS_DEFAULT_PASSWORD": ""},
    }


class _Importer(Loader):
    """Finds and loads `ray` and its submodules, ahead of a real Ray if one is installed."""

    def __init__(self) -> None:
        self._stand_ins = _stand_ins()

    def find_spec(self, name: str, _path: Sequence[str] | None, _target: ModuleType | None = None) -> ModuleSpec | None:
        if name in self._stand_ins:
            return ModuleSpec(name, self, is_package=True)
        if not name.startswith("ray."):
            return None
        with contextlib.suppress(ModuleNotFoundError):  # Treadle lacks the parent too.
            if importlib.util.find_spec(_own_name(name)):
                return ModuleSpec(name, self)
        return None

    def exec_module(self, module: ModuleType) -> None:
        name = module.__name__
        if name not in self._stand_ins:
            # The same module under a second name, since a copy would have classes of its own.
            sys.modules[name] = importlib.import_module(_own_name(name))
            return
        vars(module).update(self._stand_ins[name])
        for child in self._stand_ins:
            if child.rpartition(".")[0] == name:  # Ray's own are there after `import ray` alone.
                importlib.import_module(child)


def _own_name(ray_name: str) -> str:
    return "treadle" + ray_name.removeprefix("ray")
