"""The settings that a driver sends to its job's workers, and how a worker applies them."""

from __future__ import annotations

import contextlib
import functools
import itertools
import json
import os
import re
import sys
from collections.abc import Callable, Iterable, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

from treadle import _native
from treadle._runtime_env import namesakes, overrides, package_versions, variables, withheld_files
from treadle._runtime_env.code_package import CodePackage, receive
from treadle._runtime_env.places import Places
from treadle._runtime_env.requirements import Requirements
from treadle.exceptions import RuntimeEnvSetupError

if TYPE_CHECKING:
    from treadle._native_types import MemberState
    from treadle._runtime_env.code_cache import CodeCache

# These variables can change a result, and are read only when a process starts. A worker is forked, so it has the values
# that its node was started with.
_READ_AT_START = ("LD_LIBRARY_PATH", "LD_PRELOAD", "PYTHONHASHSEED", "PYTHONOPTIMIZE", "PYTHONUTF8")
# These fields of a `JobSetup` are the ones that a task's own `runtime_env`, or a reload, can change.
_ENVIRONMENT = ("env_entries", "code_packages", "requirements", "edition")
# The standard library's first entry in a module path. Its name is enough, as the driver's may be on another machine.
_STANDARD_LIBRARY = re.compile(r"/python\d[\d.]*t?(\.zip)?$")
# A driver shows a line with this label only if no earlier such line began with the same word.
PATHS_LABEL = "treadle: paths"
# On `PYTHONPATH`, this folder puts right what that variable cannot express.
MODULE_ORDER = os.path.join(os.path.dirname(__file__), "module_order")
# This worker's copy of its `working_dir`.
_working_copy = ""
# The folder in which this worker's node was started.
_node_folder = ""


