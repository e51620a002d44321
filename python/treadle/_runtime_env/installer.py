"""Installs a `runtime_env`'s packages with uv, in a virtual environment that all nodes of the machine share.

A task can write to its packages, as `pip install` does, so each job runs in a copy of that environment.

An environment is built once, by the first worker that needs it, while any others wait. A build that fails or is killed
leaves nothing that another worker would use. After each build, the least recently used environments are removed until
the cache is within its limit, except those that workers are using. The node, not this module, sees to it that no task
holds a slot during a build.
"""

from __future__ import annotations

import contextlib
import hashlib
import json
import math
import os
import re
import shutil
import site
import subprocess
import sys
import sysconfig
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path

from treadle import _libc, _native
from treadle._runtime_env import git_logins, local_files, package_versions
from treadle._runtime_env.folder_cache import FolderCache, digest_of, is_unfinished
from treadle._runtime_env.places import Places
from treadle._runtime_env.requirements import Requirements
from treadle._runtime_env.uv_inputs import UvInputs
from treadle._runtime_env.variables import as_entry
from treadle.exceptions import RuntimeEnvSetupError

_DEFAULT_CACHE_GIB = "10"
_LONGEST_MESSAGE = 4000
# This file describes the local files that an environment's packages came from although no requirement names them.
_FURTHER_SOURCES = "further-sources.json"
# With this ending, that file matches no description, so its environment is not used again.
_UNKNOWN = "\n"


class Installer:
    """Reads the node's settings when it is made, so make it before the job's `env_vars` are applied."""

    def __init__(self, places: Places, address: str, own_copy: Callable[[str, Callable[[str], None]], str]) -> None:
        """`own_copy` is given an environment's name and a function that copies it, and returns the job's copy."""
        self._places, self._address, self._own_copy = places, address, own_copy
        self._cache = FolderCache(os.path.join(os.environ["TREADLE_HOME"], "environments"))
        self._most_bytes = float(os.environ.get("TREADLE_ENVIRONMENT_CACHE_GIB", _DEFAULT_CACHE_GIB)) * 2**30
        self._uv = shutil.which("uv", path=os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()]))
        self._nice = shutil.which("nice") or "/usr/bin/nice"
        self._node_site_folders = package_versions.site_folders(sys.path)

    def activate(self, requirements: Requirements, working_dir_digest: str | None) -> None:
        """Builds the environment if necessary, and puts its packages ahead of the node's for this process's life.

        Relative paths in `requirements` start at the current folder. `working_dir_digest` is set if that folder is a
        copy of a `working_dir`.
        """
        seconds = requirements.timeout_seconds
        deadline = math.inf if seconds == -1 else time.monotonic() + seconds
        failed = f"The node at {self._address} cannot install the runtime_env's packages"
        built, now = False, None

        def build(folder: str) -> None:
            nonlocal built
            began_ns = time.time_ns()
            self._build(inputs, requirements.check, Path(folder), deadline)
            installed = local_files.installed_from(Path(_site_folder(folder)))
            further = [each for each in installed if not inputs.covers(each)]
            described = _describe(str(each.path) for each in further)
            # If a file was edited during the build, nobody knows which version was installed.
            is_known = inputs.digest() == first_digest and (
                described == now if now else not any(each.has_changed_since(began_ns) for each in further)
            )
            Path(folder, _FURTHER_SOURCES).write_text(described if is_known else described + _UNKNOWN)
            built = True

        try:
            inputs = UvInputs(requirements, working_dir_digest, self._places)
            folder = self._cache.acquire(first_digest := inputs.digest(), build, deadline)
            os.utime(folder)
            # An environment whose further sources have changed leads on to one that is named after them as they are.
            while not built and (now := _changed_sources(folder)):
                digest = hashlib.sha256(f"{folder} {now}".encode()).hexdigest()[:32]
                folder = self._cache.acquire(digest, build, deadline)
                os.utime(folder)
            copy = self._own_copy(os.path.basename(folder), partial(_copy, folder))
        except (TimeoutError, subprocess.TimeoutExpired):
            raise RuntimeEnvSetupError(
                f"{failed} within {seconds} s. Allow more time with 'config': {{'setup_timeout_seconds': ...}}."
            ) from None
        except subprocess.CalledProcessError as error:
            said = error.output.strip()[-_LONGEST_MESSAGE:] or f"It ended with status {error.returncode}."
            raise RuntimeEnvSetupError(f"{failed}. This is what uv said:\n{said}") from None
        except OSError as error:
            raise RuntimeEnvSetupError(f"{failed}: {error}") from None
        if built:
            self._evict_least_recently_used()
        _use(copy)

    def _build(self, inputs: UvInputs, check: bool, folder: Path, deadline: float) -> None:
        if self._uv is None:
            raise FileNotFoundError("uv is not installed. Run `pip install uv` in the node's Python environment.")
        print(f"Installing the runtime_env's packages in {self._cache.path}", file=sys.stderr, flush=True)
        scratch = folder / "scratch"
        variables = inputs.prepare(scratch)
        # No job imports from this environment itself, so each would otherwise compile its own copy.
        if not any(option.startswith("--no-compile") for option in inputs.install_options):
            variables.setdefault("UV_COMPILE_BYTECODE", "1")
        python = f"--python={folder}/bin/python"
        commands = [
            ["venv", "--no-project", "--relocatable", "--allow-existing", f"--python={sys.executable}", str(folder)],
            ["pip", "install", python, "--requirement=-", *inputs.install_options],
            *([["pip", "check", python]] if check else []),
        ]
        with _process_group() as group, _file_in_memory() as log, _file_in_memory() as excluded:
            excluded.write_text("treadle")  # A project or an included file may need it, but it is always the node's.
            variables["UV_EXCLUDE"] = f"{excluded} {variables.get('UV_EXCLUDE', '')}".strip()
            variables |= git_logins.guard(scratch, log, variables)
            for arguments in commands:
                is_check = arguments[:2] == ["pip", "check"]
                with log.open("wb") as output, _treadle_listed_in(folder) if is_check else contextlib.nullcontext():
                    # A build may compile on every core, so `nice` keeps it from starving the node and other jobs.
                    done = subprocess.run(
                        [self._nice, self._uv, *arguments, *inputs.common_options],
                        input="\n".join(inputs.lines),
                        stdout=output,
                        stderr=subprocess.STDOUT,
                        errors="replace",
                        env=variables,
                        process_group=group,
                        timeout=None if deadline == math.inf else deadline - time.monotonic(),
                    )
                if done.returncode:
                    git_logins.check_log(said := log.read_text(errors="replace"))
                    raise subprocess.CalledProcessError(done.returncode, done.args, said)
        shutil.rmtree(scratch, ignore_errors=True)
        # A Python program that a task starts must fall back on the node's packages, as the task itself does.
        fallbacks = "".join(f"import site; site.addsitedir({each!r})\n" for each in self._node_site_folders)
        Path(_site_folder(str(folder)), "zz-node-packages.pth").write_text(fallbacks)

    def _was_built_here(self, name: str) -> bool:
        """`TREADLE_HOME` may be a folder in which the user keeps environments too, even under digests."""
        is_marked = is_unfinished(name) or os.path.isfile(os.path.join(self._cache.path, name, _FURTHER_SOURCES))
        return is_marked and re.fullmatch("[0-9a-f]{32}", digest_of(name)) is not None

    def _evict_least_recently_used(self) -> None:
        sizes, last_used = {}, {}
        for name in filter(self._was_built_here, self._cache.names()):
            path = os.path.join(self._cache.path, name)
            with contextlib.suppress(OSError):  # Another worker has just finished or removed the folder.
                last_used[name], sizes[name] = os.stat(path).st_mtime, _bytes_under(path)
        total = sum(sizes.values())
        for name in self._cache.unused(sorted(sizes, key=lambda name: (not is_unfinished(name), last_used[name]))):
            if total > self._most_bytes or is_unfinished(name):
                self._cache.remove(name)
                total -= sizes[name]


