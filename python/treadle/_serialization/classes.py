"""Completes cloudpickle's account of a class that travels by value.

Cloudpickle leaves out the class's qualified name and the order of its members. Of an `Enum` it leaves out the aliases,
the flags that have no bit or several, and the attributes of each member. It copies the markers of `dataclasses`, so
that every field would seem to have a default.
"""

from __future__ import annotations

import enum
import sys
from collections.abc import Callable
from functools import cached_property
from types import MemberDescriptorType
from typing import Any

from treadle._serialization import type_hints

_MEMBERS_OWN = {"_value_", "_name_", "__objclass__", "_sort_order_", "_inverted_"}
_ATTRIBUTES = "attributes of members"


def completed(kind: Any, reduced: Any, may_send: Callable[[object], bool]) -> Any:
    """Takes what cloudpickle has made of any class that it does not send by name."""
    if len(reduced) < 3:  # This is a builtin type that has no name, such as that of `None`.
        return reduced
    make, arguments, (members, extras), *rest = reduced
    if issubclass(kind, enum.Enum):
        named = kind.__members__
        arguments = *arguments[:3], {name: member._value_ for name, member in named.items()}, *arguments[4:]
        members = {name: member for name, member in members.items() if name not in named}
        extras = {_ATTRIBUTES: {name: it for name, each in named.items() if (it := _attributes_of(each, may_send))}}
    else:
        members = _in_order(kind, members)
    if kind.__qualname__ != kind.__name__:
        members["__qualname__"] = kind.__qualname__
    type_hints.add_annotations(kind, members)
    return make, arguments, (members, extras), *rest


def _in_order(kind: type, members: dict[str, Any]) -> dict[str, Any]:
    """Python's own members stay sorted, because a class and its copy have those in different orders.

    Cloudpickle also omits a member that is the same object as a base's, and the class would then follow that base.
    """
    ordered = {name: member for name, member in members.items() if name.startswith("__")}
    for name, member in vars(kind).items():
        if name in members:
            ordered[name] = members[name]
        elif not name.startswith("_") and type(member) is not MemberDescriptorType and name not in _slots(kind):
            ordered[name] = member
    return ordered | members


def _slots(kind: type) -> Any:
    slots = vars(kind).get("__slots__", ())
    return (slots,) if isinstance(slots, str) else slots


def _attributes_of(member: enum.Enum, may_send: Callable[[object], bool]) -> dict[str, Any]:
    """A member is of use without an attribute that cannot be pickled, and reading that one raises `AttributeError`."""
    return {name: it for name, it in without_caches(member).items() if name not in _MEMBERS_OWN and may_send(it)}


def without_caches(instance: object) -> dict[str, Any]:
    """Returns the instance's attributes, apart from those that depend on which of its properties have been read."""
    kind, attributes = type(instance), getattr(instance, "__dict__", {})
    return {name: it for name, it in attributes.items() if type(getattr(kind, name, None)) is not cached_property}


def set_extras(kind: Any, extras: dict[str, Any]) -> None:
    for name, attributes in extras.get(_ATTRIBUTES, {}).items():
        vars(kind[name]).update(attributes)


def reduce_marker(marker: object) -> Any:
    """Takes any object whose class is in `dataclasses`. Returns None unless the module has a name for it."""
    module, names = sys.modules["dataclasses"], ("MISSING", "KW_ONLY", "_HAS_DEFAULT_FACTORY")
    return next(((getattr, (module, name)) for name in names if getattr(module, name, None) is marker), None)
