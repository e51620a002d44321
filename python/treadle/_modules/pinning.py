"""Gives a worker's imports the code that its driver has, and has an actor follow the driver's reloads."""

from __future__ import annotations

import contextlib
import functools
import marshal
import os
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable, Mapping
from importlib.machinery import SourceFileLoader
from types import CodeType, ModuleType
from typing import Any, NamedTuple

from treadle import _native
from treadle._modules import loads, manifests, replay, unpinned
from treadle._modules.loads import Load
from treadle._modules.manifests import Manifest, digest_of
from treadle._runtime_env import variables
from treadle._runtime_env.job_setup import CodePackage, JobSetup
from treadle._serialization import class_updates
from treadle._serialization.own_modules import is_own
from treadle.exceptions import RuntimeEnvSetupError


class _Imported(NamedTuple):
    module: ModuleType
    file: str
    code: CodeType | None  # `None` if the module was pinned.
    length: int  # The module shows this much of the driver's log.


_imported: dict[str, _Imported] = {}
# The entries of the module path in which a module stands for the driver's of that name.
_entries: Counter[str] = Counter()
# This worker's copies of what was sent, each with the driver's folder, or with `None` if it is meant to differ.
_copies: dict[str, str | None] = {}
_followed = b""
_is_following = True


def start(setup: JobSetup, copies: Mapping[CodePackage, str]) -> None:
    """Call this when a worker has applied its job's settings.

    A wheel, a task's own `runtime_env` and a `PYTHONPATH` in `env_vars` each choose code for the workers.
    """
    of_job = {(it.source, it.digest) for it in JobSetup.of_this_job().code_packages if not it.source.endswith(".whl")}
    for package, copy in copies.items():
        top = package.source if package.is_working_dir else os.path.dirname(package.source)
        is_drivers = (package.source, package.digest) in of_job and not package.is_meant_to_differ
        _copies[f"{copy}/"] = f"{top}/" if is_drivers else None
    named = variables.entries_of(variables.expanded(setup.env_entries).get("PYTHONPATH"))
    chosen = tuple(copy for copy, top in _copies.items() if top is None)
    others = {*map(os.path.abspath, named)}
    _entries.update(it for it in sys.path if it not in others and not f"{it}/".startswith(chosen))
    loads.choose_code = _choose_code


def stop_following() -> None:
    """Has this actor keep the modules and classes that it was made with, as a forked process would."""
    global _is_following
    _is_following = False
    class_updates.enter(b"", is_actor=False)


def follow(task: _native.Task, wait_for_calls: Callable[[str], None] | None = None) -> None:
    """Takes a task that is about to start. A worker never goes back to an older manifest.

    `wait_for_calls` is told of each change before it is made, and may refuse it by raising.
    """
    global _followed
    if not _is_following:
        return
    modules, classes = marshal.loads(task.modules) if task.modules else (b"", b"")
    if modules != _followed:
        manifest = Manifest.decode(modules)
        if manifest.job == _native.identity()["job_id"] and manifest.length >= manifests.received.length:
            _catch_up(manifest, wait_for_calls)
        _followed = modules
    class_updates.enter(classes, is_actor=task.kind != "function", wait_for_calls=wait_for_calls)


def prepare_task(classes_of_function: dict[type, dict[str, Any]]) -> None:
    """Implements `Hooks.prepare_task`."""
    if unpinned.watched and time.monotonic() >= unpinned.look_at:
        unpinned.look()
    if class_updates.has_changes:
        class_updates.prepare(classes_of_function)


def _catch_up(manifest: Manifest, wait_for_calls: Callable[[str], None] | None) -> None:
    """Reloads what the driver has. Only an actor meets another edition, but any worker may have had another file."""
    behind = {}
    for name, it in list(_imported.items()):
        if it.length < manifest.length and name in sys.modules and (digest := manifest.digest_for(name)):
            unpinned.forget(name)
            if manifest.has_reloads or (it.code is not None and digest_of(it.code) != digest):
                behind[name] = it
            else:
                _imported[name] = it._replace(code=None, length=manifest.length)
    log, places = _history(manifest) if behind else ([], {})
    due = []
    for place, name in sorted((at, each) for each in behind for at in places[each]):
        load, it = log[place], behind[name]
        has_it = place < it.length or (place == places[name][0] and it.code is not None and it.code == load.code)
        if not has_it and _stands_for(it.file, load):
            due.append((place, name, it))
    if due and wait_for_calls:
        wait_for_calls(f"a reload of {due[0][1]}")
    manifests.received = manifest
    _native.note_code_change()
    for place, name, it in due:
        replay.run(it.module, it.file, log, place, is_last=place == places[name][-1])
        _imported[name] = it._replace(code=None, length=place + 1)
    _imported.update({name: it._replace(code=None, length=manifest.length) for name, it in behind.items()})


