"""Has a function that has captured refs run with its own copy of each of its classes, as it last left that copy.

A worker has one class for all the copies that it reads, and the last copy's members replace the others. Those may
lead to other objects than the function was sent with, and to objects that nothing keeps alive for it. Functions that
were sent with the same members share them, as any others do.
"""

from __future__ import annotations

import weakref
from typing import Any

from treadle._serialization.definitions import class_updates


class _Copy(dict[str, Any]):
    """The members of a class, which only the function that they came with keeps alive."""

    digest: object
    """This is equal for copies that were sent with the same content."""


_in_place: weakref.WeakKeyDictionary[type, tuple[object, weakref.ref[_Copy]]] = weakref.WeakKeyDictionary()


def adopt(kind: type, members: dict[str, Any], digest: object) -> dict[str, Any]:
    """Takes the members that a function has just been loaded with. Returns what `put_members_back` is to be given."""
    copy = _Copy(members | {class_updates.AS_SENT: members})
    copy.digest = digest
    _in_place[kind] = digest, weakref.ref(copy)
    return copy


def set_aside(kind: type) -> None:
    """Saves what tasks have assigned to the class, before another copy replaces that."""
    if _in_place and (held := _in_place.pop(kind, None)) and (copy := held[1]()):
        copy.update({name: vars(kind)[name] for name in _names_in(copy, kind)})


def put_members_back(copies: dict[type, Any]) -> None:
    """Implements `Hooks.put_members_back`."""
    for kind, copy in copies.items():
        if (held := _in_place.get(kind)) is None or held[0] != copy.digest:
            set_aside(kind)
            for name in _names_in(copy, kind):
                if vars(kind)[name] is not copy[name]:
                    setattr(kind, name, copy[name])
            _in_place[kind] = copy.digest, weakref.ref(copy)
            class_updates.note_swapped(kind)


def _names_in(copy: _Copy, kind: type) -> list[str]:
    """What a copy has under the name `_abc_impl` is no member, but a list of virtual subclasses."""
    return [name for name in copy if name in vars(kind) and name != "_abc_impl"]