@contextlib.contextmanager
def _treadle_listed_in(environment: Path) -> Iterator[None]:
    """Has uv count the node's Treadle as installed, since that is the one which the packages will get."""
    record = Path(_site_folder(str(environment)), f"treadle-{_native.VERSION}.dist-info")
    record.mkdir(exist_ok=True)
    (record / "METADATA").write_text(f"Metadata-Version: 2.1\nName: treadle\nVersion: {_native.VERSION}\n")
    (record / "WHEEL").write_text("Wheel-Version: 1.0\nTag: py3-none-any\n")
    yield
    shutil.rmtree(record)


@contextlib.contextmanager
def _process_group() -> Iterator[int]:
    """Gives the id of a new process group, which is killed when the block ends or this process dies."""
    leader = ["/bin/sh", "-c", "read _; kill -s KILL 0"]
    with subprocess.Popen(leader, stdin=subprocess.PIPE, process_group=0) as watchdog:
        yield watchdog.pid


@contextlib.contextmanager
def _file_in_memory() -> Iterator[Path]:
    """Gives the path of a file that this user's other processes can open, and that a full disk cannot cut short."""
    with open(_libc.memfd_create("uv.log"), "rb") as file:
        yield Path(f"/proc/{os.readlink('/proc/self')}/fd/{file.fileno()}")


def _copy(environment: str, to: str) -> None:
    """Hard links would be quicker, but a write through one changes the original."""
    shutil.copytree(environment, to, symlinks=True)


def _describe(sources: Iterable[str]) -> str:
    return json.dumps({path: local_files.LocalFile(Path(path), "package").contents() for path in sources})


def _changed_sources(environment: str) -> str | None:
    """Describes the environment's further sources as they are now, if they have changed since it was built."""
    then = Path(environment, _FURTHER_SOURCES).read_text()
    now = _describe(json.loads(then))
    return None if now == then else now


def _bytes_under(folder: str) -> int:
    return sum(os.lstat(os.path.join(parent, name)).st_size for parent, _, names in os.walk(folder) for name in names)


def _site_folder(environment: str) -> str:
    return sysconfig.get_path("purelib", "venv", {"base": environment})


def _use(environment: str) -> None:
    """Makes this process, and the programs that it starts, use the environment as if it had been activated."""
    installed = package_versions.site_folders(sys.path)
    folder = _site_folder(environment)
    sys.path.insert(sys.path.index(installed[0]) if installed else len(sys.path), folder)
    before = set(sys.path)
    site.addsitedir(folder)
    # The folders that its `.pth` files name, as for an editable package, have been appended behind the node's packages.
    place = sys.path.index(folder) + 1
    sys.path[place:] = sorted(sys.path[place:], key=before.__contains__)
    sys.executable = os.path.join(environment, "bin", "python")
    os.environ["PATH"] = os.pathsep.join([as_entry(os.path.dirname(sys.executable)), *os.get_exec_path()])
    os.environ["VIRTUAL_ENV"] = environment