@functools.lru_cache(maxsize=1)
def _history(manifest: Manifest) -> tuple[list[Load], dict[str, list[int]]]:
    log = manifest.fetch_log()
    return log, replay.needed_places(log) if manifest.has_reloads else {it.name: [at] for at, it in enumerate(log)}


def _choose_code(module: ModuleType, loader: SourceFileLoader, is_reload: bool) -> CodeType | None:
    """Implements `loads.choose_code`. A task that reloads a module asks for what is in the file."""
    name, manifest = loader.name, manifests.received
    if not is_own(name) or (is_reload and name not in unpinned.watched and not _is_importing()):
        return None
    if _native.is_connected() and not _native.identity()["is_worker"]:  # A forked child has started a job of its own.
        return None
    if (digest := manifest.digest_for(name)) is None:
        return _unpinned_code(module, loader)
    unpinned.forget(name)
    _imported[name] = _Imported(module, loader.path, None, manifest.length)
    if not manifest.has_reloads and (code := _own_code_if(digest, loader)):
        return code
    if not _native.is_connected() and not _history.cache_info().currsize:
        return _code_for_a_child(digest, loader)
    log, places = _history(manifest)
    if not _stands_for(loader.path, last := log[places[name][-1]]):
        return None
    if manifest.has_reloads and is_reload:
        replay.skip_to_the_present()
    elif manifest.has_reloads:
        replay.run_all(module, loader.path, log, places[name])
    elif last.code is None:
        raise replay.unknown_code(last)
    else:
        return manifests.in_file(last.code, loader.path)
    return loads.NOTHING


def _code_for_a_child(digest: bytes, loader: SourceFileLoader) -> CodeType:
    """A process that a task has forked cannot ask the driver."""
    if (code := _own_code_if(digest, loader)) is None:
        raise RuntimeEnvSetupError(
            f"{loader.path} has other code than the driver has in {loader.name}, and a task's child process cannot "
            "fetch the driver's. Import the module in the task, before it starts the child."
        )
    return code


def _is_importing() -> bool:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return any(it.f_code.co_name == "<module>" and it.f_globals.get("__name__") in _imported for it in frames)


def _own_code_if(digest: bytes, loader: SourceFileLoader) -> CodeType | None:
    """Returns the code of this machine's file, if that is what the driver has."""
    with contextlib.suppress(OSError, SyntaxError, ValueError):  # The file may be in the middle of an edit.
        code = same = loads.read_code(loader, loader.name)
        if (level := manifests.received.optimize) != sys.flags.optimize:
            same = compile(loader.get_data(loader.path), loader.path, "exec", dont_inherit=True, optimize=level)
        if digest_of(same) == digest:
            return code
    return None


def _stands_for(file: str, load: Load) -> bool:
    """It does not if it was chosen for the workers, or if a task has put its folder on the path or named its file."""
    depth = load.name.count(".") + 1 + (os.path.basename(file) == "__init__.py")
    originals = (top + file.removeprefix(copy) for copy, top in _copies.items() if top and file.startswith(copy))
    if load.file in (file, *originals):
        return True
    entry, path = file.rsplit("/", depth)[0], load.name.replace(".", "/")
    is_put_there = sys.path.count(entry) > _entries[entry] and os.path.exists(load.file)
    return entry in _entries and not is_put_there and file in (f"{entry}/{path}.py", f"{entry}/{path}/__init__.py")


def _unpinned_code(module: ModuleType, loader: SourceFileLoader) -> CodeType | None:
    is_sent = loader.path.startswith(tuple(_copies))
    code = loads.read_code(loader, loader.name) if is_sent else unpinned.read(module, loader)
    _imported[loader.name] = _Imported(module, loader.path, code, manifests.received.length)
    return code
