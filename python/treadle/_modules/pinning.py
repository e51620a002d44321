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
from collections.abc import Mapping
from importlib.machinery import SourceFileLoader
from types import CodeType, ModuleType
from typing import Any, NamedTuple

from treadle import _native
from treadle._modules import intentions, loads, manifests, paths, replay, sightings, unpinned
from treadle._modules.loads import Load
from treadle._modules.manifests import Manifest, digest_of
from treadle._runtime_env import variables
from treadle._runtime_env.code_package import CodePackage
from treadle._runtime_env.job_setup import JobSetup
from treadle._serialization.definitions import class_updates, running_calls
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
# The module path before any task had added to it.
_job_path: set[str] = set()
# This worker's copies of what was sent, each with the driver's folder, or with `None` if it is meant to differ.
_copies: dict[str, str | None] = {}
# The members that the last task had in each of the driver's modules before it took other code from the file.
_displaced: dict[str, tuple[ModuleType, dict[str, Any]]] = {}
_followed: tuple[bytes, bool] | None = None
# Whether a call has imported a module as it was before the latest manifest.
_is_behind = False
_is_following = True
_job = ""


def start(setup: JobSetup, copies: Mapping[CodePackage, str], notes: str) -> None:
    """Call this when a worker has applied its job's settings.

    A wheel, a task's own `runtime_env` and a `PYTHONPATH` in `env_vars` each choose code for the workers.
    """
    global _job
    _job, sightings.folder = str(_native.identity()["job_id"]), notes
    of_job = {(it.source, it.digest) for it in JobSetup.of_this_job().code_packages if not it.source.endswith(".whl")}
    for package, copy in copies.items():
        top = package.source if package.is_working_dir else os.path.dirname(package.source)
        is_drivers = (package.source, package.digest) in of_job and not package.is_meant_to_differ
        _copies[f"{copy}/"] = f"{top}/" if is_drivers else None
    named = variables.entries_of(variables.expanded(setup.env_entries).get("PYTHONPATH"))
    chosen = tuple(copy for copy, top in _copies.items() if top is None)
    others = {*map(os.path.abspath, named)}
    _entries.update(it for it in sys.path if it not in others and not f"{it}/".startswith(chosen))
    _job_path.update(sys.path)
    loads.choose_code = _choose_code


def stop_following() -> None:
    """Has this actor keep the modules and classes that it was made with, as a forked process would."""
    global _is_following
    _is_following = False
    class_updates.enter(b"", is_actor=False)


def follow(task: _native.Task, *, is_concurrent: bool = False) -> None:
    """Takes a task that is about to start. If it may run beside others, call `class_updates.end_call` after it."""
    global _followed, _is_behind
    if not _is_following:
        return
    brought = task.modules, task.kind != "function"
    if _displaced and task.kind == "function":
        _put_back()
    while True:
        if brought != _followed or _is_behind:
            _followed, _is_behind = None, False
            _take(*brought)
            _followed = brought
        if not is_concurrent:
            return
        running_calls.views[task] = running_calls.View(manifests.received, class_updates.present_table())
        if not _is_behind:  # From now on a call that imports an older version sees this one.
            replay.wait_until_shown()
            return
        del running_calls.views[task]


def _take(brought: bytes, is_actor: bool) -> None:
    """A worker never goes back to an older manifest."""
    modules, classes = marshal.loads(brought) if brought else (b"", b"")
    manifest = Manifest.decode(modules)
    is_later = manifest.job == _job and manifest.length >= manifests.received.length
    _catch_up(manifest if is_later else manifests.received)
    class_updates.enter(classes, is_actor=is_actor)


def _put_back() -> None:
    while _displaced:
        name, (module, members) = _displaced.popitem()
        vars(module).clear()
        vars(module).update(members)
        sys.modules[name], (package, _, last) = module, name.rpartition(".")
        if last in (siblings := loads.members_of(sys.modules.get(package))):
            siblings[last] = module


def prepare_task(classes_of_function: dict[type, dict[str, Any]]) -> None:
    """Implements `Hooks.prepare_task`."""
    if unpinned.watched and time.monotonic() >= unpinned.look_at:
        unpinned.look()
    if class_updates.has_changes:
        class_updates.prepare(classes_of_function)


