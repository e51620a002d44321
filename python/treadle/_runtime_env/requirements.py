"""Reads the `pip` or `uv` field of a `runtime_env`. The two fields mean the same, because uv installs both."""

from __future__ import annotations

import os
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

_DEFAULT_TIMEOUT_SECONDS = 600
# A project's requirements.txt is likely to list Treadle, but a worker can run only the Treadle that its node has.
_TREADLE_ITSELF = re.compile(r"(^|#egg=)treadle(?![\w./-])", re.IGNORECASE)

# The metadata of a package that is named by a URL may name local projects. That of a package from an index may not.
_REMOTE_PACKAGE = re.compile(r"\s*(-e\s*|[\w.-]+\s*(\[.*?\])?\s*@\s*)?(?!file:)[\w+]+://")


class Requirements(NamedTuple):
    """The packages that a worker needs besides those of its node."""

    field: str  # This is "pip" or "uv".
    lines: list[str]  # These are the lines of a requirements file.
    options: list[str]  # These are added to the command line of `uv pip install`.
    check: bool  # Whether to run `uv pip check` afterwards.
    timeout_seconds: int  # -1 means no limit.
    local_digest: str = ""  # See `with_local_digest`.

    @staticmethod
    def of(runtime_env: Mapping[str, Any], inherited_folders: Sequence[str] = ()) -> Requirements | None:
        """Returns what a checked `runtime_env` asks for. A requirements file is read now, on this machine.

        `inherited_folders` are the names here of the `working_dir` that applies if `runtime_env` has none.
        """
        field = "pip" if runtime_env.get("pip") else "uv"
        given = runtime_env.get(field) or ()
        settings = given if isinstance(given, Mapping) else {"packages": given}
        if not (packages := settings["packages"]):
            return None
        from treadle._runtime_env import local_files, requirements_files

        if not isinstance(packages, list | tuple):
            own = runtime_env.get("working_dir")
            packages = requirements_files.read(field, packages, [own] if own else inherited_folders)
        lines = [line for line in local_files.statements_in(packages) if not _TREADLE_ITSELF.search(line)]
        options = settings.get("pip_install_options") or settings.get("uv_pip_install_options") or ()
        timeout = (runtime_env.get("config") or {}).get("setup_timeout_seconds") or _DEFAULT_TIMEOUT_SECONDS
        check = bool(settings.get(f"{field}_check"))
        return Requirements(field, lines, list(options), check, timeout) if lines else None

    def runtime_env(self) -> dict[str, Any]:
        """Returns the fields from which `of` would make these requirements again."""
        settings = {"packages": self.lines, f"{self.field}_check": self.check}
        if self.options:
            settings["pip_install_options" if self.field == "pip" else "uv_pip_install_options"] = self.options
        if self.timeout_seconds == _DEFAULT_TIMEOUT_SECONDS:
            return {self.field: settings}
        return {self.field: settings, "config": {"setup_timeout_seconds": self.timeout_seconds}}

    def with_local_digest(
        self, working_dir: str | None, env_vars: Mapping[str, str], has_every_node: Callable[[], bool]
    ) -> Requirements:
        """Adds a digest of the files that these requirements name on this machine, other than in a `working_dir`.

        A worker keeps the packages that it started with, so a task whose files have changed must not look as if it had
        the same environment. If this process cannot see all of those files, the digest is one that no worker has yet.
        Each node reads its own files, so this process sees them only if its machine `has_every_node`.
        """
        import hashlib

        from treadle._runtime_env import local_files

        start = working_dir or os.getcwd()
        variables = {**os.environ, **env_vars, local_files.WORKING_DIR_VARIABLE: start}
        files = local_files.named_by(self.lines, self.options, variables, start)
        statements = [*self.lines, *(line for file in files for line in file.statements())]
        if any(file.may_hide_files() for file in files) or any(map(_REMOTE_PACKAGE.match, statements)):
            return self._replace(local_digest=os.urandom(16).hex())
        unshipped = [file for file in files if not (working_dir and file.path.is_relative_to(working_dir))]
        if any(file.kind != "index" for file in unshipped) and not has_every_node():
            return self._replace(local_digest=os.urandom(16).hex())
        contents = [file.contents() for file in unshipped]
        return self._replace(
            local_digest=hashlib.sha256(repr(contents).encode()).hexdigest()[:32] if any(contents) else ""
        )
