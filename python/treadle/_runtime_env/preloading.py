"""Imports pyarrow and pandas once on each node, in a zygote, to save each new worker half a second.

The process that submits a task makes a preload request if the task's worker is sure to import either library, and would
import it in a way that a zygote can reproduce. A node keeps a zygote for each distinct request, and forks the task's
worker from that zygote. Every other worker comes from a zygote that has imported neither library. Polars is not
preloaded, because importing it starts threads. journal/preloading.md has the measurements.
"""

from __future__ import annotations

import contextlib
import functools
import importlib
import importlib.util
import os
import sys
import time
from collections.abc import Callable, Iterable
from importlib.machinery import PathFinder
from types import ModuleType
from typing import NamedTuple

from treadle import _native
from treadle._runtime_env import package_versions
from treadle._runtime_env.job_setup import JobSetup, split_at_standard_library
from treadle._runtime_env.overrides import modules_in

# The node passes a request to its zygote in this environment variable, which the kernel limits to 128 KiB.
_VARIABLE = "TREADLE_PRELOAD"
_LONGEST_REQUEST = 32 << 10
_ALLOCATOR = "/libtreadle_alloc.so"
_LIBRARIES = ("pyarrow", "pandas")
# Importing any module of these packages imports both libraries.
_IMPORTERS = ("ray.data.", "ray.train.", "ray.tune.")
# This takes a further second. A request has `as_ray` if it is to be imported too.
_RAY_DATA = "ray.data"
# Either library brings in all of these: pyarrow imports pandas as soon as it is asked to make an array.
_MODULES = ("numpy", "numpy.random", "pyarrow", "pyarrow.compute", "pandas")
# Without these variables, OpenBLAS and pyarrow's jemalloc start threads. A task with one CPU gets `OMP_NUM_THREADS=1`
# anyway.
_NO_THREADS = {"OMP_NUM_THREADS": "1", "JE_ARROW_MALLOC_CONF": "background_thread:false"}


def imports_libraries(modules: Iterable[str]) -> bool:
    """Whether importing these modules, which this process has imported, is sure to import pyarrow or pandas."""
    if not any(library in sys.modules for library in _LIBRARIES):
        return False
    for name in modules:
        held = list(getattr(sys.modules.get(name), "__dict__", {}).values())
        imported = [name, *(value.__name__ for value in held if type(value) is ModuleType)]
        if any(each.partition(".")[0] in _LIBRARIES or f"{each}.".startswith(_IMPORTERS) for each in imported):
            return True
    return False


def encode_request(cpus: float) -> bytes:
    """Returns the preload request for a task that uses the libraries. It is empty if the worker must import them."""
    # A task with more CPUs needs more threads in OpenBLAS, and a zygote can have none.
    return _request_of(_native.identity()["job_id"], _uses_ray_data()) if cpus < 2 else b""


def _uses_ray_data() -> bool:
    """Without Ray's wheel, Modin is given a stand-in of that name."""
    return "__file__" in getattr(sys.modules.get(_RAY_DATA), "__dict__", ())


@functools.lru_cache(maxsize=1)
def _request_of(_job_id: str | None, uses_ray_data: bool) -> bytes:
    """Leaves out the job's own folders, so that jobs with the same packages and variables share a zygote."""
    setup = JobSetup.of_this_job()
    own_folders, installed = split_at_standard_library(setup.module_path)
    # A worker's own path is searched too. It has the copies of the shipped code, whose sources may be on another
    # machine.
    own_folders_here, installed_here = split_at_standard_library(sys.path)
    shipped = [package.source for package in setup.code_packages]
    names = modules_in([*own_folders, *own_folders_here, *shipped])
    names.update(os.path.basename(source).removesuffix(".py") for source in shipped)
    if "PYTHONPATH" in setup.env_vars or any(
        _shadows_installed_module(name, installed + installed_here) for name in names
    ):
        return b""
    shared = setup._replace(
        module_path=installed,
        folder="",
        code_packages=[],
        namespace="",
        log_to_driver=False,
        as_ray=setup.as_ray and uses_ray_data,
    )
    places = setup.places._replace(identities={entry: setup.places.identities.get(entry) for entry in installed})
    encoded = shared._replace(drivers_packages="", places=places).encode()
    return encoded if len(encoded) <= _LONGEST_REQUEST else b""


