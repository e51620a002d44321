"""What a driver tells its workers about itself."""

from __future__ import annotations

import contextlib
import json
import os
import re
import sys
import time
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

from treadle import _native
from treadle.exceptions import RuntimeEnvSetupError

if TYPE_CHECKING:
    from treadle._native_types import NodeListing
    from treadle._runtime_env.code_cache import CodeCache

# These can change a result, and are read only as a process starts. Workers are forked, and so have their node's.
_READ_AT_START = ("LD_LIBRARY_PATH", "LD_PRELOAD", "PYTHONHASHSEED", "PYTHONOPTIMIZE", "PYTHONUTF8")


class Parcel(NamedTuple):
    """The `working_dir`, or one of the `py_modules`."""

    source: str
    is_working_dir: bool
    digest: str
    ref: str


class Setup(NamedTuple):
    """Travels as JSON, so that a worker on the wrong Python can still read it and say so."""

    python: str
    folder: str
    module_path: list[str]
    env_vars: dict[str, str]
    namespace: str
    log_to_driver: bool
    as_ray: bool  # The driver has called `install_as_ray`.
    parcels: list[Parcel]

    @staticmethod
    def of_this_process(env_vars: dict[str, str], namespace: str | None, log_to_driver: bool, as_ray: bool) -> Setup:
        module_path = [os.path.abspath(entry) for entry in sys.path]
        namespace = namespace or os.urandom(16).hex()
        return Setup(_python_version(), os.getcwd(), module_path, env_vars, namespace, log_to_driver, as_ray, [])

    @staticmethod
    def of_this_job() -> Setup:
        encoded = _native.job_setup()
        assert encoded is not None, "a worker learns its job before it runs any of the job's code"
        return Setup.decode(encoded)

    @staticmethod
    def decode(encoded: bytes) -> Setup:
        setup = Setup(*json.loads(encoded))
        return setup._replace(parcels=[Parcel(*fields) for fields in setup.parcels])

    def encode(self) -> bytes:
        return json.dumps(self).encode()

    def runtime_env(self) -> dict[str, Any]:
        fields = {
            "env_vars": self.env_vars,
            "working_dir": next((parcel.source for parcel in self.parcels if parcel.is_working_dir), None),
            "py_modules": [parcel.source for parcel in self.parcels if not parcel.is_working_dir],
        }
        return {name: value for name, value in fields.items() if value}

    def check_nodes(self, nodes: Iterable[NodeListing]) -> None:
        """Functions travel as bytecode, which only the same minor version can run."""
        for node in nodes:
            if node["status"] == "alive" and node["python"] is not None:
                self._check_python(node["address"], ".".join(map(str, node["python"])))

    def start_up_variables(self) -> dict[str, str]:
        """What a node must be started with to serve this job."""
        return {name: value for name, value in _expanded(self.env_vars).items() if name in _READ_AT_START}

    def adopt(self, code_cache: CodeCache) -> None:
        """Makes this process import and open what the driver would: what it sent, or else the same paths here."""
        self._check_python(_native.identity()["address"], _python_version())
        self._check_start_up()
        folder, shipped = self._receive(code_cache) if self.parcels else (self.folder, [])
        self.take_environment(shipped)
        with contextlib.suppress(OSError):
            os.chdir(folder)

    def take_environment(self, shipped: list[str]) -> None:
        """Sets this process's variables and its module path, which starts with the `shipped` folders."""
        variables = _expanded(self.env_vars)
        os.environ.update(variables)
        time.tzset()
        if shipped:  # For the programs that tasks start.
            os.environ["PYTHONPATH"] = os.pathsep.join([*shipped, *_entries(os.environ.get("PYTHONPATH"))])
        extra = _entries(variables.get("PYTHONPATH"))
        sys.path[:] = dict.fromkeys([*shipped, *extra, *self.module_path, *sys.path])

    def _receive(self, code_cache: CodeCache) -> tuple[str, list[str]]:
        """The working folder, and the folders to import from."""
        from treadle._runtime_env import packages

        working_folder = self.folder
        module_path: list[str] = []
        for parcel in sorted(self.parcels, key=lambda parcel: parcel.is_working_dir):
            folder = packages.receive(parcel, code_cache)
            if parcel.is_working_dir:
                working_folder = folder
                # A script in a subfolder imports its neighbours, and must find them in the copy too.
                inside = [entry for entry in self.module_path if entry.startswith(parcel.source + os.sep)]
                module_path += filter(os.path.exists, (folder + entry.removeprefix(parcel.source) for entry in inside))
            module_path.append(folder)
        return working_folder, module_path

    def _check_start_up(self) -> None:
        for name, value in self.start_up_variables().items():
            if not set(_entries(value)) <= set(_entries(os.environ.get(name))):
                raise RuntimeEnvSetupError(
                    f"{name} is read only as a process starts, and the node at {_native.identity()['address']} was "
                    f"started without {name}={value}. Set it where you start the nodes."
                )

    def _check_python(self, address: str, version: str) -> None:
        if version != self.python:
            raise RuntimeEnvSetupError(
                f"The driver runs Python {self.python}, but the node at {address} runs {version}. "
                f"Run the driver with Python {version}, or start the node with --python."
            )


def _expanded(variables: Mapping[str, str]) -> dict[str, str]:
    """`$NAME` and `${NAME}` stand for an earlier one's value, or else for this process's."""
    known = dict(os.environ)

    def value_of(mention: re.Match[str]) -> str:
        plain, braced = mention.groups("")
        # Any other text that names nothing is likelier a template or a password than a mention.
        return known.get(plain or braced, "" if braced.isupper() else mention[0])

    for name, value in variables.items():
        known[name] = re.sub(r"\$(?:(\w+)|\{(\w+)\})", value_of, value)
    return {name: known[name] for name in variables}


def _entries(search_path: str | None) -> list[str]:
    return [entry for entry in (search_path or "").split(os.pathsep) if entry]


def _python_version() -> str:
    return f"{sys.version_info.major}.{sys.version_info.minor}"
