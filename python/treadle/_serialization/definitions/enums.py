"""Sends an `Enum` that travels by value as it is, whatever its constructor has done.

Cloudpickle makes each member anew from its `_value_`. That loses the aliases, the flags that have no bit or several,
each member's attributes and further values, and the number or string that a member itself is.
"""

from __future__ import annotations

import contextlib
import enum
import sys
from collections.abc import Callable
from functools import cached_property
from typing import Any

from cloudpickle import cloudpickle

from treadle._serialization.definitions import class_hooks
from treadle._serialization.repeatable import class_history
from treadle._serialization.values import attributes, contents

_MEMBERS_OWN = {"_value_", "_name_", "__objclass__", "_sort_order_", "_inverted_"}
_CONSTRUCTORS = frozenset({"__new_member__", "__init__", "__new__"})
_ATTRIBUTES = "attributes of members"
GAINED = "what an enum may gain by use"
"""The key of its members' cached properties and further values, which `_missing_` may add to."""


def completed(kind: Any, reduced: Any, may_send: Callable[[object], bool], *, is_in_result: bool) -> Any:
    make, arguments, (members, _), *rest = reduced
    named = kind.__members__
    sent: dict[str, dict[str, Any]] = {}
    cached: dict[str, dict[str, Any]] = {}
    incomplete = set[str]()
    for name, member in named.items():
        for key, it in attributes.of(member).items():
            if key in _MEMBERS_OWN:
                continue
            default = next((vars(base)[key] for base in kind.__mro__ if key in vars(base)), kind)
            # A member is of use without an attribute that cannot be pickled, unless a default would stand in for it.
            if may_send(it) or not (default is kind or hasattr(default, "__set__") or type(default) is cached_property):
                (cached if type(default) is cached_property else sent).setdefault(name, {})[key] = it
            else:
                incomplete.add(name)
    values = {name: member._value_ for name, member in named.items()}
    is_date = attributes.package_of(kind._member_type_) == "datetime"  # Its constructor does not take its own value.
    if (is_date or _has_own_constructor(kind) or type(kind) is not type(kind.__bases__[-1])) and _can_make_members(
        kind
    ):
        make, values = (
            make_enum,
            {name: (it, _payload(named[name]), name in incomplete, named[name]._name_) for name, it in values.items()},
        )
        arguments = *arguments[:-1], type(kind)
    gained = cached, _further_values(kind)
    if is_in_result:  # Its bytes must not show what earlier tasks have looked up.
        gained = class_history.members_as_read(kind).get(GAINED, gained)
    members = {name: member for name, member in members.items() if name not in named}
    return make, (*arguments[:3], values, *arguments[4:]), (members, {_ATTRIBUTES: sent, GAINED: gained}), *rest


def _further_values(kind: Any) -> list[tuple[object, str]]:
    """A flag works out its further values by itself."""
    found = () if issubclass(kind, enum.Flag) else kind._value2member_map_.copy().items()
    names = [(value, getattr(it, "_name_", "")) for value, it in found]
    return [(value, name) for value, name in names if name in kind.__members__ and value not in (kind[name]._value_,)]


def _is_pythons(kind: type) -> bool:
    return attributes.package_of(kind) in sys.stdlib_module_names


def _has_own_constructor(kind: type) -> bool:
    found = (vars(base).get(name) for base in kind.__mro__ if not _is_pythons(base) for name in _CONSTRUCTORS)
    return any(it is not None and it is not enum.Enum.__new__ for it in found)


def _can_make_members(kind: Any) -> bool:
    """Whether all that a member holds is in its attributes and its payload."""
    if contents.immutable_base(kind) or contents.container_base(kind):
        return True
    mixed_in = kind._member_type_.__mro__[:-1]
    return not any(_is_pythons(it) or type(vars(it).get("__new__")) is type(object.__new__) for it in mixed_in)


def _payload(member: Any) -> Any:
    if base := contents.immutable_base(type(member)):
        return contents.arguments_of(base, member)
    if isinstance(member, set):  # A result puts a plain set in order.
        return set(contents.items_of(member))
    return contents.items_of(member) if contents.container_base(type(member)) else ()


def make_enum(
    bases: Any, name: str, qualname: str, members: dict[str, Any], module: str, class_id: str, meta: Any
) -> Any:
    """Takes the arguments of cloudpickle's `_make_skeleton_enum`, with more of each member, and the metaclass."""

    remaining = iter(members.values())

    def new(kind: Any, *_: object) -> Any:
        value, payload, _is_incomplete, first_name = next(remaining)
        if base := contents.container_base(kind):
            contents.fill(member := base.__new__(kind), payload)
        else:
            member = (contents.immutable_base(kind) or object).__new__(kind, *payload)
        # Python makes aliases of equal values, but `__init__` may have given one value to two members.
        object.__setattr__(member, "_value_", value if issubclass(kind, enum.Flag) else first_name)
        return member

    namespace = meta.__prepare__(name, bases)
    for key, it in {"__new__": new, "__init__": lambda *_: None, **members}.items():
        namespace[key] = it
    kind = meta.__new__(meta, name, bases, namespace)
    for key in vars(kind).keys() & {"__new_member__", "_new_member_", "_use_args_", "__init__"}:
        delattr(kind, key)
    kind._value2member_map_.clear()
    # A base's constructor may make what could not be sent, or register the member in this process's own module.
    may_register = class_hooks.is_imported(getattr(kind.__init__, "__globals__", {}))
    for key, (value, payload, is_incomplete, first_name) in members.items():
        if is_incomplete or (may_register and key == first_name):
            with contextlib.suppress(Exception):
                kind[key]._value_ = value
                kind[key].__init__(*(value if type(value) is tuple else (value,)))
            if contents.container_base(kind):
                contents.fill(kind[key], payload)
        object.__setattr__(kind[key], "_value_", value)
        with contextlib.suppress(TypeError):  # Python searches for a value that cannot be hashed.
            kind._value2member_map_.setdefault(value, kind[key])
    kind.__module__, kind.__qualname__ = module, qualname
    return cloudpickle._lookup_class_or_track(class_id, kind)


def set_extras(kind: Any, extras: dict[str, Any]) -> None:
    cached, further_values = extras[GAINED]
    for name, own in (*extras[_ATTRIBUTES].items(), *cached.items()):
        attributes.assign(kind[name], own)
    for value, name in further_values:
        kind._value2member_map_[value] = kind[name]
