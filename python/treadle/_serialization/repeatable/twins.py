"""Has a pickler write the copies of one of the script's objects, such as a sentinel, as the one object that they were.

A worker gets a further copy whenever a task brings a class again, and a new worker would have only one. A pickler's
memo cannot be given a second key for an entry, because its size is the next entry's number. So the one key is moved.
"""

from __future__ import annotations

from typing import Any

# Moving a key copies the memo. One value may take this many copied entries, which is about a second's work.
_MOST_COPIED = 4_000_000


class Twins:
    def __init__(self) -> None:
        # Each copy, by its id, with the id of the one that came with the running function.
        self._originals: dict[int, tuple[object, int]] = {}
        # For each of those originals, the id under which it is in the memo.
        self._keys: dict[int, int] = {}
        self._copied = 0

    def copy(self) -> Twins:
        copy = Twins()
        copy._originals, copy._keys = self._originals.copy(), self._keys.copy()
        return copy

    def add(self, pairs: list[tuple[object, object]], memo: dict[int, Any]) -> bool:
        """Takes copies with their originals. Returns False if it is too late, because two have been written apart."""
        for copy, original in pairs:
            for each in (copy, original):
                if self._originals.setdefault(id(each), (each, id(original)))[1] != id(original):
                    return False
                if id(each) in memo and self._keys.setdefault(id(original), id(each)) != id(each):
                    return False
        return True

    def unite(self, pickler: Any, obj: object) -> bool:
        """Call this before any object is written. Returns False if it should be one with a twin, and cannot."""
        if (known := self._originals.get(id(obj))) is None or self._keys.setdefault(known[1], id(obj)) == id(obj):
            return True
        memo = pickler.memo.copy()
        self._copied += len(memo)
        if self._copied > _MOST_COPIED or (entry := memo.pop(self._keys[known[1]], None)) is None:
            return False
        memo[id(obj)], self._keys[known[1]] = (entry[0], obj), id(obj)
        pickler.memo = memo
        return True
