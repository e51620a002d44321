"""Runs the versions of a module that the driver has reloaded.

A reload does not reach what another module has taken by `from rates import vat`, or has computed as it was imported.
So a worker also runs the older versions that such modules saw, and shows those again while it imports them.
"""

from __future__ import annotations

import bisect
import contextlib
import functools
import importlib.util
import math
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from treadle._modules import other_threads
from treadle._modules.earlier_imports import words_in
from treadle._modules.loads import Load, members_of
from treadle._modules.manifests import in_file
from treadle._runtime_env import namesakes
from treadle.exceptions import RuntimeEnvSetupError


@dataclass(eq=False)
class _Version:
    place: int
    module: ModuleType
    members: dict[str, Any]  # These are up to date only while another version is shown.


class _Step(NamedTuple):
    module: ModuleType
    file: str
    log: Sequence[Load]
    place: int
    is_last: bool

    @property
    def name(self) -> str:
        return self.log[self.place].name


class _Thread(threading.local):
    def __init__(self) -> None:
        self.waiting: list[_Step] = []
        self.running: list[str] = []
        # The place in the driver's log at which the load that is being run had ended.
        self.moment = math.inf
        # While other threads may be looking, the modules that this import has made. It shows no others' older versions.
        self.own: dict[str, list[ModuleType]] | None = None


_thread = _Thread()
_ends: tuple[Sequence[Load], list[int]] = (), []
_versions: dict[str, list[_Version]] = {}
_shown: dict[str, _Version] = {}
# The thread that has the worker to itself for an import, if any.
_alone: set[int] = set()
_POLL_SECONDS = 0.001


def needed_places(log: Sequence[Load]) -> dict[str, list[int]]:
    """Returns the places of each module's last load, and of the earlier ones that some needed load may have used."""
    naming: dict[str, set[str]] = defaultdict(set)
    for load in log:
        for word in words_in(load.code):
            naming[word].add(load.name)

    @functools.cache
    def users_of(name: str) -> set[str]:
        """Returns the modules that name this one, directly or not."""
        found, newest = set[str](), {name}
        while newest := {user for it in newest for user in naming.get(it.rpartition(".")[2], ())} - found:
            found |= newest
        return found - {name}

    ends, places = _ends_of(log), defaultdict[str, list[int]](list)
    has_grown = True
    while has_grown:  # A module comes before those that it imports, and may use them or be used by them.
        has_grown, following = False, dict[str, int]()
        for place, load in reversed(list(enumerate(log))):
            later = [it for it in places[load.name] if it > place]
            if place not in places[load.name] and (
                not later
                or (log[later[0]].how == "patch" and load.how != "patch")
                or any(place <= ends[at] < following[load.name] for it in users_of(load.name) for at in places[it])
            ):
                bisect.insort(places[load.name], place)
                has_grown = True
            following[load.name] = place
    return dict(places)


def _ends_of(log: Sequence[Load]) -> list[int]:
    """Returns, for each load, the place of the last one that began before it had ended."""
    global _ends
    if _ends[0] is not log:
        ends = list(range(len(log)))
        for place, load in reversed(list(enumerate(log))):
            if load.within >= 0:
                ends[load.within] = max(ends[load.within], ends[place])
        _ends = log, ends
    return _ends[1]


def run_all(module: ModuleType, file: str, log: Sequence[Load], places: list[int]) -> None:
    """Imports a module. Its later versions wait for the modules that are importing it, which they may use."""
    _versions.pop(name := log[places[0]].name, None)
    _shown.pop(name, None)
    steps = []
    for place in places:
        if place != places[0] and log[place].how == "import":  # The driver had taken it out of `sys.modules`.
            assert module.__spec__ is not None
            module = importlib.util.module_from_spec(module.__spec__)
        steps.append(_Step(module, file, log, place, place == places[-1]))
    with _unseen():
        if _thread.own is not None:
            _thread.own[name] = [it.module for it in steps] if steps[1:] else []
            for it in _thread.own[name]:
                other_threads.hold(it)
        _thread.waiting[:] = [it for it in _thread.waiting if it.name != name] + steps[1:]
        try:
            _run(*steps[0])
        finally:
            _run_what_is_due()


