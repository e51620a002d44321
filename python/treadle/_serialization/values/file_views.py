"""Makes a view of a `numpy.memmap`, or of memory that processes share, arrive read-only.

Its reader has only a copy, since another machine may lack the file. A write that was meant for the file must therefore
raise, and not vanish. No write can be meant for a file that was opened with mode "r" or "c".
"""

from __future__ import annotations

import contextlib
import mmap
import os
import sys
from pathlib import Path
from typing import Any


def may_be_a_view(kind: type) -> bool:
    numpy: Any = sys.modules.get("numpy")
    if not hasattr(numpy, "ndarray"):  # Another thread may be in the middle of importing it.
        return False
    pandas = sys.modules.get("pandas")
    return issubclass(kind, (numpy.ndarray, getattr(pandas, "DataFrame", ()), getattr(pandas, "Series", ())))


def reduce(value: Any) -> Any:
    """Takes a value whose class `may_be_a_view`. Returns `None` unless it is a view of a file."""
    numpy: Any = sys.modules["numpy"]
    if issubclass(kind := type(value), numpy.ndarray):
        if not _is_view_of_a_file(value):
            return None
        return _read_only_array, (numpy.array(value), kind) if kind is numpy.memmap else (value.copy("A"),)
    return (_read_only_frame, (value.copy(), columns)) if (columns := _columns_in(value)) else None


def any_in(managers: list[Any]) -> bool:
    """Whether any block of these frames is a view of a file. The slices of an array are asked about once."""
    plain = sys.modules["numpy"].ndarray
    bases = [
        values.base if type(values := block.values) is plain else values for each in managers for block in each.blocks
    ]
    may_be = {id(base): base for base in bases if hasattr(base, "base")}
    return any(map(_leads_to_a_file, may_be.values()))


def _columns_in(frame: Any) -> list[int]:
    """Returns the positions of the columns that are views of a file. A series is its own only column."""
    blocks = [block for block in frame._mgr.blocks if _is_view_of_a_file(block.values)]
    return sorted(int(position) for block in blocks for position in _columns_of(frame, block))


def _is_view_of_a_file(array: Any) -> bool:
    return isinstance(array, sys.modules["numpy"].ndarray) and _leads_to_a_file(array)


def shared_memory_of(value: Any) -> list[Any]:
    """Takes any object. Returns its arrays or buffers, of those that another process may write to or read."""
    if not may_be_a_view(kind := type(value)):
        return [value] if (kind is memoryview or is_of_ctypes(value)) and _leads_to_a_file(value) else []
    arrays = [value] if issubclass(kind, sys.modules["numpy"].ndarray) else [it.values for it in value._mgr.blocks]
    return list(filter(_is_view_of_a_file, arrays))


def mapping_of(value: Any) -> object:
    """Returns what is equal for two whole memmaps of the same memory, and None for any other value."""
    if type(value) is getattr(sys.modules.get("numpy"), "memmap", None) and type(value.base) is mmap.mmap:
        with contextlib.suppress(OSError, TypeError):  # The file may have no name any more.
            file, machine = os.stat(value.filename), Path("/proc/sys/kernel/random/boot_id").read_text()
            layout = value.offset, value.shape, value.strides, value.dtype
            return (machine, file.st_dev, file.st_ino, layout) if _leads_to_a_file(value) else None
    return None


def is_of_ctypes(value: object) -> bool:
    return getattr(type(value).__mro__[-2:][0], "__module__", None) == "_ctypes"


def _leads_to_a_file(view: Any) -> bool:
    memmap = getattr(sys.modules.get("numpy"), "memmap", ())
    seen: dict[int, object] = {}
    while view is not None and id(view) not in seen:  # Memory that Cython has allocated is its own base.
        seen[id(view)] = view
        if isinstance(view, memmap):
            return getattr(view, "mode", None) not in ("r", "c", None)
        if isinstance(view, mmap.mmap):
            return "ACCESS_READ" not in repr(view) and "ACCESS_COPY" not in repr(view)  # It has no such attribute.
        if is_of_ctypes(view):
            return not view._b_needsfree_ and _is_mapped_shared(sys.modules["ctypes"].addressof(view))
        if type(view).__module__ == "torch" and hasattr(view, "is_shared"):
            return bool(view.is_shared())
        # The base of a view from `as_strided` is not an array, but has the array as its own base.
        view = view.obj if type(view) is memoryview else getattr(view, "base", None)
    return False


def _is_mapped_shared(address: int) -> bool:
    """An object of `ctypes` may have been made from a bare address."""
    with open("/proc/self/maps", "rb") as maps:
        spans = [line.split()[0].split(b"-") for line in maps if line.split()[1] == b"rw-s"]
    return any(int(start, 16) <= address < int(end, 16) for start, end in spans)


def _columns_of(frame: Any, block: Any) -> Any:
    return block.mgr_locs if frame.ndim == 2 else [0]


def _read_only_array(array: Any, kind: type | None = None) -> Any:
    array = array if kind is None else array.view(kind)
    array.flags.writeable = False
    return array


def _read_only_frame(frame: Any, columns: list[int]) -> Any:
    views = set(columns)
    if frame.ndim == 2:
        # Copying joins the columns of one type in a block. Those that are not views of a file must stay writable.
        joined = [block.mgr_locs for block in frame._mgr.blocks if not views.isdisjoint(block.mgr_locs)]
        for position in sorted({each for positions in joined for each in positions} - views):
            frame.isetitem(position, frame.iloc[:, position].to_numpy(copy=True))
    for block in frame._mgr.blocks:
        if not views.isdisjoint(_columns_of(frame, block)):
            block.values.flags.writeable = False
    return frame
