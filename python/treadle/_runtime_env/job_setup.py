"""The settings that a driver sends to its job's workers, and how a worker applies them."""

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
from treadle._runtime_env import package_versions
from treadle._runtime_env.requirements import Requirements
from treadle.exceptions import RuntimeEnvSetupError

if TYPE_CHECKING:
    from treadle._native_types import MemberState
    from treadle._runtime_env.code_cache import CodeCache

# These variables can change a result, and are read only when a process starts. A worker is forked, so it has the values
# that its node was started with.
_READ_AT_START = ("LD_LIBRARY_PATH", "LD_PRELOAD", "PYTHONHASHSEED", "PYTHONOPTIMIZE", "PYTHONUTF8")
# These fields of a `JobSetup` are the ones that a task's own `runtime_env` can change.
_ENVIRONMENT = ("env_vars", "code_packages", "requirements")


class CodePackage(NamedTuple):
    """Says where a worker finds the job's `working_dir`, or one of its `py_modules`."""

    source: str
    is_working_dir: bool
    digest: str
    ref: str


class JobSetup(NamedTuple):
    """A job's settings. They travel as JSON, so that a worker on the wrong Python can still read them and say so."""

    python: str
    folder: str
    module_path: list[str]
    env_vars: dict[str, str]
    namespace: str
    log_to_driver: bool
    as_ray: bool  # Whether the driver has called `install_as_ray`.
    code_packages: list[CodePackage]
    requirements: Requirements | None
    drivers_packages: str  # The driver's `package_versions.listing`.

    @staticmethod
    def of_this_process(env_vars: dict[str, str], namespace: str | None, log_to_driver: bool, as_ray: bool) -> JobSetup:
        module_path = [os.path.abspath(entry) for entry in sys.path]
        namespace = namespace or os.urandom(16).hex()
        python, listing = _python_version(), package_versions.listing()
        return JobSetup(python, os.getcwd(), module_path, env_vars, namespace, log_to_driver, as_ray, [], None, listing)

    @staticmethod
    def of_this_job() -> JobSetup:
        encoded = _native.job_setup()
        assert encoded is not None, "a worker learns its job before it runs any of the job's code"
        return JobSetup.decode(encoded)

    @staticmethod
    def decode(encoded: bytes) -> JobSetup:
        return JobSetup(*json.loads(encoded))._with_tuples_restored()

    def _with_tuples_restored(self) -> JobSetup:
        return self._replace(
            code_packages=[CodePackage(*fields) for fields in self.code_packages],
            requirements=None if self.requirements is None else Requirements(*self.requirements),
        )

    def encode(self) -> bytes:
        return json.dumps(self).encode()

    def encode_environment(self) -> bytes:
        return json.dumps({name: getattr(self, name) for name in _ENVIRONMENT}).encode()

    def with_environment(self, encoded: bytes) -> JobSetup:
        """Returns these settings with a task's environment in place of the job's. An empty one changes nothing."""
        return self._replace(**json.loads(encoded))._with_tuples_restored() if encoded else self

    def runtime_env(self) -> dict[str, Any]:
        fields: dict[str, Any] = {
            "env_vars": self.env_vars,
            "working_dir": next((package.source for package in self.code_packages if package.is_working_dir), None),
            "py_modules": [package.source for package in self.code_packages if not package.is_working_dir],
        }
        if (wanted := self.requirements) is not None:
            fields[wanted.field] = {"packages": wanted.lines, f"{wanted.field}_check": wanted.check}
        return {name: value for name, value in fields.items() if value}

    def check_nodes(self, nodes: Iterable[MemberState]) -> None:
        """Raises if a node has another minor version of Python, which could not run the job's pickled bytecode."""
        for node in nodes:
            if node["status"] == "alive" and node["python"] is not None:
                self._check_python(node["address"], ".".join(map(str, node["python"])))

    def start_up_variables(self) -> dict[str, str]:
        """Returns the variables that a node must have been started with to serve this job."""
        return {name: value for name, value in _expanded(self.env_vars).items() if name in _READ_AT_START}

    def apply(self, code_cache: CodeCache) -> None:
        """Makes this worker import and open the same files as its driver would.

        The worker uses the copies that the driver has shipped, and otherwise the driver's own paths on this machine.
        """
        self._check_python(_native.identity()["address"], _python_version())
        self._check_start_up()
        folder, shipped = self._receive(code_cache) if self.code_packages else (self.folder, [])
        with contextlib.suppress(OSError):
            os.chdir(folder)
        if self.requirements is None:
            self.set_environment(shipped)
        else:
            from treadle._runtime_env.installer import Installer

            installer = Installer()
            self.set_environment(shipped)
            working_dir = next((package.digest for package in self.code_packages if package.is_working_dir), None)
            installer.activate(self.requirements, working_dir)
        package_versions.warn_of_differences(self.drivers_packages)

    def set_environment(self, shipped: list[str]) -> None:
        """Sets this process's variables and its module path, which starts with the `shipped` folders."""
        variables = _expanded(self.env_vars)
        os.environ.update(variables)
        time.tzset()
        if shipped:  # Python programs that a task starts must find the shipped code too.
            os.environ["PYTHONPATH"] = os.pathsep.join([*shipped, *_entries(os.environ.get("PYTHONPATH"))])
        extra = _entries(variables.get("PYTHONPATH"))
        sys.path[:] = dict.fromkeys([*shipped, *extra, *self.module_path, *sys.path])

    def _receive(self, code_cache: CodeCache) -> tuple[str, list[str]]:
        """Fetches the job's packages. Returns the working folder, and the folders to import from."""
        from treadle._runtime_env import packages

        working_folder = self.folder
        module_path: list[str] = []
        for package in sorted(self.code_packages, key=lambda package: package.is_working_dir):
            folder = packages.receive(package, code_cache)
            if package.is_working_dir:
                working_folder = folder
                # A script in a subfolder imports its neighbours, and must find them in the copy too.
                inside = [entry for entry in self.module_path if entry.startswith(package.source + os.sep)]
                module_path += filter(os.path.exists, (folder + entry.removeprefix(package.source) for entry in inside))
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
    """Replaces `$NAME` and `${NAME}` with the value of an earlier variable, or else with this process's value."""
    known = dict(os.environ)

    def value_of(reference: re.Match[str]) -> str:
        plain, braced = reference.groups("")
        # An unset `${UPPER_CASE}` expands to nothing. Any other text that names no variable is kept, because it is more
        # likely to be a template or a password.
        return known.get(plain or braced, "" if braced.isupper() else reference[0])

    for name, value in variables.items():
        known[name] = re.sub(r"\$(?:(\w+)|\{(\w+)\})", value_of, value)
    return {name: known[name] for name in variables}


def _entries(search_path: str | None) -> list[str]:
    return [entry for entry in (search_path or "").split(os.pathsep) if entry]


def _python_version() -> str:
    return f"{sys.version_info.major}.{sys.version_info.minor}"
