"""The actors' handles that the program in this process has."""

from __future__ import annotations

import weakref
from functools import partial
from typing import Any

from treadle._native import ObjectRef

# By the `id` of each handle. A `WeakSet` would run Python code as one goes, which can swallow an interrupt.
_handles: dict[int, weakref.ref[Any]] = {}


def add(handle: object) -> None:
    _handles[id(handle)] = weakref.ref(handle, partial(_handles.pop, id(handle)))


def actors() -> list[ObjectRef[Any]]:
    return [handle._treadle_ref for weak in _handles.copy().values() if (handle := weak()) is not None]
