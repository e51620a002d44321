"""Hashes of functions, values and environments that are the same in each life of a run, unless something has changed.

A description leaves out only what cannot change a result: where the code lies, in which file and on which lines, and
the ids of refs, whose contents the extension compares. Any other difference costs only a task's time.
"""

from __future__ import annotations

import hashlib
import io
import json
import os
import sys
import threading
import zipfile
from collections.abc import Mapping
from concurrent.futures import Future
from pathlib import Path
from types import CodeType, FunctionType
from typing import Any

from treadle import _native
from treadle._native import ObjectRef
from treadle._resuming import installed_code
from treadle._resuming.modules import OwnModules, names_in_code, script_path
from treadle._runtime_env import archives, local_files
from treadle._runtime_env.code_package import CodePackage, archive_of
from treadle._runtime_env.job_setup import JobSetup
from treadle._runtime_env.uv_inputs import settings_in
from treadle._serialization import pickling
from treadle._serialization.definitions import code

# These say how often, how long and with how much memory a task may be tried, which is what one changes after a failure.
# So is a mark.
_IGNORED_OPTIONS = {"idempotent", "max_retries", "memory", "resume", "retry_exceptions", "timeout"}


class _Pickler(pickling._ResultPickler):
    """What it writes is only ever hashed."""

    def __init__(self, refs: list[ObjectRef[Any]]) -> None:
        super().__init__("described")
        self.modules: set[str] = set()
        self._places = {ref: place for place, ref in enumerate(refs)}

    def persistent_id(self, obj: Any) -> object:
        return self._places[obj] if type(obj) is ObjectRef else super().persistent_id(obj)

    def _reduce(self, obj: Any) -> Any:
        if type(obj) is CodeType:
            self.modules.update(names_in_code(obj))
            return code.reduce_code(obj.replace(co_filename="", co_firstlineno=1, co_linetable=b""))
        if "_treadle_describe" in vars(type(obj)):
            return type(obj), (obj._treadle_describe(),)
        return (pickling.Copied, (obj.value,)) if type(obj) is pickling.Copied else super()._reduce(obj)

    def _reduce_definition(self, definition: Any) -> Any:
        if type(definition) is not FunctionType and not pickling._is_importable(definition):
            code.name_within_run(definition)
        return super()._reduce_definition(definition)


class Describer:
    def __init__(self) -> None:
        # Only the first call needs this, and a cold disk makes it slow.
        # An executor would take no work once the main thread has ended.
        self._installed_code: Future[object] = Future()
        threading.Thread(target=self._scan_installed_code, name="treadle-installed-code", daemon=True).start()
        self._modules = OwnModules()
        self._named_modules: set[str] = set()
        self._environments: dict[bytes, tuple[str, OwnModules | None]] = {}

    def _scan_installed_code(self) -> None:
        try:
            self._installed_code.set_result(installed_code.digest())
        except Exception as error:
            self._installed_code.set_exception(error)

    def of_value(self, value: object, refs: list[ObjectRef[Any]]) -> bytes | None:
        """`refs` are the refs inside the value, in the order in which it was sent."""
        try:
            pickled, *buffers = (pickler := _Pickler(refs)).parts((value, len(refs)))
            self._named_modules |= pickler.modules
            digest = hashlib.blake2b(self._modules.digest(pickler.modules), digest_size=16)
        except Exception:  # Pickling runs the value's own code, which may raise anything.
            return None
        for part in (pickled, *(buffer.raw() for buffer in buffers)):
            digest.update(hashlib.blake2b(part).digest())
        return digest.digest()

    def of_call(self, function: bytes, options: Mapping[str, Any], environment: bytes) -> bytes | None:
        if environment not in self._environments:
            setup = JobSetup.of_this_job().with_environment(environment)
            folders = [*setup.env_vars.get("PYTHONPATH", "").split(os.pathsep), *setup.module_path]
            only_in_workers = [it for it in folders if it and it not in map(os.path.abspath, sys.path)]
            modules = OwnModules(only_in_workers) if only_in_workers else None
            self._environments[environment] = _describe_setup(setup), modules
        settings, modules = self._environments[environment]
        of_modules = modules and modules.digest(self._named_modules.copy())
        options = {"copies": 2, **options}  # Nodes keep as many copies as a result was made with.
        names = sorted(options.keys() - _IGNORED_OPTIONS - {"runtime_env"})
        chosen = [(name, options[name]) for name in names]
        return self.of_value((function, chosen, settings, self._installed_code.result(), of_modules), [])


def _describe_setup(setup: JobSetup) -> str:
    if (requirements := setup.requirements) is not None and not requirements.local_digest:
        # The nodes' own copies of these files are among the outside inputs.
        working_dir = setup.runtime_env().get("working_dir")
        requirements = requirements.with_local_digest(working_dir, setup.env_vars, has_every_node=lambda: True)
    versions = [_native.VERSION, setup.python, sorted(setup.drivers_packages.split()), requirements]
    shipped = [(package.is_working_dir, _describe_package(package, setup)) for package in setup.code_packages]
    return json.dumps([versions, shipped, _describe_folder(setup), setup.env_entries, setup.hash_seed, setup.as_ray])


def _describe_folder(setup: JobSetup) -> str | None:
    """Relative paths lead elsewhere from another folder. A `working_dir` is the same wherever its copy lies."""
    for package in (it for it in setup.code_packages if it.is_working_dir):
        if package.source != setup.submitted_folder:
            return None
        if (part := package.part_at(setup.folder)) is not None:
            return part
    return setup.folder


def _describe_package(package: CodePackage, setup: JobSetup) -> str:
    """The script is left out, since its functions travel by value. A fix to one then keeps the results of others.

    So is what the command wrote in ignored files, such as its log, which is an outside input like any other file.
    """
    script = package.part_at(script_path()) or ""
    if not script and package.source != setup.submitted_folder:
        return package.digest
    parts, skips_ignored = set(), not _may_install_from(package, setup)
    with zipfile.ZipFile(io.BytesIO(archive_of(package))) as archive:
        of_ignored = archives.folders_of_ignored(archive.infolist())
        for entry in archive.infolist():
            name, folder = entry.filename, os.path.dirname(entry.filename)
            if skips_ignored and archives.is_ignored(entry):
                parts.add((f"{folder}/" if folder in of_ignored else name, "ignored"))
            elif name != script.lstrip("/"):
                mode, contents = entry.external_attr >> 16, hashlib.blake2b(archive.read(entry)).hexdigest()
                parts.add((name, f"{mode} {contents}"))
    return hashlib.blake2b(json.dumps(sorted(parts)).encode()).hexdigest()


def _may_install_from(package: CodePackage, setup: JobSetup) -> bool:
    """An ignored file that the installer may read, such as a wheel, is code."""
    if (wanted := setup.requirements) is None:
        return False
    variables = {**os.environ, **setup.env_vars, local_files.WORKING_DIR_VARIABLE: package.source}
    named = local_files.named_by(wanted.lines, wanted.options, variables, package.source)
    return bool(named or settings_in([Path(package.source)]))
