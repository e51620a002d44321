"""Finds which part of a value cannot be pickled."""

from __future__ import annotations

import inspect
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, TextIO

from treadle._serialization.pickling import dumps

__all__ = ["FailureTuple", "inspect_serializability"]


@dataclass(frozen=True, eq=False)
class FailureTuple:
    """An object that cannot be pickled, the names that lead to it, and the object that refers to it."""

    obj: Any
    path: tuple[str, ...]
    parent: Any

    @property
    def name(self) -> str:
        return self.path[-1]


def inspect_serializability(
    base_obj: Any, name: str | None = None, depth: int = 3, print_file: TextIO | None = None
) -> tuple[bool, set[FailureTuple]]:
    """Prints and returns whether `base_obj` can be pickled and, if not, which of the objects in it are to blame.

    The search follows closures, globals and attributes, up to `depth` steps from `base_obj`.
    """
    failures = list(_failures(base_obj, (name or getattr(base_obj, "__name__", repr(base_obj)),), None, depth))
    for failure in failures:
        print(f"Cannot pickle {' -> '.join(failure.path)}, which is {failure.obj!r}.", file=print_file)
    if not failures:
        print(f"{name or repr(base_obj)} can be pickled.", file=print_file)
    return not failures, set(failures)


def _failures(value: object, path: tuple[str, ...], parent: object, depth: int) -> Iterator[FailureTuple]:
    try:
        dumps(value)
    except Exception:  # Pickling runs the value's own code, which may raise anything.
        members = _members(value) if depth > 0 else {}
        inner = [found for name, each in members.items() for found in _failures(each, (*path, name), value, depth - 1)]
        yield from inner or [FailureTuple(value, path, parent)]


def _members(value: object) -> dict[str, object]:
    if inspect.isfunction(value):
        variables = inspect.getclosurevars(value)
        return {**variables.globals, **variables.nonlocals}
    if inspect.ismethod(value):
        return {"__func__": value.__func__, "__self__": value.__self__}
    if isinstance(value, dict):
        return {str(key): item for key, item in value.items()}
    if isinstance(value, list | tuple):
        return {str(index): item for index, item in enumerate(value)}
    attributes = getattr(value, "__dict__", {})
    own = {name: member for name, member in attributes.items() if not inspect.isdatadescriptor(member)}
    return own if isinstance(value, type) else own | {"__class__": type(value)}
