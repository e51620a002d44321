"""Finds each module of `ray`, and adapts libraries as they are imported.

`ray.X` is an adapter's stand-in if there is one, or else `treadle.X`, or else the module in Ray's wheel if an adapter
asks for that. Importing any other fails, with an error that says why.
"""

from __future__ import annotations

import contextlib
import importlib
import importlib.util
import os
import sys
from collections.abc import Iterable, Sequence
from functools import partial
from importlib.abc import Loader
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any

import treadle
from treadle._as_ray import core, wheel
from treadle._as_ray.adapter import Adapter, StandIn
from treadle._as_ray.core import library_metrics

# The folder of each library's adapter, by the library's package.
_FOLDERS = {
    "daft": "daft",
    "modin": "modin",
    "prefect_ray": "prefect",
    "ray.air": "data",
    "ray.data": "data",
    "ray.train": "train",
    "ray.tune": "tune",
}
_RAYS_LIBRARIES = ("ray.air", "ray.dag", "ray.data", "ray.llm", "ray.rllib", "ray.serve", "ray.train", "ray.tune")

# The adapters of the libraries that this process has begun to import, by their folders.
_adapters: dict[str, Adapter] = {"core": core.ADAPTER}


def install() -> None:
    """Installs the alias in this process only. A second call does nothing."""
    if any(isinstance(finder, _Finder) for finder in sys.meta_path):
        return
    if "ray" in sys.modules:
        raise RuntimeError("Ray has already been imported. Call install_as_ray() before anything imports it.")
    sys.meta_path.insert(0, _Finder())
    for name, module in list(sys.modules.items()):
        if _is_within(name, _FOLDERS):
            _load_adapter_of(name)
            _patch(name, module)


def _is_within(name: str, packages: Iterable[str]) -> bool:
    return any(name == package or name.startswith(f"{package}.") for package in packages)


def _load_adapter_of(name: str) -> None:
    for package, folder in _FOLDERS.items():
        if folder not in _adapters and _is_within(name, [package]):
            _adapters[folder] = importlib.import_module(f"treadle._as_ray.{folder}").ADAPTER


def _patch(name: str, module: ModuleType) -> None:
    for adapter in list(_adapters.values()):
        for patches in adapter.patches:
            if name in patches:
                patches[name](module)


class _Finder:
    """Comes before Python's own finders, and so before a real Ray."""

    def find_spec(self, name: str, path: Sequence[str] | None, _target: ModuleType | None = None) -> ModuleSpec | None:
        if name.partition(".")[0] == "ray":
            return _find_stand_in(name) or _find_in_treadle(name) or _find_in_wheel(name)
        if _is_within(name, _FOLDERS) and (spec := PathFinder.find_spec(name, path)) is not None:
            _load_adapter_of(name)
            return _with_patches(spec)
        return None


def _find_stand_in(name: str) -> ModuleSpec | None:
    for adapter in list(_adapters.values()):
        if name in adapter.stand_ins:
            return ModuleSpec(name, _StandInLoader(adapter.stand_ins[name]), is_package=True)
    return None


def _find_in_treadle(name: str) -> ModuleSpec | None:
    own_name = "treadle" + name.removeprefix("ray")
    with contextlib.suppress(ModuleNotFoundError):  # Raised if Treadle lacks even the parent package.
        if importlib.util.find_spec(own_name):
            return ModuleSpec(name, _StandInLoader(own_name))
    return None


def _find_in_wheel(name: str) -> ModuleSpec:
    if _is_within(name, _FOLDERS):
        if obstacle := wheel.obstacle():
            raise ModuleNotFoundError(
                f"Treadle runs {name} from the wheel of Ray {wheel.RELEASE}, but {obstacle}. "
                "Run `pip install 'treadle[ray]'` on every machine.",
                name=name,
            )
        _load_adapter_of(name)
    wanted = [package for adapter in list(_adapters.values()) for package in adapter.from_wheel]
    if _is_within(name, wanted):
        if spec := PathFinder.find_spec(name, [os.path.join(wheel.open_folder(), *name.split(".")[1:-1])]):
            return _with_patches(spec)
    elif any(package.startswith(f"{name}.") for package in wanted):
        return ModuleSpec(name, _StandInLoader({}), is_package=True)
    raise ModuleNotFoundError(
        f"No module named {name!r}: `ray` is Treadle in this process, which does not support that part of Ray.",
        name=name,
    )


class _StandInLoader(Loader):
    def __init__(self, stand_in: StandIn) -> None:
        self._stand_in = stand_in

    def exec_module(self, module: ModuleType) -> None:
        if isinstance(self._stand_in, str):
            # This must be the same module under a second name, because a copy would define its own classes.
            sys.modules[module.__name__] = importlib.import_module(self._stand_in)
        else:
            vars(module).update({"__getattr__": partial(_missing_attribute, module.__name__), **self._stand_in})
        _patch(module.__name__, sys.modules[module.__name__])


def _missing_attribute(package: str, attribute: str) -> Any:
    """In Ray, `import ray` alone makes most submodules available."""
    if package == "ray" and hasattr(treadle, attribute):
        return getattr(treadle, attribute)
    name = f"{package}.{attribute}"
    try:
        return importlib.import_module(name)
    except ModuleNotFoundError as error:
        if error.name != name or name in _RAYS_LIBRARIES:
            raise
    raise AttributeError(f"module {package!r}, which Treadle stands in for, has no attribute {attribute!r}")


def _with_patches(spec: ModuleSpec) -> ModuleSpec:
    if spec.loader is not None:  # A folder with no `__init__.py` has none.
        spec.loader = _PatchingLoader(spec.loader)
    return spec


class _PatchingLoader(Loader):
    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def create_module(self, spec: ModuleSpec) -> Any:
        return self._loader.create_module(spec)

    def exec_module(self, module: Any) -> None:
        name = module.__spec__.name
        module.__loader__ = module.__spec__.loader = self._loader
        self._loader.exec_module(module)
        if name.startswith("ray."):
            library_metrics.replace_in(module)
            if vars(module).get("ray") is sys.modules["ray"]:
                module.ray = importlib.import_module("treadle._as_ray.core.for_libraries")
        _patch(name, module)
