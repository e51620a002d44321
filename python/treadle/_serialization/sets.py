"""Puts the members of a set in an order that is the same in all the workers of a job.

A set's own order follows its members' hashes. Many hashes are addresses, which differ between processes: those of
classes, functions, NaN and plain instances, and that of `None` before Python 3.12. Members need not be comparable, so
they are sorted by a fingerprint of their contents, which is taken without running any method written in Python.
Members that are alike are sorted by where else they are in the value.
"""

from __future__ import annotations

import contextlib
from collections.abc import Collection
from itertools import islice
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType, WrapperDescriptorType
from typing import Any

# A member may refer to a whole graph of objects. A fingerprint follows only this many mutable links, and reads only
# this many items of each list or dict, and only arrays of plain numbers up to this size.
_DEPTH = 6
_BREADTH = 256
_MOST_BYTES = 1 << 20
_SCALARS = {str, int, float, bytes, bool, type(None)}
_COMPARABLE = ({str}, {int}, {bytes})


class Orderer:
    """Orders the sets that are inside one value."""

    def __init__(self, value: object) -> None:
        self._value = value
        self._fingerprints = _Fingerprints()
        self._places: dict[int, tuple[int, object]] = {}

    def in_order(self, members: Collection[Any]) -> list[Any]:
        if set(map(type, members)) in _COMPARABLE:
            return sorted(members)
        prints = {id(member): self._fingerprints.of(member, _DEPTH) for member in members}
        if len(set(prints.values())) == len(prints):
            return sorted(members, key=lambda member: prints[id(member)])
        self._places = self._places or self._find_places()
        return sorted(members, key=lambda member: (prints[id(member)], self._place_of(member)))

    def _place_of(self, member: object) -> tuple[int, ...]:
        if isinstance(member, tuple):
            return tuple(place for item in member for place in self._place_of(item))
        return () if type(member) in _SCALARS else (self._places.get(id(member), (-1,))[0],)

    def _find_places(self) -> dict[int, tuple[int, object]]:
        """Numbers the objects that can be reached from the value without passing through a set."""
        places: dict[int, tuple[int, object]] = {}
        pending: list[Any] = [self._value]
        while pending:
            kind = type(item := pending.pop())
            if kind in _SCALARS or id(item) in places:
                continue
            places[id(item)] = len(places), item
            if issubclass(kind, dict):
                pending += [*dict.keys(item), *dict.values(item)]
            elif issubclass(kind, list | tuple):
                pending += (list if issubclass(kind, list) else tuple).__iter__(item)
            elif not issubclass(kind, type | ModuleType | FunctionType):
                with contextlib.suppress(Exception):
                    pending.append(object.__getstate__(item))
        return places


class _Fingerprints:
    def __init__(self) -> None:
        # Each object is kept beside its fingerprint, so that its id is not used again.
        self._known: dict[tuple[int, int], tuple[int, object]] = {}

    def of(self, value: Any, depth: int) -> int:
        kind = type(value)
        if kind is str:
            return hash(value)
        if kind is int or kind is float or value is None:
            # Numbers' own hashes often collide, as those of -1 and -2 do.
            return hash((0, value.hex() if kind is float else hex(value) if kind is int else ""))
        if (key := (id(value), depth)) not in self._known:
            try:
                contents = self._contents(value, depth)
            except Exception:  # Some values refuse to be hashed or compared, as `pandas.NA` does.
                contents = []
            self._known[key] = hash((kind.__name__, *contents)), value
        return self._known[key][0]

    def _contents(self, value: Any, depth: int) -> list[object]:
        kind: Any = type(value)
        if issubclass(kind, type | FunctionType | BuiltinFunctionType):
            return [str(value.__module__), value.__qualname__]
        if issubclass(kind, ModuleType):
            return [value.__name__]
        if kind is MethodType:
            return [self.of(value.__func__, depth), self.of(value.__self__, depth)]
        if issubclass(kind, tuple):
            return [self.of(item, depth) for item in tuple.__iter__(value)]
        if issubclass(kind, frozenset):
            return [sum(self.of(member, depth) for member in frozenset.__iter__(value))]
        if isinstance(kind.__hash__, WrapperDescriptorType) and kind.__hash__ is not object.__hash__:
            return [hash(value) if kind.__eq__(value, value) else 0]  # A NaN's hash is its address.
        if depth == 0:
            return []
        if issubclass(kind, set):
            return [sum(self.of(member, depth - 1) for member in set.__iter__(value))]
        if issubclass(kind, list | dict):
            items = list.__iter__(value) if issubclass(kind, list) else iter(dict.items(value))
            return [self.of(item, depth - 1) for item in islice(items, _BREADTH)]
        with contextlib.suppress(TypeError), memoryview(value) as view:
            if view.nbytes <= _MOST_BYTES and len(view.format) == 1 and view.format not in "OPg":
                return [view.tobytes()]
        return [self.of(object.__getstate__(value), depth)]
