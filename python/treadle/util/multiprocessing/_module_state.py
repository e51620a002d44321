"""Warns when a pool's process lacks what a module's own functions have changed in the driver, as `settings.load()` may.

Such a global is not sent, since it may only stand for something that a process must do for itself, as `_is_ready` does.
See journal/bugs/pool-missed-a-modules-own-change.md.
"""

from __future__ import annotations

import dis
import functools
import sys
from collections.abc import Collection, Iterator
from itertools import islice
from types import CodeType, FunctionType, ModuleType
from typing import Any

from treadle import _native
from treadle._session.worker_output import SAID_ONCE_LABEL
from treadle.util.multiprocessing._imported import Home, is_own
from treadle.util.multiprocessing._parcels import codes_in

_CHANGING_METHODS = frozenset({"add", "append", "clear", "extend", "insert", "pop", "remove", "setdefault", "update"})
_DEPTH, _MOST_ITEMS, _LONGEST_TEXT = 2, 32, 200


def outline_module_state(sent: Collection[Home]) -> dict[Home, object]:
    """Outlines each global of the program's own modules that their functions may change."""
    return {
        (module, name): _outline(members[name])
        for module, loaded in sys.modules.copy().items()
        if is_own(members := getattr(loaded, "__dict__", {})) and not str(members.get("__name__")).startswith("treadle")
        for code in _codes_of(members)
        for name in _changed_by(code)
        if name in members and (module, name) not in sent
    }


class StateCheck:
    """A global that the process has changed by itself, in its initializer or its first chunk, may differ."""

    def __init__(self, drivers: dict[Home, object]) -> None:
        self._drivers, self._first = dict(drivers), dict[Home, object]()

    def note_imports(self) -> None:
        if self._drivers:
            self._first = dict(self._present()) | self._first

    def warn_of_differences(self) -> None:
        for home, outline in list(self._present()) if self._drivers else ():
            if self._drivers.pop(home) != outline == self._first.pop(home, outline):
                _native.print_at_driver(
                    SAID_ONCE_LABEL,
                    f"{'.'.join(home)} has another value in a pool's process than in the driver, because each process "
                    "imports that module anew. If the pool's functions need it, set it in the pool's initializer.",
                )

    def _present(self) -> Iterator[tuple[Home, object]]:
        for module, name in self._drivers:
            if module in sys.modules:
                yield (module, name), _outline(getattr(sys.modules[module], "__dict__", {}).get(name))


def _codes_of(members: dict[str, Any]) -> Iterator[CodeType]:
    for member in list(members.values()):
        for each in list(vars(member).values()) if issubclass(type(member), type) else [member]:
            function = each.__func__ if type(each) in (classmethod, staticmethod) else each
            if type(function) is FunctionType and function.__globals__ is members:
                yield from codes_in(function.__code__)


@functools.cache
def _changed_by(code: CodeType) -> set[str]:
    """Finds the globals that the code assigns, and those that a line names which changes something in place."""
    changed, named, line = set[str](), set[str](), None
    for step in dis.get_instructions(code):
        if step.positions and step.positions.lineno != line:
            named, line = set(), step.positions.lineno
        if step.opname == "STORE_GLOBAL":
            changed.add(step.argval)
        elif step.opname == "LOAD_GLOBAL":
            named.add(step.argval)
        elif step.opname in ("STORE_ATTR", "STORE_SUBSCR") or (
            step.opname in ("LOAD_ATTR", "LOAD_METHOD") and step.argval in _CHANGING_METHODS
        ):
            changed |= named
    return changed


def _outline(value: Any, depth: int = _DEPTH) -> object:
    """Returns a small summary that is equal for equal values. A global may be huge, or impossible to pickle."""
    kind = type(value)
    if kind in (str, bytes):
        return len(value), value[:_LONGEST_TEXT]
    if kind in (bool, int, float, type(None)):
        return repr(value) if kind is float else value
    if issubclass(kind, set | frozenset):
        return len(value)
    if issubclass(kind, dict):
        items = list(islice(dict.items(value), _MOST_ITEMS if depth else 0))
        return dict.__len__(value), [(_outline(key, 0), _outline(it, depth - 1)) for key, it in items]
    if kind in (list, tuple):
        return len(value), [_outline(it, depth - 1) for it in value[: _MOST_ITEMS if depth else 0]]
    is_own_instance = kind.__module__ in ("types", "argparse") or is_own(
        getattr(sys.modules.get(kind.__module__), "__dict__", {})
    )
    if depth and is_own_instance and kind.__dictoffset__ and not issubclass(kind, type | ModuleType):
        return _outline(object.__getattribute__(value, "__dict__"), depth - 1)
    return kind.__name__
