"""Installs a `runtime_env`'s packages with uv, in a virtual environment that all nodes of the machine share.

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
from collections.abc import Iterator
from pathlib import Path

from treadle import _native
from treadle._runtime_env import package_versions
from treadle._runtime_env.folder_cache import FolderCache, is_unfinished
from treadle._runtime_env.requirements import Requirements
from treadle.exceptions import RuntimeEnvSetupError

_DEFAULT_CACHE_GIB = "10"
_LONGEST_MESSAGE = 4000
# Requirements may name the worker's copy of the `working_dir` with this variable, as they do in Ray.
_WORKING_DIR_VARIABLE = "RAY_RUNTIME_ENV_CREATE_WORKING_DIR"


class Installer:
    """Reads the node's settings when it is made, so make it before the job's `env_vars` are applied."""

    def __init__(self) -> None:
        self._cache = FolderCache(os.path.join(os.environ["TREADLE_HOME"], "environments"))
        self._most_bytes = float(os.environ.get("TREADLE_ENVIRONMENT_CACHE_GIB", _DEFAULT_CACHE_GIB)) * 2**30
        self._uv = shutil.which("uv", path=os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()]))
        self._node_site_folders = package_versions.site_folders(sys.path)

    def activate(self, requirements: Requirements, working_dir_digest: str | None) -> None:
        """Builds the environment if necessary, and puts its packages ahead of the node's for this process's life.

        Relative paths in `requirements` start at the current folder. `working_dir_digest` is set if that folder is a
        copy of a `working_dir`.
        """
        seconds = requirements.timeout_seconds
        deadline = math.inf if seconds == -1 else time.monotonic() + seconds
        failed = f"The node at {_native.identity()['address']} cannot install the runtime_env's packages"
        built = False

        def build(folder: str) -> None:
            nonlocal built
            self._build(requirements, Path(folder), deadline)
            built = True

        try:
            folder = self._cache.acquire(_digest(requirements, working_dir_digest), build, deadline)
            os.utime(folder)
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
        _use(folder)

    def _build(self, requirements: Requirements, folder: Path, deadline: float) -> None:
        if self._uv is None:
            raise FileNotFoundError("uv is not installed. Run `pip install uv` in the node's Python environment.")
        print(f"Installing the runtime_env's packages in {self._cache.path}", file=sys.stderr, flush=True)
        # Unless the operator has named a cache for uv, its downloads go with the build, so that they cannot pile up.
        scratch = folder / "scratch"
        variables = {"UV_CACHE_DIR": str(scratch), **os.environ, _WORKING_DIR_VARIABLE: os.getcwd()}
        python = f"--python={folder}/bin/python"
        options = [option.replace(f"${{{_WORKING_DIR_VARIABLE}}}", os.getcwd()) for option in requirements.options]
        commands = [
            ["venv", "--no-project", "--relocatable", "--allow-existing", f"--python={sys.executable}", str(folder)],
            ["pip", "install", python, "--requirement=-", *options],
            *([["pip", "check", python]] if requirements.check else []),
        ]
        with _process_group() as group:
            for arguments in commands:
                # A build may compile on every core, so `nice` keeps it from starving the node and other jobs.
                subprocess.run(
                    ["nice", self._uv, *arguments],
                    input="\n".join(requirements.lines),
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    errors="replace",
                    env=variables,
                    process_group=group,
                    timeout=None if deadline == math.inf else deadline - time.monotonic(),
                    check=True,
                )
        shutil.rmtree(scratch, ignore_errors=True)
        # A Python program that a task starts must fall back on the node's packages, as the task itself does.
        fallbacks = "".join(f"import site; site.addsitedir({each!r})\n" for each in self._node_site_folders)
        Path(_site_folder(str(folder)), "zz-node-packages.pth").write_text(fallbacks)

    def _evict_least_recently_used(self) -> None:
        sizes, last_used = {}, {}
        for name in self._cache.names():
            path = os.path.join(self._cache.path, name)
            with contextlib.suppress(OSError):  # Another worker has just finished or removed the folder.
                last_used[name], sizes[name] = os.stat(path).st_mtime, _bytes_under(path)
        total = sum(sizes.values())
        for name in self._cache.unused(sorted(sizes, key=lambda name: (not is_unfinished(name), last_used[name]))):
            if total > self._most_bytes or is_unfinished(name):
                self._cache.remove(name)
                total -= sizes[name]


def _digest(requirements: Requirements, working_dir_digest: str | None) -> str:
    """Returns a digest of everything on this machine that decides what the environment will hold."""
    python = sys.executable, sys.version
    # The files are not synced to disk, so an environment from before a loss of power may be damaged.
    boot = Path("/proc/sys/kernel/random/boot_id").read_text()
    settings = sorted((name, value) for name, value in os.environ.items() if name.startswith("UV_"))
    local = [_identity_of(path, working_dir_digest) for path in _local_paths(requirements)]
    described = [python, boot, settings, local, requirements.lines, requirements.options, requirements.check]
    return hashlib.sha256(json.dumps(described).encode()).hexdigest()[:32]


def _local_paths(requirements: Requirements) -> Iterator[str]:
    """Yields the wheels, projects and further requirements files on this machine that the requirements name."""
    text = " ".join([*requirements.lines, *requirements.options])
    for word in re.split(r"[\s=@\[]+|file://", text.replace(f"${{{_WORKING_DIR_VARIABLE}}}", os.getcwd())):
        if ("/" in word or "." in word) and os.path.exists(word):
            yield os.path.abspath(word)


def _identity_of(path: str, working_dir_digest: str | None) -> object:
    # Each node has its own copy of a `working_dir`, so the copies' paths and times differ although their files do not.
    if working_dir_digest is not None and Path(path).is_relative_to(os.getcwd()):
        return working_dir_digest
    status = os.stat(path)
    return path, status.st_size, status.st_mtime_ns


@contextlib.contextmanager
def _process_group() -> Iterator[int]:
    """Gives the id of a new process group, which is killed when the block ends or this process dies."""
    leader = ["/bin/sh", "-c", "read _; kill -s KILL 0"]
    with subprocess.Popen(leader, stdin=subprocess.PIPE, process_group=0) as watchdog:
        yield watchdog.pid


def _bytes_under(folder: str) -> int:
    return sum(os.lstat(os.path.join(parent, name)).st_size for parent, _, names in os.walk(folder) for name in names)


def _site_folder(environment: str) -> str:
    return sysconfig.get_path("purelib", "venv", {"base": environment})


def _use(environment: str) -> None:
    """Makes this process, and the programs that it starts, use the environment as if it had been activated."""
    installed = package_versions.site_folders(sys.path)
    sys.path.insert(sys.path.index(installed[0]) if installed else len(sys.path), _site_folder(environment))
    site.addsitedir(_site_folder(environment))
    sys.executable = os.path.join(environment, "bin", "python")
    os.environ["PATH"] = os.pathsep.join([os.path.dirname(sys.executable), *os.get_exec_path()])
    os.environ["VIRTUAL_ENV"] = environment
