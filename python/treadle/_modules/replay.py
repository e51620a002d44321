"""Runs the versions of a module that the driver has reloaded.

A reload does not reach what another module has taken by `from rates import vat`, or has computed as it was imported.
So a worker also runs the older versions that such modules saw, and shows those again while it imports them.
"""

from __future__ import annotations

import functools
import importlib.util
import math
import sys
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from types import FunctionType, ModuleType
from typing import Any

from treadle._modules.earlier_imports import codes_in
from treadle._modules.loads import Load, members_of
from treadle._modules.manifests import in_file
from treadle._runtime_env import namesakes
from treadle.exceptions import RuntimeEnvSetupError


@dataclass(eq=False)
class _Version:
    place: int
    module: ModuleType
    members: dict[str, Any]  # These are up to date only while another version is shown.


_versions: dict[str, list[_Version]] = {}
_shown: dict[str, _Version] = {}
# The place in the driver's log of the load that is being run.
_moment = math.inf


def needed_places(log: Sequence[Load]) -> dict[str, list[int]]:
    """Returns the places of each module's last load, and of the earlier ones that some needed load may have used."""
    naming: dict[str, set[str]] = defaultdict(set)
    for load in log:
        for code in codes_in(load.code) if load.code else ():
            texts = (*code.co_names, *(it for it in code.co_consts if type(it) is str))
            for word in {part for text in texts for part in text.split(".")}:
                naming[word].add(load.name)

    @functools.cache
    def users_of(name: str) -> set[str]:
        """Returns the modules that name this one, directly or not."""
        found, newest = set[str](), {name}
        while newest := {user for it in newest for user in naming.get(it.rpartition(".")[2], ())} - found:
            found |= newest
        return found - {name}

    places: dict[str, list[int]] = {}
    for place, load in reversed(list(enumerate(log))):
        following = places[load.name][0] if load.name in places else None
        if (
            following is None
            or (log[following].how == "patch" and load.how != "patch")
            or any(places[it][0] < following for it in users_of(load.name) & places.keys())
        ):
            places.setdefault(load.name, []).insert(0, place)
    return places


def run_all(module: ModuleType, file: str, log: Sequence[Load], places: list[int]) -> None:
    """Imports a module."""
    _versions.pop(name := log[places[0]].name, None)
    _shown.pop(name, None)
    for place in places:
        if place != places[0] and log[place].how == "import":  # The driver had taken it out of `sys.modules`.
            assert module.__spec__ is not None
            module = importlib.util.module_from_spec(module.__spec__)
        run(module, file, log[place], place, is_last=place == places[-1])


def run(module: ModuleType, file: str, load: Load, place: int, *, is_last: bool) -> None:
    global _moment
    if load.code is None and is_last:
        raise unknown_code(load)
    outer, _moment = _moment, place
    _show_all()
    members = members_of(module)
    before, version = dict(members), _Version(place, module, {})
    if load.name in _shown:
        _shown[load.name].members = dict(members_of(_shown[load.name].module))
    _versions.setdefault(load.name, []).append(version)
    _shown[load.name], sys.modules[load.name] = version, module
    try:
        if load.code is not None:
            exec(in_file(load.code, file), members)
        if "patch" in load.how:
            _patch_all(before, members, keeps_objects=load.how == "patch")
    except Exception:
        if is_last:  # An earlier version may have failed in the driver too, which is why there is a later one.
            del _versions[load.name], _shown[load.name]
            raise
    finally:
        _moment = outer
        _show_all()


def skip_to_the_present() -> None:
    """The module that is being imported has reloaded another, and so it did in the driver."""
    global _moment
    _moment = math.inf
    _show_all()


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
        wanted = next((it for it in reversed(versions) if it.place <= _moment), versions[0])
        if wanted is not (shown := _shown[name]):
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
