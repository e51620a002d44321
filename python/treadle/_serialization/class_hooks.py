"""Undoes what `__init_subclass__` or a metaclass does a second time, when a class that travels by value is made again.

A hook that came by value works on copies, such as a list of plug-ins, which already show what it did in the sender. It
must run all the same, because it may also register the class in a module that this process has imported for itself.
"""

from __future__ import annotations

import contextlib
import copyreg
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from types import CellType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from treadle._serialization import attributes, contents

_LEAVES = frozenset({str, bytes, int, float, bool, type(None)})
DESCENDANTS = "the subclasses that a hook has seen"
"""The key of their names. What travels with the hook does not show a class that is defined later."""


@contextlib.contextmanager
def undone(roots: list[Any], is_copy: Callable[[type], bool]) -> Iterator[None]:
    """Puts back whatever travelled with these classes or values, if the block changes it."""
    saved = _states_from(roots, is_copy)
    try:
        yield
    finally:
        for holder, read, write, before in saved:
            if _ids(read(holder)) != _ids(before):
                write(holder, before)


@contextlib.contextmanager
def passed_over(hooked: list[type]) -> Iterator[None]:
    """Takes away the `__init_subclass__` of these classes for the time of the block."""
    hooks = {kind: vars(kind)["__init_subclass__"] for kind in hooked if "__init_subclass__" in vars(kind)}
    for kind in hooks:
        type.__delattr__(kind, "__init_subclass__")
    try:
        yield
    finally:
        for kind, hook in hooks.items():
            type.__setattr__(kind, "__init_subclass__", hook)


def with_hooks(meta: type, bases: tuple[type, ...], is_copy: Callable[[type], bool]) -> list[type]:
    """Returns the copies whose code runs when a class is derived from these bases."""
    classes = [getattr(base, "__origin__", base) for base in bases]
    hooked = [it for base in classes for it in getattr(base, "__mro__", ()) if "__init_subclass__" in vars(it)]
    return [it for it in (*hooked, *meta.__mro__) if is_copy(it)]


def with_descendants(kind: type, reduced: Any) -> Any:
    """Takes the pickle of a class that travels by value."""
    hooked = with_hooks(type(kind), (kind,), lambda it: not cloudpickle._should_pickle_by_reference(it))
    if not hooked or len(reduced) < 3:
        return reduced
    make, arguments, (members, extras), *rest = reduced
    return make, arguments, (members, extras | {DESCENDANTS: "\n".join(sorted(_descendants(kind)))}), *rest


def _descendants(kind: type) -> set[str]:
    children: list[type] = type.__subclasses__(kind)
    return {name for it in children for name in (it.__name__, *_descendants(it))}


def _ids(state: Any) -> list[Any]:
    items = state.items() if type(state) is dict else state
    return [tuple(map(id, it)) if type(it) is tuple else id(it) for it in items]


def _states_from(roots: list[Any], is_copy: Callable[[type], bool]) -> list[tuple[Any, Any, Any, Any]]:
    saved: list[tuple[Any, Any, Any, Any]] = []
    seen: dict[int, object] = {}
    pending: list[Any] = list(roots)

    def save(holder: object, read: Callable[[Any], Any], write: Callable[[Any, Any], object]) -> Any:
        saved.append((holder, read, write, state := read(holder)))
        return state

    while pending:
        kind: Any = type(it := pending.pop())
        if kind in _LEAVES or id(it) in seen:
            continue
        seen[id(it)] = it
        if issubclass(kind, type):
            if is_copy(it):
                pending += [*save(it, lambda it: dict(vars(it)), _set_members).values(), *type.__subclasses__(it)]
        elif kind is FunctionType:
            if not is_imported(names := it.__globals__):
                used = cloudpickle._extract_code_globals(it.__code__)
                pending += [*save(names, partial(_named, used), dict.update).values(), vars(it)]
                pending += [it.__closure__, it.__defaults__, it.__kwdefaults__]
        elif kind is CellType:
            with contextlib.suppress(ValueError):  # It is empty.
                pending += save(it, lambda it: [it.cell_contents], lambda it, old: setattr(it, "cell_contents", *old))
        elif kind in (classmethod, staticmethod):
            pending.append(it.__func__)
        elif kind in (tuple, frozenset):
            pending += it
        elif issubclass(kind, set):
            pending += save(it, list, set.__init__)
        elif contents.container_base(kind):
            pending += save(it, contents.items_of, contents.fill)
        elif _is_always_copied(kind):
            pending += [*save(it, attributes.of, attributes.assign).values(), kind]
    return saved


def _named(names: Iterable[str], namespace: dict[str, Any]) -> dict[str, Any]:
    return {name: namespace[name] for name in names if name in namespace}


def is_imported(namespace: dict[str, Any]) -> bool:
    return namespace.get("__spec__") is not None


def _is_always_copied(kind: Any) -> bool:
    """An object that reduces itself, such as a logger, may be this process's own."""
    is_plain = kind.__reduce__ is object.__reduce__ and kind.__reduce_ex__ is object.__reduce_ex__
    return is_plain and kind not in copyreg.dispatch_table and not issubclass(kind, ModuleType)


def _set_members(kind: type, members: dict[str, Any]) -> None:
    for name in vars(kind).keys() - members.keys():
        delattr(kind, name)
    for name, member in members.items():
        if name not in vars(kind) or vars(kind)[name] is not member:
            setattr(kind, name, member)
