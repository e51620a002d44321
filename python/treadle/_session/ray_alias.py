"""Makes `import ray` give Treadle, for libraries that were written for Ray and cannot be edited.

`ray.X` is `treadle.X` wherever Treadle has such a module. `_stub_modules` supplies the parts of Ray outside its Core
API that Modin and Daft import. Importing any other module of Ray fails. Those two libraries' writers are adapted as
they are imported, because they are not safe to run twice. So are Daft's retries and Modin's tasks.
"""

from __future__ import annotations

import contextlib
import importlib
import importlib.util
import sys
from collections.abc import Callable, Sequence
from functools import partial
from importlib.abc import Loader
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any, NoReturn

import treadle
from treadle import _native
from treadle._session import daft_retries, modin_addresses
from treadle.exceptions import UnsupportedError

# Libraries refuse an old Ray, or call it in older ways, so this names a release whose Core API Treadle follows.
_RAY_VERSION = "2.61.0"
_DRIVER_MODE, _WORKER_MODE = 0, 1


def install() -> None:
    """Installs the alias in this process only. A second call does nothing."""
    if any(isinstance(finder, _Importer) for finder in sys.meta_path):
        return
    if "ray" in sys.modules:
        raise RuntimeError("Ray has already been imported. Call install_as_ray() before anything imports it.")
    sys.meta_path.insert(0, _Importer())
    for name, module in list(sys.modules.items()):
        for adapt in _adapters_of(name):
            adapt(module)


def _adapters_of(name: str) -> list[Callable[[Any], None]]:
    """Returns the functions that are called with the module of this name, once it has been imported."""
    if not name.startswith(("daft.", "modin.")):
        return []
    # These need fsspec, which both libraries bring.
    from treadle._output import daft_workers, daft_writers, modin_writers

    parts = (daft_retries, daft_workers, daft_writers, modin_addresses, modin_writers)
    return [part.ADAPTERS[name] for part in parts if name in part.ADAPTERS]


def _init(*args: Any, _redis_password: object = None, **keywords: Any) -> treadle.Context:
    """Stands for `ray.init`, and ignores a password that Modin always passes. The cluster's key takes its place."""
    return treadle.init(*args, **keywords)


class _GlobalWorker:
    @property
    def mode(self) -> int | None:
        if not _native.is_connected():
            return None
        return _WORKER_MODE if _native.identity()["is_worker"] else _DRIVER_MODE


def _hidden_progress_bar(*args: Any, **keywords: Any) -> Any:
    """Returns a disabled progress bar. A worker's output reaches its driver as whole lines, which cannot be redrawn."""
    from tqdm import tqdm

    keywords["disable"] = True
    return tqdm(*args, **keywords)


def _refuse_ray_data(*_args: object, **_keywords: object) -> NoReturn:
    raise UnsupportedError("Treadle does not support Ray Data. Keep the data in Modin, Daft or Dask.")


def _stub_modules() -> dict[str, dict[str, object]]:
    """Returns the attributes of each stub module, by the module's name."""
    return {
        "ray": {
            "__all__": treadle.__all__,
            "__getattr__": partial(getattr, treadle),
            "__version__": _RAY_VERSION,
            "init": _init,
            "SCRIPT_MODE": _DRIVER_MODE,
            "WORKER_MODE": _WORKER_MODE,
        },
        "ray._private": {},
        "ray._private.services": {"get_node_ip_address": treadle.util.get_node_ip_address},
        # Daft asks where an actor is in order to prefer a near one. No process knows that of every actor, so the stub
        # always says that the node is unknown.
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
        self._stub_modules = _stub_modules()

    def find_spec(self, name: str, path: Sequence[str] | None, _target: ModuleType | None = None) -> ModuleSpec | None:
        if name in self._stub_modules:
            return ModuleSpec(name, self, is_package=True)
        if _adapters_of(name) and (spec := PathFinder.find_spec(name, path)) is not None:
            spec.loader = _AdaptingLoader(spec.loader)
            return spec
        if not name.startswith("ray."):
            return None
        with contextlib.suppress(ModuleNotFoundError):  # Raised if Treadle lacks even the parent package.
            if importlib.util.find_spec(_own_name(name)):
                return ModuleSpec(name, self)
        return None

    def exec_module(self, module: ModuleType) -> None:
        name = module.__name__
        if name not in self._stub_modules:
            # This must be the same module under a second name, because a copy would define its own classes.
            sys.modules[name] = importlib.import_module(_own_name(name))
            return
        vars(module).update(self._stub_modules[name])
        for child in self._stub_modules:
            if child.rpartition(".")[0] == name:  # In Ray, `import ray` alone makes these submodules available.
                importlib.import_module(child)


class _AdaptingLoader(Loader):
    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def exec_module(self, module: Any) -> None:
        module.__loader__ = module.__spec__.loader = self._loader
        self._loader.exec_module(module)
        for adapt in _adapters_of(module.__name__):
            adapt(module)


def _own_name(ray_name: str) -> str:
    return "treadle" + ray_name.removeprefix("ray")
