"""Finds the remote functions that `resume_tasks` and `$TREADLE_RESUME_TASKS` name.

A name is a function's dotted name, such as `etl.steps.load`, or an end of it, such as `load`.
"""

from __future__ import annotations

import os
from collections.abc import Iterable
from types import FunctionType
from typing import NamedTuple

from treadle._modules import loads

_VARIABLE = "TREADLE_RESUME_TASKS"


class _Function(NamedTuple):
    """The closures of one `def` are one function."""

    full_name: str
    file: str
    line: int
    load: int  # Which load of its module defined it.

    def is_named(self, name: str) -> bool:
        return f".{self.full_name}".endswith(f".{name}")

    def is_apart_from(self, other: _Function) -> bool:
        # A notebook's cell gets a new file whenever it is run, and a reload may move a function to another line.
        is_of_one_source = (self.file, self.load) == (other.file, other.load)
        return self.full_name != other.full_name or (is_of_one_source and self.line != other.line)


# The remote functions that this process has defined, by the last part of their names. Many are defined before `init`.
_defined: dict[str, set[_Function]] = {}


def note_definition(target: object) -> _Function | None:
    """Returns `None` for what has no name of its own, such as a `partial`."""
    if not isinstance(name := getattr(target, "__qualname__", None), str):
        return None
    module = getattr(target, "__module__", None)
    inner = getattr(target, "__wrapped__", target)
    code = inner.__code__ if isinstance(inner, FunctionType) else None
    place = (code.co_filename, code.co_firstlineno) if code else ("", 0)
    function = _Function(f"{module}.{name.replace('<locals>.', '')}", *place, loads.last_of(str(module)))
    _defined.setdefault(name.rpartition(".")[2], set()).add(function)
    return function


def _matches(name: str) -> list[_Function]:
    return sorted(it for it in _defined.get(name.rpartition(".")[2], set()).copy() if it.is_named(name))


class Marks:
    def __init__(self, names: object) -> None:
        if isinstance(names, str | bytes) or not isinstance(names, Iterable):
            raise TypeError(f"resume_tasks must be a list of functions' names, such as ['load'], not {names!r}.")
        self._names = {_checked("resume_tasks", name) for name in names}

    def add_those_of_the_environment(self) -> None:
        names = filter(None, map(str.strip, os.environ.get(_VARIABLE, "").split(",")))
        self._names.update(_checked(_VARIABLE, name) for name in names)

    def has(self, target: object) -> bool:
        """Raises if the name that would mark this function fits another too, whether or not that has been called."""
        function = note_definition(target)
        names = [name for name in self._names if function is not None and function.is_named(name)]
        for name in names:
            matches = _matches(name)
            if any(one.is_apart_from(other) for one in matches for other in matches):
                places = ", ".join(f"{it.full_name} at {it.file}:{it.line}" for it in matches)
                raise ValueError(
                    f"{name!r}, in resume_tasks or {_VARIABLE}, names several remote functions: {places}. Give more "
                    "of the dotted name, or leave the name out and give resume=True to those that may be adopted."
                )
        return bool(names)

    def unmatched(self) -> list[str]:
        return sorted(name for name in self._names if not _matches(name))


def _checked(source: str, name: object) -> str:
    if not isinstance(name, str):
        raise TypeError(f"{source} takes the names of functions, such as 'load', not {name!r}.")
    if not all(part.isidentifier() or part == "<lambda>" for part in name.split(".")):
        raise ValueError(
            f"{source} has {name[:300]!r}, which is not the name of a function. Name each one, such as 'load' or "
            "'etl.load': there is no wildcard."
        )
    return name
