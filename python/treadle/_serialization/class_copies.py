"""Keeps a class as it is in the process that defined it.

Cloudpickle recognises a class that comes back, and assigns all the members of the copy to it. Its methods would then
use a stale copy of their globals, and its attributes would lose whatever has changed since the class was sent.
"""

from __future__ import annotations

import functools
import weakref
from typing import Any

from cloudpickle import cloudpickle

# The classes that this process has made from pickles, whoever read those.
_copies: weakref.WeakSet[type] = weakref.WeakSet()
_look_up = cloudpickle._lookup_class_or_track


@functools.wraps(_look_up)
def _note_and_look_up(class_id: str | None, skeleton: type) -> Any:
    _copies.add(skeleton)
    return _look_up(class_id, skeleton)


cloudpickle._lookup_class_or_track = _note_and_look_up


def set_state_of_copy(kind: type, state: Any) -> Any:
    return cloudpickle._class_setstate(kind, state) if kind in _copies else kind
