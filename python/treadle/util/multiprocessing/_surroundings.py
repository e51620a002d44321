"""Finds what a module rightly has otherwise in a pool's process than in the driver.

A node keeps a job's code in a folder of its own, and a `runtime_env` gives the process environment variables.
"""

from __future__ import annotations

import ast
import dis
import inspect
import os
import sys
import traceback
from collections.abc import Callable
from pathlib import PurePath
from types import ModuleType
from typing import Any

import treadle
from treadle.util.multiprocessing._parcels import Summaries, Summarizer, Summary, codes_in

_OF_ONE_PROCESS = frozenset(
    {"hash", "id", "os.open", "os.pipe", "os.dup", "CDLL", "ctypes.CDLL", "cdll.LoadLibrary", "ctypes.cdll.LoadLibrary"}
)


class Surroundings:
    def __init__(self) -> None:
        # Each folder of code in this process, with the driver's.
        self._folders: dict[str, str] = {}

    def note(self, module: ModuleType, drivers_file: str) -> None:
        here, there = PurePath(module.__file__ or ""), PurePath(drivers_file)
        while here.name == there.name and here != there:
            here, there = here.parent, there.parent
        if here != there:
            self._folders[str(here)] = str(there)

    def summary_of(self, value: object, summaries: Summaries) -> Summary:
        """Its digest shows neither where the code lies, nor the order of a set of strings."""
        return _Comparer(summaries, value, self).summary()

    def differ_only_in_integers(self, own: object, drivers: object, summaries: Summaries) -> bool:
        first, second = (_IntegerBlind(summaries, it, self).summary().digest for it in (own, drivers))
        return first == second

    def as_in_driver(self, text: str) -> str:
        for here, there in self._folders.items():
            if f"{text}{os.sep}".startswith(here + os.sep):
                return there + text.removeprefix(here)
        return text


class _Comparer(Summarizer):
    def __init__(self, summaries: Summaries, value: object, surroundings: Surroundings) -> None:
        super().__init__(summaries, value)
        self._translate = surroundings.as_in_driver

    def persistent_id(self, obj: Any) -> object:
        if (kind := type(obj)) is str or issubclass(kind, PurePath):
            return ascii((kind.__name__, self._translate(str(obj)))).encode()
        if (kind is set or kind is frozenset) and all(type(it) is str for it in obj):
            return ascii((kind.__name__, sorted(obj))).encode()
        return None


class _IntegerBlind(_Comparer):
    def persistent_id(self, obj: Any) -> object:
        return b"int" if type(obj) is int else super().persistent_id(obj)


def _given_variables() -> dict[str, str]:
    return treadle.get_runtime_context().runtime_env.get("env_vars") or {}


def settled_names() -> set[str]:
    """Returns the job's environment variables that the driver has too, and the attributes that its script assigns."""
    frames = [it for it, _ in traceback.walk_stack(sys._getframe()) if it.f_globals.get("__name__") == "__main__"]
    steps = (step for frame in frames for code in codes_in(frame.f_code) for step in dis.get_instructions(code))
    assigned = {f".{step.argval}" for step in steps if step.opname == "STORE_ATTR"}
    return assigned | {name for name, value in _given_variables().items() if os.environ.get(name) == value}


def source_of(module: ModuleType) -> ast.Module:
    try:
        return ast.parse(inspect.getsource(module))
    except (OSError, TypeError, SyntaxError):  # It has no source, or none in Python.
        return ast.Module([], [])


def names_from_runtime_env(tree: ast.Module, settled: set[str]) -> set[str]:
    """Returns the names that importing the module sets from the variables that this process has been given."""
    given = _given_variables().keys() - settled
    names = _names_set_from(tree, lambda it: isinstance(it, ast.Constant) and it.value in given)
    return {name for name in names if f".{name}" not in settled}


def names_from_addresses(tree: ast.Module, settled: set[str]) -> set[str]:
    """Returns the names that only the import sets, from hashes, addresses or descriptors, which are one process's."""
    sources = set(_OF_ONE_PROCESS)

    def is_source(node: ast.AST) -> bool:
        return isinstance(node, ast.Call) and ast.unparse(node.func) in sources

    functions = [it for it in tree.body if isinstance(it, ast.FunctionDef)]
    while more := {it.name for it in functions if it.name not in sources and any(map(is_source, ast.walk(it)))}:
        sources |= more
    assigned = {name for it in ast.walk(tree) if isinstance(it, ast.Global) for name in it.names}
    plain = ast.Module([it for it in tree.body if isinstance(it, ast.Assign | ast.AnnAssign)], [])
    return {name for name in _names_set_from(plain, is_source) - assigned if f".{name}" not in settled}


def _names_set_from(tree: ast.Module, is_source: Callable[[ast.AST], bool]) -> set[str]:
    statements, names = tree.body[::-1], set[str]()
    while statements:
        if isinstance(statement := statements.pop(), ast.ClassDef):
            statements += statement.body[::-1]
        elif not isinstance(statement, ast.FunctionDef | ast.AsyncFunctionDef):
            used = [it for it in ast.walk(statement) if isinstance(it, ast.Name)]
            if any(map(is_source, ast.walk(statement))) or any(it.id in names for it in used):
                names.update(it.id for it in used if isinstance(it.ctx, ast.Store))
    return names
