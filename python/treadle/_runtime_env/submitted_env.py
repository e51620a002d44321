"""The `runtime_env` of a submitted job, which applies to its command and to the drivers that the command starts.

The client packs the job's folder and modules into one archive, and sends the other fields as JSON. The runner
applies those, and leaves them in a variable for `init`.
"""

from __future__ import annotations

import json
import os
import sys
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any

from treadle import _native
from treadle._runtime_env import variables
from treadle._runtime_env.code_package import archive_of
from treadle._runtime_env.job_setup import MODULE_ORDER, JobSetup
from treadle._runtime_env.marked_paths import CommandsFolder
from treadle._runtime_env.places import Places
from treadle._runtime_env.requirements import Requirements

if TYPE_CHECKING:
    from treadle._runtime_env.packages import PackedArchive

# This tells the drivers of a command that was submitted with `--discard-files`, which tell their workers.
DISCARDS_FILES = "TREADLE_DISCARD_FILES"
_VARIABLE = "TREADLE_RUNTIME_ENV"
# The subfolder of the archive that has the `py_modules`.
_MODULES = ".py_modules"
# This field is set if the `working_dir` has another module under the name of one of those.
_CLASH = "modules_clash"


def pack(runtime_env: Mapping[str, Any]) -> tuple[str, bytes]:
    """Returns the JSON and the archive of a checked `runtime_env`. The archive is empty if there is no code to send."""
    import io
    import zipfile

    from treadle._runtime_env import packages

    requirements = Requirements.of(runtime_env)
    fields: dict[str, Any] = {"env_vars": dict(runtime_env.get("env_vars") or {})} | (
        requirements.runtime_env() if requirements else {}
    )
    parts, whole = packages.pack(runtime_env, ()), io.BytesIO()
    opened = [(part, zipfile.ZipFile(io.BytesIO(part.archive))) for part in parts]
    tops = {part.source.resolve() for part in parts if part.is_working_dir}
    replaced = {
        _module_at(name) or name
        for part, archive in opened
        if not part.is_working_dir and all((top / part.source.name).resolve() != part.source.resolve() for top in tops)
        for name in archive.namelist()
        if name.endswith(".py")
    }
    with zipfile.ZipFile(whole, "w") as joined:
        taken: set[str] = set()
        for part, archive in opened:
            for entry in archive.infolist():
                contents, name = archive.read(entry), entry.filename
                key = _module_at(name) or name
                if not part.is_working_dir:
                    if key in taken:  # Of two modules with one name, the first counts, as it does in `init`.
                        continue
                    taken.add(key)
                    entry.filename = f"{_MODULES}/{name}"
                elif key in replaced:
                    fields[_CLASH] = True
                joined.writestr(entry, contents, compresslevel=1)
    return json.dumps(fields), whole.getvalue() if parts else b""


def _module_at(path: str) -> str | None:
    """Returns the top-level module that this path in an archive defines, if any."""
    name = path.partition("/")[0].removesuffix(".py")
    return name if path in (f"{name}.py", f"{name}/__init__.py") else None


def packages_folder(scratch: str) -> str:
    """Returns where the command's copy of its packages is. The node removes that folder if the runner is killed."""
    return f"{scratch}.packages"


def apply(encoded: str, enclosure: str, places: Places) -> None:
    """Sets this process's variables for the command. The archive, if any, has been unpacked within `enclosure`."""
    from treadle._runtime_env.installer import Installer

    def own_copy(_name: str, create: Callable[[str], None]) -> str:
        os.makedirs(os.path.dirname(enclosure), exist_ok=True)
        create(packages_folder(enclosure))
        return packages_folder(enclosure)

    def warn(path: str, spot: str) -> None:
        print(f"treadle: {path} is not used, as another user can change {spot}", file=sys.stderr)

    fields, scratch = json.loads(encoded), _native.copy_within(enclosure)
    installer = Installer(places, os.environ["TREADLE_ADDRESS"], own_copy)
    variables.set_safely(variables.expanded([*fields["env_vars"].items()]) | {_VARIABLE: encoded}, places, warn)
    if requirements := Requirements.of(fields):
        # No other job has this folder, so what is built from its files is not used again.
        installer.activate(requirements, os.path.basename(enclosure) if os.getcwd() == scratch else None)
    shipped = list(filter(os.path.isdir, [os.path.join(scratch, _MODULES), scratch]))
    if _CLASH in fields:
        shipped.insert(0, MODULE_ORDER)
    module_path = [*map(variables.as_entry, shipped), os.environ.get("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, module_path))


def inherited_variables() -> variables.Entries:
    """Returns the `env_vars` of the submitted job, if there is one."""
    return list(_fields().get("env_vars", {}).items())


def laid_under(runtime_env: Mapping[str, Any]) -> Mapping[str, Any]:
    """Adds the submitted job's code and packages, if there is one, to a checked `runtime_env` that overrides them."""
    own = {name: value for name, value in runtime_env.items() if value not in (None, [], (), {})}
    inherited: dict[str, Any] = {} if own.keys() & {"pip", "uv"} else _fields() | {"env_vars": {}}
    if folder := os.environ.get("TREADLE_WORKING_DIR"):
        inherited["working_dir"] = CommandsFolder(folder)
        if "working_dir" in own and os.path.isdir(modules := os.path.join(folder, _MODULES)):
            inherited["py_modules"] = [CommandsFolder(modules)]  # They otherwise travel inside the folder.
    return inherited | own


def modules_inside(setup: JobSetup) -> list[PackedArchive]:
    """Returns the submitted `py_modules` as an archive of their own, if they travel in the `working_dir` of `setup`."""
    from pathlib import Path

    from treadle._runtime_env import archives, packages

    return [
        packages.PackedArchive(
            Path(package.source, _MODULES), False, archives.subfolder(archive_of(package), _MODULES), (), ()
        )
        for package in setup.code_packages
        if package.source == setup.submitted_folder and f"/{_MODULES}" in map(package.part_at, setup.module_path)
    ]


def commands_folder(runtime_env: Mapping[str, Any]) -> str | None:
    """Returns the `working_dir` of what `laid_under` gave, if that is the command's own folder."""
    return str(folder) if isinstance(folder := runtime_env.get("working_dir"), CommandsFolder) else None


def _fields() -> dict[str, Any]:
    fields: dict[str, Any] = json.loads(os.environ.get(_VARIABLE, "{}"))
    fields.pop(_CLASH, None)
    return fields
