"""Puts the members of a set in an order that is the same in all the workers of a job.

A set's own order follows its members' hashes. Many hashes are addresses, which differ between processes: those of
classes, functions, NaN and plain instances, and that of `None` before Python 3.12. Members need not be comparable, so
they are sorted by a fingerprint of what their pickles hold. What a pickle leaves out, such as a cache or a logger's
state, may differ between runs, and is never read. Members that are alike are sorted by their places in the value.
"""

from __future__ import annotations

import operator
import threading
import zlib
from collections.abc import Callable, Collection, Iterable
from itertools import chain, count, islice, repeat
from pickle import PickleBuffer
from typing import Any, TypeVar

from treadle._native import ObjectRef
from treadle._serialization.repeatable.canonical_order import canonical_ranks
from treadle._serialization.repeatable.rerun_notes import note_unrepeatable
from treadle._serialization.values import attributes

# A member may refer to a whole graph of objects. A fingerprint follows only this many mutable links, and reads only
# this many items of each list or dict.
_DEPTH = 6
_BREADTH = 512
# Reducers may make new objects without end. No pickler goes as deep as this.
_MOST_LINKS = 100_000
SCALARS = {str, int, float, bytes, bool, type(None)}
_HOLD_NO_MEMBERS = {*SCALARS, type(threading.Lock()), type(threading.RLock())}
_COMPARABLE = ({str}, {int}, {bytes})


class Members(list[Any]):
    """The members of an instance of a subclass of a set, which have yet to be ordered."""


_UNORDERED = {set, frozenset, Members}


def has_own_order(kind: Any) -> bool:
    return kind.__iter__ not in (set.__iter__, frozenset.__iter__)


def in_own_order(value: Any, members: Members, orderer: Orderer) -> list[Any]:
    """Takes a set that `has_own_order`. Its method may only pass on the order of hashes that are addresses."""
    base: Any = set if isinstance(value, set) else frozenset
    is_by_hash = len(members) > 1 and all(map(operator.is_, members, base.__iter__(value)))
    if is_by_hash and set(map(type, members)) not in _COMPARABLE:
        if not _may_record_order(base, value):
            return orderer.in_order(members)
        note_unrepeatable()
    return list(members)


def _may_record_order(base: Any, value: Any) -> bool:
    """That takes a constructor, and somewhere to keep it. Such an order can equal that of the hashes by chance."""
    kind: Any = type(value)
    has_constructor = kind.__new__ is not base.__new__ or kind.__init__ is not base.__init__
    return has_constructor and any(type(it) not in _HOLD_NO_MEMBERS for it in attributes.of(value).values())


class Orderer:
    """Orders the sets that are inside one value. `reduce` says how an object will be pickled, and remembers it."""

    def __init__(self, value: object, reduce: Callable[[Any], Any]) -> None:
        self._value, self._reduce = value, reduce
        # Each object is kept beside what is known of it, so that its id is not used again.
        self._fingerprints: dict[tuple[int, int], tuple[int, object]] = {}
        self._ranks: dict[int, tuple[int, object]] = {}

    def in_order(self, members: Collection[Any]) -> list[Any]:
        if len(members) < 2 or set(map(type, members)) in _COMPARABLE:
            return sorted(members)
        prints = {id(member): self._fingerprint(member, _DEPTH) for member in members}
        if len(set(prints.values())) == len(prints):
            return sorted(members, key=lambda member: prints[id(member)])
        self._ranks = self._ranks or self._find_ranks()
        return sorted(members, key=lambda member: (prints[id(member)], self._ranks.get(id(member), (-1,))[0]))

    def _fingerprint(self, value: Any, depth: int) -> int:
        kind = type(value)
        if kind in SCALARS:
            return _hash_of_scalar(value)
        if (key := (id(value), depth)) not in self._fingerprints:
            label, parts = self._split(value)
            if kind is not tuple and kind is not frozenset:
                depth, parts = depth - 1, parts if kind in _UNORDERED else islice(parts, _BREADTH)
            prints = [self._fingerprint(part, depth) for part in parts] if depth >= 0 else []
            self._fingerprints[key] = hash((label, *(sorted(prints) if kind in _UNORDERED else prints))), value
        return self._fingerprints[key][0]

    def _find_ranks(self) -> dict[int, tuple[int, object]]:
        """Numbers all the objects in the value, by their contents and their links alone."""
        objects, numbers = [self._value], {id(self._value): 0}
        colours, edges, pending = {}, [], [(0, 0)]
        while pending:
            number, links = pending.pop()
            if links > _MOST_LINKS:
                raise RecursionError("The value is nested too deeply.")
            label, parts = self._split(objects[number])
            scalars = []
            for place, part in zip(repeat(-1) if type(objects[number]) in _UNORDERED else count(), parts, strict=False):
                if type(part) in SCALARS:
                    scalars.append((place, _hash_of_scalar(part)))
                    continue
                if numbers.setdefault(id(part), len(objects)) == len(objects):
                    pending.append((len(objects), links + 1))
                    objects.append(part)
                edges.append((number, place, numbers[id(part)]))
            colours[number] = hash((label, *sorted(scalars)))
        ranks, is_canonical = canonical_ranks([colours[number] for number in range(len(objects))], edges)
        if not is_canonical:
            note_unrepeatable()
        return {id(each): (rank, each) for each, rank in zip(objects, ranks, strict=True)}

    def _split(self, value: Any) -> tuple[object, Iterable[Any]]:
        """Returns what the object's pickle says of the object itself, and the objects that it refers to."""
        kind = type(value)
        if kind is tuple or kind is list or kind in _UNORDERED:
            return kind.__name__, value
        if kind is dict:
            return "dict", chain.from_iterable(value.items())
        if kind is bytearray or kind is PickleBuffer:
            return zlib.crc32(PickleBuffer(value).raw()), ()
        if kind is ObjectRef:
            return value.binary(), ()  # The refs inside a value are listed in the order in which they are reduced.
        # Reducing a class may give it an id, which depends on how many classes came before it.
        is_class = kind is TypeVar or issubclass(kind, type)
        if is_class or (reduced := self._reduce(value)) is NotImplemented:
            return (str(value.__module__), getattr(value, "__qualname__", value.__name__)), ()
        return "reduced", reduced if type(reduced) is tuple else (reduced,)


def _hash_of_scalar(value: Any) -> int:
    kind = type(value)
    if kind is str:
        return hash(value)
    # Numbers' own hashes often collide, as those of -1 and -2 do.
    text = value.hex() if kind is float else hex(value) if kind is int else "" if value is None else value
    return hash((kind.__name__, text))
