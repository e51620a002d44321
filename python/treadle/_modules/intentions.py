"""Tells whether the running task may be about to ask for a module's file, and not for the version that it would get.

Python tells nobody when a name leaves `sys.modules`, but code that takes it out has to name that table.
"""

from __future__ import annotations

import sys
import traceback
from collections.abc import Iterator
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from treadle._modules.earlier_imports import words_in
from treadle._serialization.definitions.class_changes import function_in
from treadle._serialization.own_modules import is_own_code


def may_drop_modules() -> bool:
    return any({"sys", "modules"} <= words for words in _words_of_this_task())


def may_reload() -> bool:
    return any("reload" in words or {"sys", "modules"} <= words for words in _words_of_this_task())


def _words_of_this_task() -> Iterator[set[str]]:
    """Covers the program's functions that this thread is in, and those that they name.

    A module's own statements are left out, since they have done the same in the driver.
    """
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe()) if frame.f_code.co_name != "<module>"]
    pending: list[tuple[CodeType, dict[str, Any], list[Any]]]
    pending = [(it.f_code, it.f_globals, list(it.f_locals.values())) for it in frames if is_own_code(it.f_code)]
    seen = set[CodeType]()
    for code, names, values in pending:
        if code not in seen and is_own_code(code):
            seen.add(code)
            yield (words := words_in(code))
            values = values + [scope[it] for scope in (names, sys.modules) for it in words if it in scope]
            values += [scope[it] for value in values for scope in _scopes_of(value) for it in words if it in scope]
            found = (it.__func__ if type(it) is MethodType else function_in(it) for it in values)
            pending += [(it.__code__, it.__globals__, []) for it in found if type(it) is FunctionType]


def _scopes_of(value: Any) -> list[Any]:
    if issubclass(kind := type(value), ModuleType):
        return [object.__getattribute__(value, "__dict__")]
    return [vars(it) for it in (value if issubclass(kind, type) else kind).__mro__]
