"""Finds the code of a module that was imported before Treadle was. Python keeps none of a module's own statements."""

from __future__ import annotations

import os
import time
from collections import Counter
from collections.abc import Iterator
from importlib.machinery import SourceFileLoader
from types import CodeType, FunctionType
from typing import Any

from treadle._process_names import start_of_process

_LITERALS = (bool, int, float, str, bytes)


def code_of(loader: SourceFileLoader, members: dict[str, Any]) -> CodeType | None:
    """Returns `None` if the file has been written since this process began, and the module does not agree with it."""
    began = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + start_of_process("self")
    try:
        code, changed_at = loader.get_code(loader.name), os.stat(loader.path).st_ctime
        if code is None or changed_at < began:
            return code
        return code if _has_functions_of(code, members) and _has_constants_of(loader, members) else None
    except (OSError, SyntaxError, ValueError):
        return None


def codes_in(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from codes_in(constant)


def words_in(code: CodeType | None) -> set[str]:
    """Among them is the last part of the name of each module that the code imports."""
    texts = (text for it in (codes_in(code) if code else ()) for text in (*it.co_names, *it.co_consts))
    return {word for text in texts if type(text) is str for word in text.split(".")}


def _has_functions_of(code: CodeType, members: dict[str, Any]) -> bool:
    classes = [it for it in members.values() if issubclass(type(it), type)]
    held = [*members.values(), *(it for kind in classes for it in vars(kind).values())]
    functions = [it.__func__ if type(it) in (classmethod, staticmethod) else it for it in held]
    live = [it.__code__ for it in functions if type(it) is FunctionType and it.__code__.co_filename == code.co_filename]
    return set(live) <= set(codes_in(code))


def _has_constants_of(loader: SourceFileLoader, members: dict[str, Any]) -> bool:
    """Looks at each name to which the module gives a literal, and never anything else."""
    import ast

    tree = ast.parse(loader.get_data(loader.path))
    stores = Counter(it.id for it in ast.walk(tree) if type(it) is ast.Name and type(it.ctx) is not ast.Load)
    for statement in tree.body:
        match statement:
            case ast.Assign([ast.Name(name)], ast.Constant(value)) | ast.AnnAssign(
                ast.Name(name), _, ast.Constant(value)
            ):
                if stores[name] == 1 and type(it := members.get(name)) in _LITERALS and it != value:
                    return False
    return True