class JobSetup(NamedTuple):
    """A job's settings. They travel as JSON, so that a worker on the wrong Python can still read them and say so."""

    python: str
    folder: str
    module_path: list[str]
    env_entries: variables.Entries
    namespace: str
    log_to_driver: bool
    as_ray: bool  # Whether the driver has called `install_as_ray`.
    code_packages: list[CodePackage]
    requirements: Requirements | None
    drivers_packages: str  # The driver's `package_versions.listing`.
    places: Places  # What `folder` and `module_path` are on the driver's machine.
    hash_seed: int | None = None  # The seed of the driver's node, which every worker of the job must have.
    is_submitted: bool = False  # Whether the driver is part of a submitted command.
    discards_files: bool = False  # Whether what tasks write in their copies may be deleted.
    submitted_folder: str | None = None  # The command's own copy of its `--working-dir`, if that is the `working_dir`.
    edition: int = 0  # Tasks from before and after a reload of one of the driver's modules never share a worker.

    @staticmethod
    def of_this_process(
        env_entries: variables.Entries,
        namespace: str | None,
        log_to_driver: bool,
        as_ray: bool,
        search_first: list[str],
    ) -> JobSetup:
        folder, module_path = os.getcwd(), [os.path.abspath(entry) for entry in (*search_first, *sys.path)]
        namespace = namespace or os.urandom(16).hex()
        python, listing = _python_version(), package_versions.listing()
        places = Places.of_this_process([folder, *module_path])
        return JobSetup(
            python, folder, module_path, env_entries, namespace, log_to_driver, as_ray, [], None, listing, places
        )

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
            env_entries=[(name, text) for name, text in self.env_entries],
            code_packages=list(map(CodePackage.of, self.code_packages)),
            requirements=None if self.requirements is None else Requirements(*self.requirements),
            places=Places(*self.places),
        )

    @property
    def env_vars(self) -> dict[str, str]:
        return variables.in_force(self.env_entries)

    def encode(self) -> bytes:
        return json.dumps(self).encode()

    def encode_environment(self) -> bytes:
        return json.dumps({name: getattr(self, name) for name in _ENVIRONMENT}).encode()

    def with_environment(self, encoded: bytes) -> JobSetup:
        """Returns these settings with a task's environment in place of the job's. An empty one changes nothing."""
        return self._replace(**json.loads(encoded))._with_tuples_restored() if encoded else self

    def runtime_env(self) -> dict[str, Any]:
        packages = self.code_packages
        fields: dict[str, Any] = {
            "env_vars": self.env_vars,
            "working_dir": next((package.as_path() for package in packages if package.is_working_dir), None),
            "py_modules": [package.as_path() for package in packages if not package.is_working_dir],
            "excludes": list(dict.fromkeys(pattern for package in packages for pattern in package.excludes)),
        }
        if (wanted := self.requirements) is not None:
            fields |= wanted.runtime_env()
        return {name: value for name, value in fields.items() if value}

    def check_nodes(self, nodes: Iterable[MemberState]) -> None:
        """Raises if a node has another minor version of Python, which could not run the job's pickled bytecode."""
        for node in nodes:
            if node["status"] in ("alive", "catching up") and node["python"] is not None:
                self._check_python(node["address"], ".".join(map(str, node["python"])))

    def with_hash_seed_of(self, nodes: Iterable[MemberState]) -> JobSetup:
        own = _native.identity()["node_id"]
        return self._replace(hash_seed=next((node["hash_seed"] for node in nodes if node["node_id"] == own), None))

    def with_namesakes(self) -> JobSetup:
        """Notes the modules that this process, if it is the driver, has by now imported in place of sent ones."""
        noted = [
            package._replace(drivers_namesakes=namesakes.find(package.source) or package.drivers_namesakes)
            for package in self.code_packages
        ]
        return self._replace(code_packages=noted)

    def start_up_variables(self) -> dict[str, str]:
        """Returns the variables that a node must have been started with to serve this job."""
        return {name: value for name, value in variables.expanded(self.env_entries).items() if name in _READ_AT_START}

    def apply(self, code_cache: CodeCache) -> dict[CodePackage, str]:
        """Makes this worker import and open the same files as its driver would.

        The worker uses the copies that the driver has shipped, and otherwise the driver's own paths on this machine,
        except those that another user of this machine could have prepared. It returns the copies.
        """
        global _working_copy, _node_folder
        _node_folder = _node_folder or current_folder()
        code_cache.discards_files = self.discards_files
        self._check_python(_native.identity()["address"], _python_version())
        self._check_start_up()
        self._check_hash_seed()
        copies = self._receive(code_cache)
        working_dir = next((package for package in copies if package.is_working_dir), None)
        _working_copy = copies[working_dir] if working_dir else ""
        self._warn_of_unsafe_paths(working_dir)
        self.enter_folder(code_cache)
        if self.requirements is None:
            self.set_environment(copies, _warn_of_unused)
        else:
            self._install(self.requirements, copies, working_dir, code_cache)
        if working_dir is not None:
            self._enforce_overrides(working_dir)
        namesakes.refuse({f"{copy}/{path}": file for it, copy in copies.items() for path, file in it.drivers_namesakes})
        if any(package.withholds_files for package in copies):
            withheld_files.show_as_present()
        package_versions.warn_of_differences(self.drivers_packages)
        return copies

    def _enforce_overrides(self, working_dir: CodePackage) -> None:
        def is_sent(folder: str) -> bool:
            is_copy = f"{folder}/".startswith(f"{_working_copy}/")
            return is_copy or bool(_copies_of([folder], working_dir, _working_copy))

        # A task that packs a folder has its own copies on its path too, and those override nothing.
        of_driver = {name: folder for name, folder in working_dir.overridden if folder in self.module_path}
        own, installed = split_at_standard_library(self.module_path)
        overrides.enforce(of_driver, {*installed} - {*own}, is_sent)

    def _install(
        self,
        requirements: Requirements,
        copies: Mapping[CodePackage, str],
        working_dir: CodePackage | None,
        code_cache: CodeCache,
    ) -> None:
        from treadle._runtime_env.installer import Installer

        own_copy = functools.partial(code_cache.copy_for_this_job, "packages")
        installer = Installer(self.places, _native.identity()["address"], own_copy)
        of_node = dict(os.environ)
        self.set_environment(copies, _warn_of_unused)
        try:
            if working_dir is None:
                return installer.activate(requirements, None)
            # Other jobs get what is built, so it must come from the files as they were sent, not as tasks left them.
            with contextlib.chdir(receive(working_dir, code_cache, "build")):
                installer.activate(requirements, working_dir.digest)
        except Exception:  # The next try must not take the job's variables for the node's.
            os.environ.clear()
            os.environ.update(of_node)
            raise

    def enter_folder(self, code_cache: CodeCache) -> None:
        """Enters this machine's counterpart of `folder`. A worker stays in a named `working_dir`."""
        if not self._enter(self._in_copy(self.folder) if self._follows_driver() else _working_copy):
            # The node's own folder could have other files under the same names.
            self._enter(self._stand_in(code_cache), "/")

    def enter_other_folder(self, folder: str, places: Places, code_cache: CodeCache) -> None:
        """Follows a process of the job that has changed to `folder`."""
        moved = self._replace(folder=folder, places=places, module_path=[])
        if self._follows_driver():
            moved._replace(folder=self._in_copy(folder))._warn_of_unsafe_paths(None)
        moved.enter_folder(code_cache)

    def _stand_in(self, code_cache: CodeCache) -> str:
        """Returns an empty folder that stands for `folder` on this node. `janitor.rs` clears up after it.

        A driver that was not submitted cannot be failed for what its tasks write, so that goes where its user may look.
        """
        import hashlib

        name = hashlib.blake2b(os.fsencode(self.folder), digest_size=8).hexdigest()
        if not self.is_submitted and _node_folder and self._safe([_node_folder]):
            kept = os.path.join(_node_folder, "treadle-{job_id}-{node_id}".format_map(_native.identity()))
            with contextlib.suppress(OSError):
                for folder in (kept, os.path.join(kept, name)):
                    os.makedirs(folder, 0o700, exist_ok=True)  # The folder that it stands for may be private.
                return folder
        mode = 0o777 if self.is_submitted else 0o555
        return code_cache.copy_for_this_job("files", name, lambda path: os.mkdir(path, mode))

    def _follows_driver(self) -> bool:
        """Whether workers start where the driver is. They do, unless the program has named a `working_dir`."""
        return all(package.source == self.submitted_folder for package in self.code_packages if package.is_working_dir)

    def _in_copy(self, folder: str) -> str:
        """Returns this worker's counterpart of a folder that lies in another process's copy of the `working_dir`."""
        for package in (package for package in self.code_packages if package.is_working_dir):
            depth = len(_native.copy_within("enclosure").split("/"))
            _, is_in_a_workers_copy, rest = folder.partition("/".join(_working_copy.split("/")[-depth:]))
            if (part := rest if is_in_a_workers_copy else package.part_at(folder)) is not None:
                with contextlib.suppress(OSError):
                    os.makedirs(_working_copy + part, exist_ok=True)  # An ignore file may have left it out.
                return _working_copy + part
        return folder

    def set_environment(
        self, copies: Mapping[CodePackage, str], warn: Callable[[str, str], None] | None = None
    ) -> None:
        """Sets this process's variables and its module path. `copies` has the folder of each shipped package."""
        variables.set_safely(variables.expanded(self.env_entries), self.places, warn)
        named = variables.entries_of(os.environ["PYTHONPATH"]) if "PYTHONPATH" in self.env_vars else []
        own, installed = split_at_standard_library(self.module_path)
        shipped = []
        for package, copy in copies.items():
            # A script in a subfolder imports its neighbours, and must find them in the copy too.
            shipped += [*self._searched_before(copy, package, own), copy]
        if shipped:  # Python programs that a task starts must find the shipped code too.
            present = list(map(variables.as_entry, filter(os.path.exists, dict.fromkeys(shipped))))
            if any(package.is_behind(set(installed) - set(own)) for package in copies):
                # The top of the `working_dir` is the last of these, and would hide something that is installed.
                os.environ["TREADLE_SEARCHED_LAST"] = present.pop()
                present.insert(0, MODULE_ORDER)
            os.environ["PYTHONPATH"] = os.pathsep.join(
                dict.fromkeys([*present, *variables.entries_of(os.environ.get("PYTHONPATH"))])
            )
        # A folder that the driver searches only after the standard library keeps that place.
        later = self._with_copies(installed, copies)
        if not any(map(os.path.isdir, package_versions.site_folders(later))):
            later[:0] = sys.path  # The driver's installation is not on this machine, so the node's takes its place.
        extra = map(os.path.abspath, named)
        sys.path[:] = dict.fromkeys([*shipped, *extra, *self._safe(own), *later, *sys.path])

    def _searched_before(self, copy: str, package: CodePackage, entries: list[str]) -> list[str]:
        """Returns what comes before the top of a package's copy.

        That is the driver's path, as far as the last folder that lies in the package or overrides one of its modules.
        """
        overriding = {folder for _, folder in package.overridden}
        ends = [
            end for end, entry in enumerate(entries, 1) if package.part_at(entry) is not None or entry in overriding
        ]
        return self._with_copies(entries[: max(ends, default=0)], {package: copy})

    def _with_copies(self, entries: list[str], copies: Mapping[CodePackage, str]) -> list[str]:
        """Returns the safe ones of the driver's folders, and puts the copy of each shipped one in front of it."""
        paths = []
        for entry in entries:
            paths += [path for package, copy in copies.items() for path in _copies_of([entry], package, copy)]
            paths += self._safe([entry])
        return paths

    def follow(self, changes: Mapping[str, str | None]) -> None:
        """Makes the changes that another process has made to its variables since it started."""
        changed = {name: value for name, value in changes.items() if name not in _READ_AT_START}
        for name in changed:
            if changed[name] is None:
                os.environ.pop(name, None)
        variables.set_safely({name: value for name, value in changed.items() if value is not None}, self.places)

    def _safe(self, paths: Iterable[str]) -> list[str]:
        return [path for path in paths if self.places.weak_spot(path) is None]

    def _enter(self, *candidates: str) -> bool:
        """Enters the first that it can, and returns whether there was one.

        Programs read configuration and code from the current folder, so that is never one that others control.
        """
        for candidate in candidates:
            if candidate == "/" or self._safe([candidate]):
                with contextlib.suppress(OSError):
                    os.chdir(candidate)
                    return True
        return False

    def _warn_of_unsafe_paths(self, working_dir: CodePackage | None) -> None:
        for path in dict.fromkeys([self.folder, *self.module_path]):
            is_shipped = working_dir is not None and working_dir.part_at(path) is not None
            if not is_shipped and os.path.exists(path) and (spot := self.places.weak_spot(path)) is not None:
                _warn_of_unused(path, spot)

    def _receive(self, code_cache: CodeCache) -> dict[CodePackage, str]:
        """Fetches the job's packages, and returns their folders in the order in which they are searched."""
        if not self.code_packages:
            return {}

        in_order = sorted(self.code_packages, key=lambda package: package.is_working_dir)
        return {package: receive(package, code_cache, "files") for package in in_order}

    def _check_start_up(self) -> None:
        for name, value in self.start_up_variables().items():
            # The node has made the relative entries of its search paths absolute, from this same current folder.
            wanted, given = (
                set(map(os.path.abspath, variables.entries_of(each))) for each in (value, os.environ.get(name))
            )
            if not wanted <= given:
                raise RuntimeEnvSetupError(
                    f"{name} is read only as a process starts, and the node at {_native.identity()['address']} was "
                    f"started without {name}={value}. Set it where you start the nodes."
                )

    def _check_hash_seed(self) -> None:
        """Refuses to be a worker that would put a key in another partition than the job's other workers do."""
        wanted = self.start_up_variables().get("PYTHONHASHSEED", self.hash_seed)
        if wanted is not None and str(wanted) != (seed := os.environ.get("PYTHONHASHSEED")):
            raise RuntimeEnvSetupError(
                f"The job's workers have PYTHONHASHSEED={wanted}, but the node at {_native.identity()['address']} has "
                f"{seed}. Start all the nodes with the same value, or all without one."
            )

    def _check_python(self, address: str, version: str) -> None:
        if version != self.python:
            raise RuntimeEnvSetupError(
                f"The driver runs Python {self.python}, but the node at {address} runs {version}. "
                f"Run the driver with Python {version}, or start the node with --python."
            )


def working_copy() -> str:
    """Returns this worker's copy of its `working_dir`, or "" if it has none."""
    return _working_copy


def current_folder() -> str:
    """Returns "" if the folder has been removed."""
    try:
        return os.getcwd()
    except OSError:
        return ""


def _warn_of_unused(path: str, spot: str) -> None:
    _native.print_at_driver(
        PATHS_LABEL,
        f"{path} is not used on the node at {_native.identity()['address']}, where another user can change "
        f"{spot}. If tasks need its files, send them as the working_dir of the runtime_env.",
    )


def split_at_standard_library(module_path: list[str]) -> tuple[list[str], list[str]]:
    """Splits a module path where the standard library starts. The script's folder and `PYTHONPATH` come before it."""
    before = list(itertools.takewhile(lambda entry: not _STANDARD_LIBRARY.search(entry), module_path))
    return before, module_path[len(before) :]


def _copies_of(entries: Iterable[str], package: CodePackage, copy: str) -> list[str]:
    """Returns where those of the driver's folders that lie in a `working_dir` are in its copy."""
    return [copy + part for part in map(package.part_at, entries) if part is not None and os.path.exists(copy + part)]


def _python_version() -> str:
    return f"{sys.version_info.major}.{sys.version_info.minor}"
