"""Has a worker refuse a module that the driver lacks, once its file has been saved with other code.

Nothing says whether a task was submitted before the save or after it, so neither version can be given to it.
"""

from __future__ import annotations

import contextlib
import os
import sys
import time
import traceback
from importlib.machinery import SourceFileLoader
from types import CodeType, ModuleType
from typing import Any, NamedTuple

from treadle import _native
from treadle._modules import children, intentions, loads, manifests, other_nodes, sightings
from treadle._modules.earlier_imports import words_in
from treadle.exceptions import RuntimeEnvSetupError

# A worker with many such modules works this many times as long as it has taken to look at their files.
_WORK_FOR_LOOKS = 20
_BETWEEN_LOOKS_SECONDS = 0.25


class _Watched(NamedTuple):
    module: ModuleType
    loader: SourceFileLoader
    code: CodeType | None
    version: object
    is_edited: bool = False


class _Refused(ModuleType):
    """The module stays in `sys.modules`, so that a task can still import it in order to reload it."""

    def __getattribute__(self, name: str) -> Any:
        if name.startswith("__") or name not in loads.members_of(self):
            return super().__getattribute__(name)
        raise _error_for(", ".join(sorted(module for module, it in watched.items() if it.is_edited)))


def _error_for(edited: str) -> RuntimeEnvSetupError:
    return RuntimeEnvSetupError(
        f"{edited} was saved after tasks had imported it, and the driver has not imported it, so tasks would run two "
        "versions. Import it in the driver and submit them again, or reload it in each task."
    )


watched: dict[str, _Watched] = {}
_refused: list[ModuleType] = []
look_at = 0.0


def read(module: ModuleType, loader: SourceFileLoader, *, is_of_job: bool) -> CodeType | None:
    """A task that imports a module again, or loads it by its path, asks for what is in the file."""
    version = _version_of(loader.path)
    code = loads.read_code(loader, loader.name)
    manifest = manifests.received
    sighting = sightings.Sighting(
        loader.path, manifests.digest_of(code), manifest.edition, manifest.began, manifest.folders, is_of_job
    )
    is_edited = (
        _is_imported_by_name()
        and not (loader.name in watched and intentions.may_reload())
        and not sightings.is_first_version(sighting, children if children.is_child() else other_nodes)
    )
    if is_edited and not intentions.may_reload():
        raise _error_for(loader.name)
    watched[loader.name] = _Watched(module, loader, code, version, is_edited)
    _native.prepare_each_task()
    if _refused or is_edited:
        _refuse()
    return code


def _is_imported_by_name() -> bool:
    callers = (
        frame.f_back for frame, _ in traceback.walk_stack(sys._getframe()) if frame.f_code.co_name == "exec_module"
    )
    return (caller := next(callers, None)) is not None and caller.f_code.co_name == "_load_unlocked"


def forget(name: str) -> None:
    if watched.pop(name, None) and _refused:
        _refuse()


def look() -> None:
    global look_at
    began, has_news = time.thread_time(), False
    for name, it in list(watched.items()):
        if (version := _version_of(it.loader.path)) not in (it.version, None):
            watched[name], has_news = it._replace(version=version, is_edited=_code_in(it.loader) != it.code), True
    look_at = time.monotonic() + max(_BETWEEN_LOOKS_SECONDS, (time.thread_time() - began) * _WORK_FOR_LOOKS)
    if has_news:
        _refuse()


def _refuse() -> None:
    """A module that names an edited one may have taken something from it."""
    while _refused:
        _refused.pop().__class__ = ModuleType
    words = {name: words_in(it.code) for name, it in watched.items()}
    found = {name for name, it in watched.items() if it.is_edited}
    while found:
        _refused.extend(it for name in found if type(it := watched[name].module) is ModuleType)
        words = {name: it for name, it in words.items() if name not in found}
        found = {user for user, it in words.items() if any(name.rpartition(".")[2] in it for name in found)}
    for module in _refused:
        module.__class__ = _Refused


def _code_in(loader: SourceFileLoader) -> CodeType | None:
    """A `.pyc` file may be out of date."""
    with contextlib.suppress(OSError, SyntaxError, ValueError):
        return compile(loader.get_data(loader.path), loader.path, "exec", dont_inherit=True)
    return None


def _version_of(file: str) -> object:
    try:
        status = os.stat(file)
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_ctime_ns