def _catch_up(manifest: Manifest) -> None:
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
    if due:
        running_calls.wait(f"a reload of {due[0][1]}")
    if manifest != manifests.received:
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
    """Implements `loads.choose_code`. A task that reloads a module, or drops it first, asks for what is in the file."""
    name = loader.name
    if not is_own(name):
        return None
    if _native.is_connected() and not _native.identity()["is_worker"]:  # A forked child has started a job of its own.
        return None
    if not loader.path.startswith(tuple(_copies)):
        paths.note_folder_of(loader.path, manifests.received.began)
    manifest = _manifest_for(name)
    digest = manifest.digest_for(name)
    is_asked_for = not _is_importing() if is_reload else name in _imported and intentions.may_drop_modules()
    if digest is None:
        is_left_alone = is_reload and is_asked_for and name not in unpinned.watched
        return None if is_left_alone else _unpinned_code(module, loader)
    if is_asked_for and name not in unpinned.watched:
        if _is_as_sent(loader.path) and not _own_code_if(digest, loader):  # The driver's file has moved on.
            log, places = _history(manifest)
            if (last := log[places[name][-1]]).code and _stands_for(loader.path, last):
                return manifests.in_file(last.code, loader.path)
        if name in _imported and name not in _displaced and not _own_code_if(digest, loader):
            old = module if is_reload else replay.module_of(name) or _imported[name].module
            _displaced[name] = old, dict(vars(old))
        return None
    unpinned.forget(name)
    _imported[name] = _Imported(module, loader.path, None, manifest.length)
    try:
        _agree_on(name, manifest)
        return _pinned_code(module, loader, manifest, digest, is_reload)
    except BaseException:
        if not is_reload:
            del _imported[name]
        raise


def _manifest_for(name: str) -> Manifest:
    """A thread that is no call's own may be working for the oldest."""
    view = running_calls.own_view() or next(iter(running_calls.views.copy().values()), None)
    return view.manifest if view and view.manifest.digest_for(name) else manifests.received


def _agree_on(name: str, manifest: Manifest) -> None:
    """An actor's calls share a module, so it may be imported only when all that are running have the same version."""
    global _is_behind
    latest = manifests.received
    if manifest.length < latest.length:
        _is_behind = True
    if any(it.manifest.edition != latest.edition for it in running_calls.views.copy().values()):
        places = [at for at, it in enumerate(latest.fetch_log()) if it.name == name][1:]

        def differs(view: running_calls.View) -> bool:
            return any((at < view.manifest.length) != (at < manifest.length) for at in places)

        running_calls.wait(f"a reload of {name}", differs)


def _pinned_code(
    module: ModuleType, loader: SourceFileLoader, manifest: Manifest, digest: bytes, is_reload: bool
) -> CodeType | None:
    name = loader.name
    if not manifest.has_reloads and (code := _own_code_if(digest, loader)):
        return code
    if not _native.is_connected() and not _history.cache_info().currsize:
        return _code_for_a_child(digest, loader)
    log, places = _history(manifest)
    if not _stands_for(loader.path, last := log[places[name][-1]]):
        return None
    may_be_rewritten = not (is_reload or _is_as_sent(loader.path) or _own_code_if(digest, loader))
    if may_be_rewritten and intentions.may_drop_modules():
        raise RuntimeEnvSetupError(
            f"{loader.path} has other code than the driver has in {name}, and this task uses sys.modules, so it may "
            f"want either. Reload {name} in the driver. Or have the task call importlib.reload({name}) instead."
        )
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


def _is_as_sent(file: str) -> bool:
    """Whether this is a copy of one of the driver's files that no task has written to."""
    with contextlib.suppress(OSError):
        for copy in (copy for copy, top in _copies.items() if top and file.startswith(copy)):
            status = os.stat(file)
            return int(status.st_mtime) == _native.unpacked_time(file.removeprefix(copy), status.st_size)
    return False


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
    originals = (top + file.removeprefix(copy) for copy, top in _copies.items() if top and file.startswith(copy))
    if load.file in (file, *originals):
        return True
    entry, path = _entry_of(file, load.name), load.name.replace(".", "/")
    is_put_there = sys.path.count(entry) > _entries[entry] and os.path.exists(load.file)
    return entry in _entries and not is_put_there and file in (f"{entry}/{path}.py", f"{entry}/{path}/__init__.py")


def _entry_of(file: str, name: str) -> str:
    """Returns the entry of the module path in which this file is the module of this name."""
    return file.rsplit("/", name.count(".") + 1 + (os.path.basename(file) == "__init__.py"))[0]


def _unpinned_code(module: ModuleType, loader: SourceFileLoader) -> CodeType | None:
    is_sent = loader.path.startswith(tuple(_copies))
    is_of_job = _entry_of(loader.path, loader.name) in _job_path
    code = loads.read_code(loader, loader.name) if is_sent else unpinned.read(module, loader, is_of_job=is_of_job)
    _imported[loader.name] = _Imported(module, loader.path, code, manifests.received.length)
    return code
