"""Finds what a module's functions set up when they are first called, and must set up again in a pool's process.

A connection, or a change to an installed library, does not come along. So the record that it was made must not either.
"""

from __future__ import annotations

import dis
from functools import cached_property
from types import FunctionType, ModuleType
from typing import Any

from treadle._serialization import own_modules
from treadle.util.multiprocessing._imported import read
from treadle.util.multiprocessing._parcels import Path, codes_in
from treadle.util.multiprocessing._unsent import Unsent


def guards_a_librarys_set_up(flag: str, functions: list[FunctionType], changed: set[str]) -> bool:
    """Whether a flag only says that one function has run, whose work lies in a library."""
    match [it for it in set(functions) if flag in it.__code__.co_names]:
        case [function]:
            uses = {it.opname.partition("_")[0] for it in dis.get_instructions(function) if it.argval == flag}
            return uses >= {"LOAD", "STORE"} and works_only_on_a_library(function, changed)
    return False


def works_only_on_a_library(function: Any, changed: set[str]) -> bool:
    """Whether a function, with those that it calls, uses a library and none of the `changed` variables."""
    pending, seen, uses_a_library = [function], set[int](), False
    while pending:
        if id(it := pending.pop()) in seen or type(it) is Unsent:
            continue
        seen.add(id(it))
        if not (home := it.__name__ if type(it) is ModuleType else getattr(it, "__module__", None)):
            continue
        if not own_modules.is_own(home):
            uses_a_library = True
        elif type(it) is not FunctionType:
            return False
        else:
            for code in codes_in(it.__code__):
                steps = list(dis.get_instructions(code))
                imported = [step.argval for step in steps if step.opname == "IMPORT_NAME" and step.argval]
                if not changed.isdisjoint(code.co_names) or any(map(own_modules.is_own, imported)):
                    return False
                uses_a_library |= bool(imported)
                for named in (it.__globals__.get(step.argval) for step in steps if step.opname == "LOAD_GLOBAL"):
                    is_own_module = type(named) is ModuleType and own_modules.is_own(named.__name__)
                    pending += map(vars(named).get, code.co_names) if is_own_module else [named]
    return uses_a_library


def made_on_demand(module: str, path: Path, functions: list[FunctionType]) -> set[str]:
    """Returns the names that are set with this variable, if a function reads it and has it set, and otherwise none.

    This only decides whether a value that cannot be sent is left for the process to make, or raises where it is used.
    """
    is_item = issubclass(kind := type(read(module, path[:-1])), dict | list)
    name = path[-2] if is_item else path[-1]
    if name == "cell_contents" or any(type(vars(it).get(name)) is cached_property for it in kind.__mro__):
        return {name}
    readers, setters = set[str](), dict[str, set[str]]()
    for code in (code for it in functions for code in codes_in(it.__code__) if name in code.co_names):
        steps = list(dis.get_instructions(code))
        uses = {it.opname.partition("_")[0] for it in steps if it.argval == name}
        stores_item = any(it.opname == "STORE_SUBSCR" or it.argval in ("setdefault", "append") for it in steps)
        if code.co_name == "__init__" and not (is_item or issubclass(kind, type | ModuleType)):
            continue  # It has run for this instance already.
        if "LOAD" in uses:
            readers |= {code.co_name, *code.co_names}
        if stores_item if is_item else "STORE" in uses:
            stored = (it.argval for it in steps if it.opname in ("STORE_ATTR", "STORE_GLOBAL"))
            setters.setdefault(code.co_name, {name}).update(stored)
    return {it for setter in readers & setters.keys() for it in setters[setter]}
