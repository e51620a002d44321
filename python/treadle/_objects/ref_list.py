"""What a call with very many returns gives instead of a list: see journal/lazy-refs.md."""

from __future__ import annotations

from collections import UserList
from collections.abc import Iterator
from functools import cached_property
from typing import Any

from treadle._native import LazyRefs


class ObjectRefList(UserList[Any]):
    """Makes its refs on demand while it is only indexed, sliced or iterated. Any other use makes them all, for good.

    It is a `list` to `isinstance`, and its copies, slices and pickles are real lists.
    """

    def __new__(cls, refs: Any = ()) -> Any:
        # Code that rebuilds a container, as `dataclasses.asdict` does, calls `type(container)(items)`.
        return super().__new__(cls) if type(refs) is LazyRefs else list(refs)

    def __init__(self, refs: LazyRefs) -> None:
        self._refs = refs

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        # A subclass of `list` would not do, since C code reads a list's items without calling any of its methods.
        return list

    @cached_property
    def data(self) -> list[Any]:  # type: ignore[override]
        return self._refs.become_list()

    def __len__(self) -> int:
        return len(self._refs)

    def __iter__(self) -> Iterator[Any]:
        return iter(self._refs)

    def __getitem__(self, index: Any) -> Any:
        if isinstance(index, slice):
            return list(map(self._refs.at, range(len(self))[index]))
        return self._refs.at(index)

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (), None, iter(self)

    def __copy__(self) -> Any:
        return list(self)

    def __add__(self, other: Any) -> Any:
        return list(self) + (list(other) if type(other) is ObjectRefList else other)

    def __radd__(self, other: Any) -> Any:
        # Python asks this method for `a_list += refs` too, and an answer would leave that list and its aliases as they
        # were. Declining has the list extend itself, and makes `a_list + refs` a `TypeError`.
        return NotImplemented
