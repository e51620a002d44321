"""Reads and restores what a builtin base holds for an instance of a subclass, past that subclass's own methods.

Pickle hands the contents to the subclass's constructor, `__setitem__` or `append`. Those have already seen them once,
and may convert them again, mistake them for another argument, or evict some.
"""

from __future__ import annotations

import contextlib
from collections import OrderedDict, deque
from typing import Any

_IMMUTABLE = {
    "builtins": ("int", "float", "complex", "str", "bytes", "tuple", "frozenset"),
    "datetime": ("date", "time", "datetime", "timedelta"),
    "decimal": ("Decimal",),
    "fractions": ("Fraction",),
}
_CONTAINERS: tuple[Any, ...] = (OrderedDict, dict, list, deque, set)


def immutable_base(kind: type) -> Any:
    """Returns the class that makes this one's instances, if that is a number, a string, a date or the like."""
    for base in kind.__mro__:
        if base.__name__ in _IMMUTABLE.get(str(base.__module__), ()):
            return base
        if type(vars(base).get("__new__")) is type(object.__new__):
            break
    return None


def arguments_of(base: Any, value: Any) -> tuple[Any, ...]:
    """Returns what `base.__new__` needs to make this value again."""
    if base is frozenset:
        return (frozenset(frozenset.__iter__(value)),)
    if base.__module__ == "builtins":
        return tuple(base.__getnewargs__(value))
    return tuple(base.__reduce_ex__(value, 5)[1])


def make_immutable(kind: Any, is_called: bool, *arguments: Any) -> Any:
    """Prefers what the class itself makes, if that is right, because the class may keep one instance for each value."""
    base = immutable_base(kind)
    exact = base.__new__(kind, *arguments)
    with contextlib.suppress(Exception):  # The constructor may expect quite other arguments.
        own = kind(*arguments) if is_called else kind.__new__(kind, *arguments)
        if type(own) is kind and _identity(base, own) == _identity(base, exact):
            return own
    return exact


def _identity(base: Any, value: Any) -> object:
    if base is tuple or base is frozenset:
        return base(map(id, base.__iter__(value)))
    return [it if type(it) in (int, str, bytes) else repr(it) for it in arguments_of(base, value)]


def make_container(kind: Any, *arguments: Any) -> Any:
    """The constructor runs if it can, as in pickle, since it may make attributes that cannot be sent."""
    try:
        return kind(*arguments)
    except Exception:  # The constructor may expect quite other arguments.
        return container_base(kind).__new__(kind)


def make_set(kind: Any, members: list[Any]) -> Any:
    made = make_container(kind, list(members))
    set.__init__(made, members)
    return made


def container_base(kind: type) -> Any:
    return next((base for base in _CONTAINERS if issubclass(kind, base)), None)


def items_of(value: Any) -> list[Any]:
    base = container_base(type(value))
    return list(base.items(value) if issubclass(base, dict) else base.__iter__(value))


def fill(value: Any, items: list[Any]) -> None:
    base = container_base(type(value))
    base.clear(value)
    if issubclass(base, dict):
        for key, item in items:
            base.__setitem__(value, key, item)
    elif base is set:
        base.update(value, items)
    else:
        base.extend(value, items)
