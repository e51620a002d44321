"""`publish`, `lookup` and `unpublish`: see docs/publishing.md."""

from __future__ import annotations

import numbers
import time
from typing import Any

from treadle import _native
from treadle._native import PackedRefs
from treadle._objects.ref_list import ObjectRefList
from treadle._serialization.pickling import ValuePickler
from treadle.exceptions import NotPublishedError


class _Pickler(ValuePickler):
    """Writes each list of refs as ranges of ids, wherever in the value it is."""

    def __init__(self) -> None:
        super().__init__()
        # Each list is kept too, since a reducer may have made it, and then nothing else keeps its objects alive.
        self._packed: dict[int, tuple[object, PackedRefs]] = {}

    def persistent_id(self, obj: Any) -> PackedRefs | None:
        if type(obj) is not list and type(obj) is not ObjectRefList:
            return None
        if id(obj) not in self._packed:
            if (packed := PackedRefs.of(obj._refs if isinstance(obj, ObjectRefList) else obj)) is None:
                return None
            self._packed[id(obj)] = obj, packed
        return self._packed[id(obj)][1]

    def pickled(self, value: object) -> tuple[bytes, list[memoryview], list[PackedRefs]]:
        pickle, *buffers = self.parts(value)
        return pickle, [buffer.raw() for buffer in buffers], [packed for _, packed in self._packed.values()]


def publish(name: str, value: object, ttl: float | None = None) -> int:
    """Keeps `value`, and every object that it refers to, under a name that any job of the cluster can look up.

    It waits for those objects, and raises the error of any that has failed. It returns once they have two copies and no
    longer need this job, and gives the number of the new version. They go after `ttl` seconds, if that is given.
    """
    if ttl is not None and (isinstance(ttl, bool) or not isinstance(ttl, numbers.Real) or not ttl > 0):
        raise ValueError(f"ttl must be a positive number of seconds or None, not {ttl!r}.")
    pickler = _Pickler()
    return _native.publish(name, lambda: pickler.pickled(value), ttl, time.time)


def lookup(name: str) -> Any:
    """Returns the latest value that was published under this name, or raises `NotPublishedError`.

    The refs inside it are this job's own, and no stored object is copied. The job keeps that whole version for as long
    as it has any of those refs, even if the name is published again or removed.
    """
    if (found := _native.lookup(name)) is None:
        raise NotPublishedError(f"Nothing is published as {name!r}. `treadle published` lists the names.")
    return found[0]


def unpublish(name: str) -> bool:
    """Removes a published name, and returns whether there was one. Its objects go once no job is reading them."""
    return _native.unpublish(name)