def _shadows_installed_module(name: str, installed: list[str]) -> bool:
    """Whether a zygote might import another module under the name of one of the job's own."""
    return name in _MODULES or PathFinder.find_spec(name, installed) is not None


class Preloaded(NamedTuple):
    """What a zygote's imports depended on. A zygote outlives jobs, so packages may be changed while it runs."""

    variables: dict[str, str]  # The zygote's environment before the imports.
    files: dict[str, object]  # The version of each module's file.
    site_folders: dict[str, object]  # The names in each.

    def is_current(self) -> bool:
        """Whether importing the libraries now would give the same modules."""
        return all(_version_of(file) == version for file, version in self.files.items()) and all(
            _names_in(folder) == names for folder, names in self.site_folders.items()
        )


def _version_of(file: str, unless_after_ns: int | None = None) -> object:
    """Only the kernel sets the time of a file's last change, so no rewrite keeps it, whatever its size and dates."""
    try:
        status = os.stat(file)
    except OSError:
        return None
    is_too_recent = unless_after_ns is not None and status.st_ctime_ns >= unless_after_ns
    return "unknown" if is_too_recent else (status.st_ino, status.st_size, status.st_ctime_ns)


def _names_in(folder: str) -> set[str]:
    with contextlib.suppress(OSError):
        return set(os.listdir(folder)) - {"__pycache__"}
    return set()


def preload(install_as_ray: Callable[[], None]) -> Preloaded | None:
    """Imports the libraries in a zygote, if the node has requested that.

    A fork does not carry threads over, and a worker closes the files that it inherits. So if the imports fail, start a
    thread or leave a file open, the zygote restarts with no request. Its workers then import the libraries themselves,
    and report any error to their job.
    """
    encoded = os.environ.pop(_VARIABLE, "")
    if not encoded:
        return None
    if os.environ.get("LD_PRELOAD", "").endswith(_ALLOCATOR):
        del os.environ["LD_PRELOAD"]  # It is for this process and its forks, and not for the programs that tasks run.
    variables, module_path, earlier_modules = dict(os.environ), list(sys.path), set(sys.modules)
    setup, began_ns = JobSetup.decode(encoded.encode()), time.time_ns()
    site_folders = package_versions.site_folders([*setup.module_path, *module_path])
    names: dict[str, object] = {folder: _names_in(folder) for folder in site_folders}
    try:
        if setup.as_ray:
            install_as_ray()
        _import_all(setup)
    except Exception as error:
        print(f"Each worker will import pyarrow and pandas itself: {error!r}", file=sys.stderr, flush=True)
        os.execve(sys.executable, sys.orig_argv, variables)
    sys.path[:] = module_path
    modules = [module for name, module in sys.modules.items() if name not in earlier_modules]
    files = filter(None, (getattr(module, "__dict__", {}).get("__file__") for module in modules))
    return Preloaded(variables, {file: _version_of(file, unless_after_ns=began_ns) for file in files}, names)


def _import_all(setup: JobSetup) -> None:
    """Imports the libraries under the job's variables, and then removes those variables from the environment."""
    variables, descriptors = dict(os.environ), os.listdir("/proc/self/fd")
    setup.set_environment({})
    os.environ.update(_NO_THREADS | dict(os.environ))
    for module in (*_MODULES, _RAY_DATA) if setup.as_ray else _MODULES:
        if importlib.util.find_spec(module.partition(".")[0]) is not None:
            importlib.import_module(module)
        if len(os.listdir("/proc/self/task")) > 1 or os.listdir("/proc/self/fd") != descriptors:
            raise RuntimeError(f"Importing {module} started a thread or left a file open.")
    for name in {*setup.env_vars, *_NO_THREADS}:
        del os.environ[name]
    os.environ.update(variables)


def reseed() -> None:
    """Reseeds `numpy.random` in a new worker, which would otherwise draw the same numbers as its siblings."""
    if random := sys.modules.get("numpy.random"):
        # Unlike `seed()`, this leaves a generator that can be told from one which the program has seeded.
        random.mtrand._rand.__init__()