@contextlib.contextmanager
def _unseen() -> Iterator[None]:
    """Decides, for the whole of a thread's outermost import, whether it may show older versions to the process."""
    if _thread.running or _thread.own is not None:
        yield
        return
    _alone.add(threading.get_ident())
    try:
        if other_threads.exist():
            _alone.discard(threading.get_ident())
            _thread.own = {}
        yield
    finally:
        _alone.discard(threading.get_ident())
        other_threads.end_view()
        own, _thread.own = _thread.own, None
        for module in (it for modules in (own or {}).values() for it in modules):
            other_threads.release(module)


def wait_until_shown() -> None:
    """An actor starts no call while one of its threads may be showing older versions."""
    while _alone:
        time.sleep(_POLL_SECONDS)


def module_of(name: str) -> ModuleType | None:
    return _shown[name].module if name in _shown else None


def _view_if_shared(log: Sequence[Load], place: int) -> None:
    """Shows this thread alone the older versions that a load may use, of modules that other threads have, or raises."""
    if _thread.own is None:
        return
    other_threads.raise_if_refused()
    end = _ends_of(log)[place]
    later = {it.name for it in log[end + 1 :] if it.name not in _thread.own}
    words, seen = words_in(log[place].code) if later else set(), set[int]()
    while named := {at for at in range(end + 1) if log[at].name.rpartition(".")[2] in words} - seen:
        for name in sorted(later & {log[at].name for at in named}):
            modules = {it.module for it in _versions.get(name, ())}
            if len(modules) > 1 or not all(map(other_threads.can_view, modules)):
                raise other_threads.error_for(log[place].name, name)
            other_threads.begin_view(log[place].name, _older_members, functools.partial(_has_run, log))
        seen |= named
        words = words.union(*(words_in(log[at].code) for at in named))


def _older_members(name: str) -> dict[str, Any] | None:
    if not (versions := _versions.get(name)) or name in (_thread.own or ()):
        return None
    return None if (wanted := _wanted(versions)) is _shown.get(name, wanted) else wanted.members


def _has_run(log: Sequence[Load], name: str) -> bool:
    places = [at for at, it in enumerate(log) if it.name == name and at <= _thread.moment]
    return any(it.place in places[-1:] for it in _versions.get(name, ()))


def _wanted(versions: list[_Version]) -> _Version:
    return next((it for it in reversed(versions) if it.place <= _thread.moment), versions[0])


def run(module: ModuleType, file: str, log: Sequence[Load], place: int, *, is_last: bool) -> None:
    try:
        _run(module, file, log, place, is_last)
    finally:
        _run_what_is_due()


def _run_what_is_due() -> None:
    failure = None
    while due := [it for it in _thread.waiting if it.place <= _thread.moment and it.name not in _thread.running]:
        _thread.waiting.remove(step := min(due, key=lambda it: (_ends_of(it.log)[it.place], -it.place)))
        try:
            _run(*step)
        except Exception as error:  # The other modules must not be left at an older version.
            sys.modules.pop(step.name, None)
            failure = failure or error
    if failure:
        raise failure


def _run(module: ModuleType, file: str, log: Sequence[Load], place: int, is_last: bool) -> None:
    load = log[place]
    if load.code is None and is_last:
        raise unknown_code(load)
    _view_if_shared(log, place)
    outer, _thread.moment = _thread.moment, _ends_of(log)[place]
    _thread.running.append(load.name)
    _show_all()
    members = members_of(module)
    before, version = dict(members), _Version(place, module, {})
    if load.name not in _shown and "__builtins__" in before:  # An actor has imported it before any reload.
        _versions[load.name] = [_shown.setdefault(load.name, _Version(-1, module, {}))]
    if load.name in _shown:
        _shown[load.name].members = dict(members_of(_shown[load.name].module))
    _versions.setdefault(load.name, []).append(version)
    _shown[load.name], sys.modules[load.name] = version, module
    if _versions[load.name][1:]:
        other_threads.share(module)
    try:
        if load.code is not None:
            exec(in_file(load.code, file), members)
        if "patch" in load.how:
            _patch_all(before, members, keeps_objects=load.how == "patch")
    except Exception:
        if is_last:  # An earlier version may have failed in the driver too, which is why there is a later one.
            del _versions[load.name], _shown[load.name]
            raise
        if len(_versions[load.name]) == 1 and "__builtins__" not in before:
            _run_beneath(members, file, log, place)
    finally:
        _thread.moment = outer
        _thread.running.remove(load.name)
        _show_all()
    _view_if_shared(log, place)  # Another thread may have imported it meanwhile.


