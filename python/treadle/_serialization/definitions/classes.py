"""Completes cloudpickle's account of a class that travels by value.

Cloudpickle leaves out the class's qualified name and the order of its members. It copies the markers of
`dataclasses`, so that every field would seem to have a default.
"""

from __future__ import annotations

import sys
from types import MemberDescriptorType
from typing import Any

from treadle._serialization.definitions import type_hints


def completed(kind: Any, reduced: Any, *, is_enum: bool) -> Any:
    """Takes what cloudpickle has made of any class that it does not send by name."""
    if len(reduced) < 3:  # This is a builtin type that has no name, such as that of `None`.
        return reduced
    make, arguments, (members, extras), *rest = reduced
    if not is_enum:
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


def reduce_cached_property(member: Any) -> Any:
    """Before Python 3.12 it has a lock, which its constructor makes."""
    return type(member), (member.func,), {name: it for name, it in vars(member).items() if name != "lock"}


def reduce_marker(marker: object) -> Any:
    """Takes any object whose class is in `dataclasses`. Returns None unless the module has a name for it."""
    module, names = sys.modules["dataclasses"], ("MISSING", "KW_ONLY", "_HAS_DEFAULT_FACTORY")
    return next(((getattr, (module, name)) for name in names if getattr(module, name, None) is marker), None)
