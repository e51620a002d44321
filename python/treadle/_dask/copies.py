"""Refuses a `store` that would fill, or has filled, only the driver's copy of what a task has loaded.

A target of the user's own class may hold a part of such a copy just to read it, as it may a scale or a path. Only the
store itself shows whether the cells go there, so the parts that the target holds are compared before and after it.
"""

from __future__ import annotations

import gc
import hashlib
import io
import pickle
import sys
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import cloudpickle

from treadle._dask.contents import Contents
from treadle._native import ObjectRef
from treadle.exceptions import UnsupportedError

_ADVICE = "Open the target in a delayed call of its own, or pass the target itself."
_CONSTANTS = (str, bytes, int, float, type(None))


class Copies:
    """The parts of copies that the targets of one graph hold."""

    def __init__(self) -> None:
        self._held: list[tuple[list[Any], bytes | None]] = []
        self._contents = Contents()

    def admit(self, target: Any, *copies: Any) -> Any:
        """Returns the target, unless its cells are plainly in the memory of one of the copies."""
        if copies:
            _refuse_part_of(target, copies)
        if copies and not _is_plain_array(target):
            loaded = _Pickler.of(copies, self._contents).parts
            # A target may hold a view of an array that a library keeps to itself.
            array = sys.modules["numpy"].ndarray
            loaded |= {at: part for at, part in _Pickler.of(copies).parts.items() if isinstance(part, array)}
            wholes = {at for at, part in loaded.items() if self._contents.of(part) is not None}
            held = [part for part in _held_by(target, wholes) if id(part) in loaded]
            self._held.append((held, self._digest_of(held)))
        return target

    def refuse_changed(self) -> None:
        if any(self._digest_of(parts) != digest for parts, digest in self._held):
            raise UnsupportedError(
                "The target of store has changed an object that a task has loaded, so only a copy of that object was "
                f"filled. {_ADVICE}"
            )

    def _digest_of(self, parts: list[Any]) -> bytes | None:
        try:
            return _Pickler.of(parts, self._contents).digest.digest()
        except Exception:  # The parts had a pickle when they arrived, so this too is a change.
            return None


def _refuse_part_of(target: Any, copies: tuple[Any, ...]) -> None:
    numpy, store = sys.modules["numpy"], getattr(target, "store", None)

    class Search(cloudpickle.Pickler):  # type: ignore[misc]
        def persistent_id(self, part: Any) -> int | None:
            is_array = isinstance(part, numpy.ndarray)
            is_viewed = is_array and isinstance(target, numpy.ndarray) and numpy.may_share_memory(part, target)
            # Only a Zarr array that is not in memory is known to be written as well through a copy.
            is_copy = part is target if store is None else part is store and type(store).__name__ == "MemoryStore"
            if is_viewed or is_copy:
                raise UnsupportedError(
                    "The target of store is part of what a task has loaded, so only a copy of it would be filled. "
                    + _ADVICE
                )
            return 0 if is_array else None

    Search(io.BytesIO()).dump(copies)


def _is_plain_array(target: Any) -> bool:
    return type(target) is sys.modules["numpy"].ndarray


def _held_by(target: Any, wholes: set[int]) -> list[Any]:
    """Returns all that the target refers to, but not through `wholes`. It may have no pickle, as with an open file."""
    found: dict[int, Any] = {}
    stack, array = [target], sys.modules["numpy"].ndarray
    while stack:
        kind = type(part := stack.pop())
        if id(part) not in found and kind not in _CONSTANTS and not issubclass(kind, type | ModuleType):
            found[id(part)] = part
            if id(part) not in wholes:
                stack += _own_state_of(part) if kind is FunctionType else gc.get_referents(part)
                stack += [part.base] if issubclass(kind, array) else ()
    return list(found.values())


def _own_state_of(function: Any) -> list[Any]:
    """Leaves out the globals, through which a whole program can be reached."""
    return [*gc.get_referents(*function.__closure__ or ()), function.__defaults__, function.__kwdefaults__]


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Visits the state that pickling copies. What it leaves out, such as a logger's, is no copy's own."""

    def __init__(self, contents: Contents | None) -> None:
        self._contents = contents
        self.digest = hashlib.sha256()
        self.parts: dict[int, Any] = {}
        file = SimpleNamespace(write=lambda data: self.digest.update(pickle.PickleBuffer(data).raw()))
        super().__init__(file)

    @classmethod
    def of(cls, value: Any, contents: Contents | None = None) -> _Pickler:
        (pickler := cls(contents)).dump(value)
        return pickler

    def persistent_id(self, part: Any) -> Any:
        if type(part) in _CONSTANTS:
            return None
        if _takes_no_cells(part):
            return 0
        is_new, self.parts[id(part)] = id(part) not in self.parts, part
        if type(part) is FunctionType:
            return _own_state_of(part) if is_new else 0
        if self._contents and (contents := self._contents.of(part)) is not None:
            return contents if is_new else 0
        return None


def _takes_no_cells(part: Any) -> bool:
    if isinstance(part, sys.modules["numpy"].ndarray):
        return not part.dtype.hasobject and not part.flags.writeable
    return isinstance(part, type | ModuleType | ObjectRef)
