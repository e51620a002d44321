"""Finds the script's records that a set-up has run, where that set-up's work lies in a library and is not copied.

With a copy of such a record, a process would skip the set-up in silence. So it is not sent, and using it raises.
"""

from __future__ import annotations

import dis
import itertools
from collections.abc import Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

from treadle._serialization import own_modules
from treadle.util.multiprocessing._caches import CACHED, entries_of
from treadle.util.multiprocessing._parcels import codes_in


def objection_to(name: str, value: Any, namespace: dict[str, Any]) -> str | None:
    """Says why this global must not be copied, if it must not."""
    lacking = "has set up a library, which a pool's process imports afresh."
    if type(value) is CACHED and any(it is None or it is True for *_, it in entries_of(value)):
        if _acts_on_a_library(value.__wrapped__, set()):
            return f"The cache of {name}() says that it {lacking} Call {name}.cache_clear() before Pool()."
    elif value is True:
        for function in _functions_in(namespace):
            uses = {it.opname for it in _steps_of(function) if it.argval == name}
            if uses >= {"LOAD_GLOBAL", "STORE_GLOBAL"} and _acts_on_a_library(function, set()):
                return (
                    f"{name!r} says that {function.__qualname__}() {lacking} Assign {name} in the initializer: False "
                    "to run the set-up again, or True to skip it."
                )
    return None


def _functions_in(namespace: dict[str, Any]) -> Iterator[FunctionType]:
    for value in namespace.copy().values():
        is_class = issubclass(type(value), type) and value.__module__ == namespace.get("__name__")
        for member in vars(value).values() if is_class else [value]:
            function = member.__func__ if type(member) in (classmethod, staticmethod) else member
            if type(function) is FunctionType and function.__globals__ is namespace:
                yield function


def _steps_of(function: FunctionType) -> Iterator[dis.Instruction]:
    return (step for code in codes_in(function.__code__) for step in dis.get_instructions(code))


def _acts_on_a_library(function: Any, seen: set[CodeType]) -> bool:
    """Whether it, or a function that it names, assigns into a library's object or calls one only for the effect."""
    if type(function) is not FunctionType or function.__code__ in seen or _is_librarys(function):
        return False
    seen.add(function.__code__)
    steps = list(_steps_of(function))
    # The span of such a statement begins at the name from which it starts.
    starts = {
        _start_of(step)
        for step, after in itertools.pairwise(steps)
        if step.opname in ("STORE_ATTR", "STORE_SUBSCR") or ("CALL" in step.opname and after.opname == "POP_TOP")
    }
    named = [(it, function.__globals__.get(it.argval)) for it in steps if it.opname == "LOAD_GLOBAL"]
    lines = {_start_of(step)[0] for step, value in named if _is_librarys(value)}
    lines |= {_start_of(step)[0] for step in steps if step.opname == "IMPORT_NAME"}
    locals_ = {it.argval for it in steps if it.opname == "STORE_FAST" and _start_of(it)[0] in lines}
    librarys = [step for step, value in named if _is_librarys(value)]
    librarys += [step for step in steps if step.opname.startswith("LOAD_FAST") and step.argval in locals_]
    return any(_start_of(it) in starts for it in librarys) or any(_acts_on_a_library(it, seen) for _, it in named)


def _start_of(step: dis.Instruction) -> tuple[int | None, int | None]:
    return (step.positions.lineno, step.positions.col_offset) if step.positions else (None, None)


def _is_librarys(value: Any) -> bool:
    """An instance is copied with the script, so only modules and what they define count."""
    if type(value) is not ModuleType and not (callable(value) and hasattr(value, "__qualname__")):
        return False
    module = value.__name__ if type(value) is ModuleType else getattr(value, "__module__", None)
    return isinstance(module, str) and module != "__main__" and not own_modules.is_own(module)
