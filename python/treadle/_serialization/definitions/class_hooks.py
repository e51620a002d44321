"""Undoes what `__init_subclass__` or a metaclass does a second time, when a class that travels by value is made again.

A hook that came by value works on copies, such as a list of plug-ins, which already show what it did in the sender. It
must run all the same, because it may also register the class in a module that this process has imported for itself.
"""

from __future__ import annotations

import contextlib
import copy
import copyreg
import pickle
import sys
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from types import BuiltinMethodType, CellType, FunctionType, MethodType, MethodWrapperType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from treadle._serialization.values import attributes, contents
from treadle.exceptions import SerializationError

_LEAVES = frozenset({str, bytes, int, float, bool, type(None)})
_GENERATORS = ("Random", "RandomState", "Generator", "BitGenerator", "SeedSequence")
_METHODS = (MethodType, BuiltinMethodType, MethodWrapperType)
# A holder, the functions that read and write its state, and that state.
_Saved = tuple[Any, Any, Any, Any]
DESCENDANTS = "the subclasses that a hook has seen"
"""The key of their names. What travels with the hook does not show a class that is defined later."""


@contextlib.contextmanager
def undone(roots: list[Any], is_copy: Callable[[type], bool]) -> Iterator[None]:
    """Puts back whatever travelled with these classes or values, if the block changes it."""
    saved, sources = _states_from(roots, is_copy)
    # What has been drawn from cannot be put back, so the block is given copies.
    stand_ins, positions = _copies_of(sources), list(map(_position_of, sources))
    try:
        for holder, _, write, before in saved if stand_ins else ():
            if _ids(lent := _with_stand_ins(before, stand_ins)) != _ids(before):
                write(holder, lent)
        yield
    finally:
        for holder, read, write, before in saved:
            if _ids(read(holder)) != _ids(before):
                write(holder, before)
    if list(map(_position_of, sources)) != positions:
        raise SerializationError(
            f"A hook of {roots[0].__name__} has drawn from an iterator or a random generator again, as a subclass was "
            "read. Keep that in a global or an attribute of its own, or define the class in a module."
        )


def _is_source(value: Any) -> bool:
    """Whether this is an iterator, a random generator or a method of one, and has travelled by value."""
    if type(value) in _METHODS:
        return _is_source(value.__self__)
    kind, hidden = type(value), (("random", "_inst"), ("numpy.random.mtrand", "_rand"))
    is_generator = any(it.__name__ in _GENERATORS and "random" in str(it.__module__) for it in kind.__mro__)
    if is_generator:
        return all(value is not getattr(sys.modules.get(module), name, None) for module, name in hidden)
    return hasattr(kind, "__next__") and kind.__module__ in ("builtins", "itertools")


def _copies_of(sources: list[Any]) -> dict[int, object]:
    copies: dict[int, object] = {}
    for it in sources:
        owner = it.__self__ if type(it) in _METHODS else it
        with contextlib.suppress(TypeError, NotImplementedError):  # It has not travelled, or has no state.
            if id(owner) not in copies:
                copies[id(owner)] = copy.copy(owner) if hasattr(owner, "__next__") else copy.deepcopy(owner)
            copies[id(it)] = getattr(copies[id(owner)], it.__name__) if owner is not it else copies[id(owner)]
    return copies


def _position_of(source: Any) -> object:
    owner = source.__self__ if type(source) in _METHODS else source
    with contextlib.suppress(TypeError, NotImplementedError):
        if not hasattr(owner, "__next__"):
            return pickle.dumps(owner)
        _, arguments, *state = owner.__reduce__()
        return repr([it for it in (*arguments, *state) if type(it) in (int, float, range)])
    return None


def _with_stand_ins(state: Any, stand_ins: dict[int, object]) -> Any:
    def lent(value: object) -> object:
        return stand_ins.get(id(value), value)

    if type(state) is dict:
        return {name: lent(it) for name, it in state.items()}
    has_stand_in = [type(it) is tuple and not stand_ins.keys().isdisjoint(map(id, it)) for it in state]
    return [tuple(map(lent, it)) if is_lent else lent(it) for it, is_lent in zip(state, has_stand_in, strict=True)]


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


def _states_from(roots: list[Any], is_copy: Callable[[type], bool]) -> tuple[list[_Saved], list[Any]]:
    """Also returns the iterators and random generators."""
    saved: list[_Saved] = []
    sources: list[Any] = []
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
        elif _is_source(it):
            sources.append(it)
        elif kind is partial:
            pending += [it.func, it.args, it.keywords]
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
    return saved, sources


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
