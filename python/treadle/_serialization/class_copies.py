"""Keeps a class as it is in the driver that defined it.

Cloudpickle recognises a class that comes back, and assigns all the members of the copy to it. Its methods would then
use a stale copy of their globals, and its attributes would lose whatever has changed since the class was sent.

A worker does take the members of the copy, because a task's arguments must not depend on which worker runs it.
"""

from __future__ import annotations

import functools
import weakref
from collections.abc import Callable
from typing import Any

from cloudpickle import cloudpickle

from treadle import _native
from treadle._serialization import class_history, classes, own_members

# The classes that this process has made from pickles, whoever read those.
_copies: weakref.WeakSet[type] = weakref.WeakSet()
_look_up = cloudpickle._lookup_class_or_track


@functools.wraps(_look_up)
def _note_and_look_up(class_id: str | None, skeleton: type) -> Any:
    _copies.add(skeleton)
    return _look_up(class_id, skeleton)


cloudpickle._lookup_class_or_track = _note_and_look_up


def _make_unless_known(make: Callable[..., type], *arguments: Any) -> type:
    """Cloudpickle makes an empty class before it looks for a known one, and `__init_subclass__` may register that."""
    *_, class_id, _extra = arguments
    known: type | None = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(class_id)
    return make(*arguments) if known is None else known


def _set_state_of_copy(kind: type, state: Any) -> Any:
    is_own = kind not in _copies and not (_native.is_connected() and _native.identity()["is_worker"])
    if not is_own:
        own_members.set_aside(kind)
        cloudpickle._class_setstate(kind, state)
        classes.set_extras(kind, state[1])
        class_history.note_copy(kind, state[0])
    return kind


# What Treadle's unpickler calls in place of these functions of cloudpickle.
STAND_INS: dict[str, Callable[..., Any]] = {
    "_make_skeleton_class": functools.partial(_make_unless_known, cloudpickle._make_skeleton_class),
    "_make_skeleton_enum": functools.partial(_make_unless_known, cloudpickle._make_skeleton_enum),
    "_class_setstate": _set_state_of_copy,
}
