"""Imports pyarrow and pandas once on each node, in a zygote, where each new worker would spend half a second on them.

The process that submits a task makes a request, if the task's worker is sure to import one of them and would import it
in a way that a zygote can reproduce. A node keeps a zygote for each distinct request, and forks that task's worker from
it. Every other worker comes from a zygote that has imported neither. Polars is left out, since it starts threads as it
is imported. journal/preloading.md has the measurements.
"""

from __future__ import annotations

import functools
import importlib
import importlib.util
import itertools
import os
import sys
from collections.abc import Iterable
from importlib.machinery import PathFinder
from types import ModuleType

from treadle import _native
from treadle._runtime_env.job_setup import Setup

# The node passes a request to its zygote in this environment variable, which the kernel limits to 128 KiB.
_VARIABLE = "TREADLE_PRELOAD"
_LONGEST_REQUEST = 32 << 10
_LIBRARIES = ("pyarrow", "pandas")
# Either library brings in all of these: pyarrow imports pandas as soon as it is asked to make an array.
_MODULES = ("numpy", "numpy.random", "pyarrow", "pyarrow.compute", "pandas")
# Without these, OpenBLAS and pyarrow's jemalloc start threads. The first is what a task with one CPU has anyway.
_NO_THREADS = {"OMP_NUM_THREADS": "1", "JE_ARROW_MALLOC_CONF": "background_thread:false"}


def imports_libraries(modules: Iterable[str]) -> bool:
    """Whether importing these modules, which this process has imported, is sure to import pyarrow or pandas."""
    if not any(library in sys.modules for library in _LIBRARIES):
        return False
    for name in modules:
        held = list(getattr(sys.modules.get(name), "__dict__", {}).values())
        imported = [name, *(value.__name__ for value in held if type(value) is ModuleType)]
        if any(each.partition(".")[0] in _LIBRARIES for each in imported):
            return True
    return False


def request(cpus: float) -> bytes:
    """The request for a task of this job that imports the libraries. It is empty if the worker must import them."""
    return _request_of(_native.identity()["job_id"]) if cpus < 2 else b""  # More CPUs mean more threads in OpenBLAS.


@functools.lru_cache(maxsize=1)
def _request_of(_job_id: str | None) -> bytes:
    """It leaves out the job's own folders, so that all who use the same packages and variables share one zygote."""
    setup = Setup.of_this_job()
    own_folders, installed = _split_at_standard_library(setup.module_path)
    # In a worker, these also hold the copies of what the job has shipped, whose sources may be on another machine.
    own_folders_here, installed_here = _split_at_standard_library(sys.path)
    shipped = [parcel.source for parcel in setup.parcels]
    names = _modules_in([*own_folders, *own_folders_here, *shipped])
    names.update(os.path.basename(source).removesuffix(".py") for source in shipped)
    if "PYTHONPATH" in setup.env_vars or any(_hides_another(name, installed + installed_here) for name in names):
        return b""
    shared = setup._replace(
        module_path=installed, folder="", parcels=[], namespace="", log_to_driver=False, as_ray=False
    )
    encoded = shared.encode()
    return encoded if len(encoded) <= _LONGEST_REQUEST else b""


def _split_at_standard_library(module_path: list[str]) -> tuple[list[str], list[str]]:
    """What comes before the standard library is, as a rule, the script's folder and `PYTHONPATH`."""
    before = list(itertools.takewhile(lambda entry: not os.path.isfile(os.path.join(entry, "os.py")), module_path))
    return before, module_path[len(before) :]


def _modules_in(folders: list[str]) -> set[str]:
    import pkgutil

    return {module.name for module in pkgutil.iter_modules(folders)}


def _hides_another(name: str, installed: list[str]) -> bool:
    """Whether a zygote might import another module under the name of one of the job's own."""
    return name in _MODULES or PathFinder.find_spec(name, installed) is not None


def preload() -> None:
    """In a zygote, does what the node has requested, if anything.

    If that fails, or leaves a thread or an open file, which a fork would not carry over, the zygote starts again with
    no request. Its workers then import the libraries themselves, and report any error to their job.
    """
    encoded = os.environ.pop(_VARIABLE, "")
    if not encoded:
        return
    variables, module_path = dict(os.environ), list(sys.path)
    try:
        _import_all(Setup.decode(encoded.encode()))
    except Exception as error:
        print(f"Each worker will import pyarrow and pandas itself: {error!r}", file=sys.stderr, flush=True)
        os.execve(sys.executable, sys.orig_argv, variables)
    sys.path[:] = module_path


def _import_all(setup: Setup) -> None:
    """Leaves in the environment only what the libraries themselves put there."""
    variables, descriptors = dict(os.environ), os.listdir("/proc/self/fd")
    setup.take_environment([])
    os.environ.update(_NO_THREADS | dict(os.environ))
    for module in _MODULES:
        if importlib.util.find_spec(module.partition(".")[0]) is not None:
            importlib.import_module(module)
        if len(os.listdir("/proc/self/task")) > 1 or os.listdir("/proc/self/fd") != descriptors:
            raise RuntimeError(f"Importing {module} started a thread or left a file open.")
    for name in {*setup.env_vars, *_NO_THREADS}:
        del os.environ[name]
    os.environ.update(variables)


def reseed() -> None:
    """In a new worker. It would otherwise draw the same numbers from `numpy.random` as each of its siblings."""
    if random := sys.modules.get("numpy.random"):
        random.seed()
