"""Notices that a named run's task has changed a global of one of the program's own modules.

Any later task of the worker may read that, and no key covers it. What a module holds once it has been imported is noted
by identity, so none of the program's code runs here. A `functools.cache` is not looked into, since it has its own keys.
"""

from __future__ import annotations

import gc
import itertools
import operator
from collections import deque
from collections.abc import Iterator
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

from treadle._resuming.own_modules import is_own

# Each task pays for the comparison, so larger containers go only by their length, and the deepest are left out.
_MOST_ITEMS = 1000
_MOST_IN_ALL = 20_000
_CONTAINERS: tuple[Any, ...] = (dict, list, set, deque, tuple)

_modules: dict[str, ModuleType] = {}
_noted: list[tuple[object, int, list[object]]] = []
_importing: list[ModuleType] = []
_has_changed = False


def follow(spec: ModuleSpec) -> None:
    """Call this for a module that is about to be imported."""
    if type(spec.loader) is SourceFileLoader and is_own(spec):
        spec.loader = _Loader(spec.loader.name, spec.loader.path)


class _Loader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        has_changed_global()  # What the import itself does to other modules is covered by their text.
        _importing.append(module)
        try:
            super().exec_module(module)
            _modules[self.name] = module
        finally:
            _importing.remove(module)
            if not _importing and not _has_changed:
                _noted[:] = _survey()


def has_changed_global() -> bool:
    """Implements `Hooks.has_changed_global`."""
    global _has_changed
    if not _importing and not all(itertools.starmap(_is_as_noted, _noted)):
        _has_changed = True
        _noted.clear()
    return _has_changed


def _is_as_noted(holder: object, length: int, parts: list[object]) -> bool:
    length_now, parts_now = _contents(holder) or (-1, [])
    return length == length_now and all(map(operator.is_, parts, parts_now))


def _survey() -> Iterator[tuple[object, int, list[object]]]:
    pending: deque[object] = deque(_modules.values())
    seen, count = set[int](), 0
    while pending and count < _MOST_IN_ALL:
        if id(holder := pending.popleft()) not in seen and (contents := _contents(holder)):
            seen.add(id(holder))
            pending += contents[1]
            count += 10 + len(contents[1])
            yield holder, *contents


def _contents(holder: Any) -> tuple[int, list[object]] | None:
    """Returns how many things it holds, and which, or `None` if it is not looked into."""
    kind = type(holder)
    for container in _CONTAINERS:
        if issubclass(kind, container):
            if (length := container.__len__(holder)) > _MOST_ITEMS:
                return length, []
            return length, [*container.__iter__(holder), *(dict.values(holder) if container is dict else ())]
    if issubclass(kind, ModuleType):
        variables = object.__getattribute__(holder, "__dict__")
    elif issubclass(kind, type) and _is_own(holder):
        variables = vars(holder)
    elif kind is SimpleNamespace or _is_own(kind) or (kind is FunctionType and holder.__dict__):
        try:
            variables = object.__getattribute__(holder, "__dict__")
        except AttributeError:
            return len(slots := gc.get_referents(holder)), slots
    else:
        return None
    # Python itself adds submodules, and names such as `__warningregistry__` and `__slotnames__`.
    items = variables.copy().items()
    parts = [it for name, it in items if not (str(name).endswith("__") or issubclass(type(it), ModuleType))]
    return len(parts), parts


def _is_own(kind: type) -> bool:
    return str(vars(kind).get("__module__")) in _modules
