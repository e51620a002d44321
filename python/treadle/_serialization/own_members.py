"""Has a function that has captured refs run with its own copy of each of its classes, as it last left that copy.

A worker has one class for all the copies that it reads, and the last copy's members replace the others. Those may
lead to other objects than the function was sent with, and to objects that nothing keeps alive for it.
"""

from __future__ import annotations

import weakref
from typing import Any


class _Copy(dict[str, Any]):
    """The members of a class, which only the function that they came with keeps alive."""


_in_place: weakref.WeakKeyDictionary[type, weakref.ref[_Copy]] = weakref.WeakKeyDictionary()


def adopt(copies: dict[type, dict[str, Any]]) -> dict[type, dict[str, Any]]:
    """Takes the members that a function has just been loaded with. Returns what `put_members_back` is to be given."""
    own = {kind: _Copy(members) for kind, members in copies.items()}
    _in_place.update({kind: weakref.ref(copy) for kind, copy in own.items()})
    return dict(own)


def set_aside(kind: type) -> None:
    """Saves what tasks have assigned to the class, before another copy replaces that."""
    if _in_place and (held := _in_place.pop(kind, None)) and (copy := held()):
        copy.update({name: vars(kind)[name] for name in _names_in(copy, kind)})


def put_members_back(copies: dict[type, Any]) -> None:
    """Implements `Hooks.put_members_back`."""
    for kind, copy in copies.items():
        if (held := _in_place.get(kind)) is None or held() is not copy:
            set_aside(kind)
            for name in _names_in(copy, kind):
                if vars(kind)[name] is not copy[name]:
                    setattr(kind, name, copy[name])
            _in_place[kind] = weakref.ref(copy)


def _names_in(copy: _Copy, kind: type) -> list[str]:
    """What a copy has under the name `_abc_impl` is no member, but a list of virtual subclasses."""
    return [name for name in copy if name in vars(kind) and name != "_abc_impl"]
