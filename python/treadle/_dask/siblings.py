"""Pickles only once the functions, empty frames and other constants that the tasks of one kind share.

Each task still unpickles a copy of its own, so what one task does to a constant reaches no other.
"""

from __future__ import annotations

import functools
from collections.abc import Iterable
from itertools import islice
from typing import Any

from treadle import _native
from treadle._native import ObjectRef
from treadle._serialization import imports
from treadle._serialization.pickling import Prefix, has_python_reducer

# An argument larger than this would be stored anew for each task.
_INLINE_BYTES = 100 << 10
# Dask wraps shared objects anew for each task, as in Parquet's reader. They are looked for this far inside a constant.
_DEPTH, _BREADTH = 3, 32


class Siblings:
    """The tasks of one kind. They share the objects that all of them so far have had, which can only become fewer."""

    def __init__(self) -> None:
        self._shared: dict[int, Any] | None = None
        self._prefix: Prefix | None = None
        self._stored: ObjectRef[bytes] | None = None

    def pack(self, value: object, constants: list[Any], essence: object) -> tuple[object, object]:
        """Returns two arguments for a task, from which `unpack` gives the value. The constants are inside the value.

        A named run recognises the task by `essence`, which is as much of the value as decides its result.
        """
        own: dict[int, Any] = {}
        shared, level = self._shared or {}, constants
        for _ in range(_DEPTH):
            own.update(zip(map(id, level), level, strict=True))
            level = [part for it in level if id(it) not in shared for part in islice(_parts_of(it), _BREADTH)]
        if self._shared is None:
            self._shared = own
            return b"", _Parcel(Siblings(), value, essence)
        if not self._shared.keys() <= own.keys():
            self._shared = {key: constant for key, constant in self._shared.items() if key in own}
            self._prefix = self._stored = None
        elif self._stored is None and self._prefix is not None and len(self._prefix.pickled) > _INLINE_BYTES:
            # Unlike a `put`, this cannot be lost, so the tasks can always run again.
            self._stored = _native.put_in_memory(self._prefix.pickled)
        if self._stored is None:
            return b"", _Parcel(self, value, essence)
        return self._stored, _Parcel(self, value, None)

    def reduce(self, value: object) -> tuple[Any, ...]:
        self._prefix = prefix = self._prefix or Prefix(list((self._shared or {}).values()))
        return _without_refs, (prefix.refs, prefix.pickled if self._stored is None else b"", *prefix.parts_after(value))


def _parts_of(constant: Any) -> Iterable[Any]:
    """Returns only objects that a pickle of the constant would have."""
    kind = type(constant)
    if kind is dict:
        return constant.values()  # type: ignore[no-any-return]
    if kind is functools.partial:
        return constant.func, *constant.args, *constant.keywords.values()
    is_plain = str(kind.__module__).startswith("dask.") and not has_python_reducer(kind)
    return getattr(constant, "__dict__", {}).values() if is_plain else ()


class _Parcel:
    """Puts off pickling until the task is submitted, since a ref that is pickled at any other time is never freed."""

    def __init__(self, siblings: Siblings, value: object, essence: object) -> None:
        self._siblings, self._value, self._essence = siblings, value, essence

    def _treadle_describe(self) -> object:
        """The pickle depends on which siblings came first. It is used only where large constants would be costly."""
        return self.__reduce__() if self._essence is None else self._essence

    def __reduce__(self) -> tuple[Any, ...]:
        return self._siblings.reduce(self._value)


def _without_refs(_refs: list[ObjectRef[Any]], *parts: Any) -> list[Any]:
    return list(parts)


def unpack(stored: bytes, parts: list[Any]) -> Any:
    prefix, rest, *buffers = parts
    return imports.loads(b"".join((stored, prefix, rest)), buffers)