def _run_beneath(members: dict[str, Any], file: str, log: Sequence[Load], place: int) -> None:
    """A reload that failed has left the driver with the rest of the last version that ran to its end."""
    failed = [log[place]]
    for load in reversed(log[:place]):
        if load.name == failed[0].name and failed[-1].how != "import":
            if _succeeds(load, file, members):
                for it in reversed(failed):
                    _succeeds(it, file, members)
                return
            failed.append(load)


def _succeeds(load: Load, file: str, members: dict[str, Any]) -> bool:
    with contextlib.suppress(Exception):
        if load.code is not None:
            exec(in_file(load.code, file), members)
        return True
    return False


def skip_to_the_present() -> None:
    """The module that is being imported has reloaded another, and so it did in the driver."""
    _thread.moment = math.inf
    _show_all()
    _run_what_is_due()


def unknown_code(load: Load) -> RuntimeEnvSetupError:
    if not load.file.endswith(".py"):
        return namesakes.error_for(load.name, load.file)
    return RuntimeEnvSetupError(
        f"The driver imported {load.name} before it imported Treadle, and {load.file} no longer agrees with that "
        f"module. So tasks cannot be given its code. Call importlib.reload({load.name}) in the driver, or import "
        "Treadle first."
    )


def _show_all() -> None:
    for name, versions in list(_versions.items()):
        if _thread.own is not None and name not in _thread.own:
            continue
        if (wanted := _wanted(versions)) is not (shown := _shown[name]):
            shown.members = dict(members_of(shown.module))
            members_of(wanted.module).update(wanted.members)
            _shown[name], sys.modules[name] = wanted, wanted.module


def _patch_all(before: dict[str, Any], members: dict[str, Any], *, keeps_objects: bool) -> None:
    """Does what `%autoreload` does to a module's older functions and classes."""
    for name, old in before.items():
        if (new := members.get(name, old)) is not old and _patch(old, new, members["__name__"]) and keeps_objects:
            members[name] = old


def _patch(old: Any, new: Any, module: str) -> bool:
    """Returns whether `old` now does what `new` does."""
    if type(old) is type(new) and type(old) in (classmethod, staticmethod):
        return _patch(old.__func__, new.__func__, module)
    if type(old) is type(new) is FunctionType:
        if old.__globals__ is not new.__globals__ or old.__module__ != module or _closes_over(old) or _closes_over(new):
            return False
        if old.__code__.co_freevars != new.__code__.co_freevars:
            return False
        old.__code__, old.__defaults__, old.__kwdefaults__ = new.__code__, new.__defaults__, new.__kwdefaults__
        return True
    if not (issubclass(type(old), type) and issubclass(type(new), type) and old.__module__ == new.__module__ == module):
        return False
    for name, member in vars(new).items():
        is_of_layout = getattr(member, "__objclass__", None) is new or name == "_abc_impl"
        if not is_of_layout and not _patch(vars(old).get(name), member, module):
            try:
                setattr(old, name, member)
            except (AttributeError, TypeError):  # The members of an `Enum` cannot be replaced.
                return False
    return True


def _closes_over(function: FunctionType) -> bool:
    """Such a function, as a decorator's wrapper, has more to it than its code."""
    return any(name != "__class__" for name in function.__code__.co_freevars)
