"""Gives a class that travels by value its members before an instance that is inside that class is built.

Such a class is made empty, and filled once all its members have been read. A member may lead to an instance, as a
method that uses `ORIGIN = Point(0, 0)` does, and that would be built and hashed without the class's own methods. So the
first such instance is preceded by every member that does not need one. No other pickle is changed.
"""

from __future__ import annotations

import copyreg
import enum
import gc
from collections.abc import Callable, Iterable
from types import FrameType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from treadle._serialization import class_copies

_HOOKS = frozenset({"__hash__", "__new__", "__setstate__", "__reduce__", "__reduce_ex__"})

Unfinished = dict[int, Any]
"""The state of each class that a pickler is in the middle of, by the class's `id`. None once it has been sent early."""


class _ClassReduction(tuple[Any, ...]):
    """A pickler has no hook for the end of an object, but that is when it lets go of the object's reduction."""

    unfinished: Unfinished
    key: int

    def __del__(self) -> None:
        self.unfinished.pop(self.key, None)


class _Maker:
    """Is unpickled as `make`, once the classes have these members."""

    def __init__(self, make: Callable[..., Any], states: list[tuple[type, Any]]) -> None:
        self._make, self._states = make, states

    def __call__(self, *arguments: Any) -> Any:
        return self._make(*arguments)

    def __reduce__(self) -> tuple[Any, ...]:
        return class_copies.fill_early, (self._states, self._make)


def completed(obj: Any, reduced: Any, unfinished: Unfinished, protocol: int) -> Any:
    """Takes what a pickler is about to write for any object. The result must go to that pickler, and nowhere else."""
    kind: Any = type(obj)
    if issubclass(kind, type):
        if type(reduced) is tuple and reduced[-1] is cloudpickle._class_setstate:
            reduced = _ClassReduction(reduced)
            reduced.unfinished, reduced.key, unfinished[id(obj)] = unfinished, id(obj), reduced[2]
        return reduced
    if not unfinished or not any(unfinished.get(id(it)) for it in kind.__mro__) or not _has_hooks(kind):
        return reduced
    if reduced is NotImplemented:
        reducer = copyreg.dispatch_table.get(kind)
        reduced = reducer(obj) if reducer else obj.__reduce_ex__(protocol)
    if not isinstance(reduced, tuple):
        return reduced
    empty = {id(it) for it in kind.__mro__} & unfinished.keys()
    states = []
    for base in reversed(kind.__mro__):
        if state := unfinished.get(id(base)):
            unfinished[id(base)] = None
            members, extras = state
            if _names_used_by(extras, empty) is not None:
                states.append((base, (_independent(members, empty), extras)))
    return _Maker(reduced[0], states), *reduced[1:]


def _has_hooks(kind: type) -> bool:
    """Whether building an instance, or using it as a key, may run code of its class."""
    hooks = frozenset({"__hash__"}) if issubclass(kind, enum.Enum) else _HOOKS
    return any(not hooks.isdisjoint(vars(it)) for it in kind.__mro__ if it.__module__ not in ("builtins", "enum"))


def _independent(members: dict[str, Any], empty: set[int]) -> dict[str, Any]:
    """Leaves out the members that lead to an instance, and those that would fail for want of one that is left out."""
    uses = {name: used for name, it in members.items() if (used := _names_used_by(it, empty)) is not None}
    late = members.keys() - uses.keys()
    while late := {name for name, used in uses.items() if used & late}:
        uses = {name: used for name, used in uses.items() if name not in late}
    return {name: members[name] for name in uses}


def _names_used_by(member: object, empty: set[int]) -> set[str] | None:
    """Returns the names in all the code that a member leads to, or None if it leads to an instance of `empty`."""
    names: set[str] = set()
    seen: dict[int, object] = dict.fromkeys(empty)
    pending: list[Any] = [member]
    while pending:
        if id(each := pending.pop()) in seen:
            continue
        seen[id(each)] = each
        if not empty.isdisjoint(map(id, type(each).__mro__)):
            return None
        is_definition = issubclass(type(each), FunctionType | type)
        if not (is_definition and cloudpickle._should_pickle_by_reference(each)):
            names.update(each.__code__.co_names if type(each) is FunctionType else ())
            pending += [it for it in _parts_of(each) if type(it) not in (str, int, float)]
    return names


def _parts_of(obj: Any) -> Iterable[object]:
    """Asks no reducer, since one may have side effects."""
    kind = type(obj)
    if kind is FunctionType:
        variables = map(obj.__globals__.get, cloudpickle._extract_code_globals(obj.__code__))
        return *variables, obj.__closure__, obj.__defaults__, obj.__kwdefaults__, vars(obj)
    if issubclass(kind, type):
        return *obj.__bases__, *vars(obj).values()
    return () if issubclass(kind, ModuleType | FrameType) else gc.get_referents(obj)
