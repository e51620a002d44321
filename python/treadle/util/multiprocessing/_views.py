"""Keeps a NumPy view in a snapshot a view, so that it and its base see each other's writes."""

from __future__ import annotations

import copyreg
import sys
from collections.abc import Callable
from typing import Any

from treadle._serialization import attributes, file_views

# A smaller view is not worth sending a base of this size for.
_LARGE_BYTES = 1 << 20


class Views:
    """Is shown every object of one pickle."""

    def __init__(self, may_send: Callable[[object], bool]) -> None:
        self._may_send = may_send
        # pandas shares memory between frames that must not see each other's writes.
        self._of_pandas: dict[int, object] = {}

    def reduce(self, view: Any, is_sent: Callable[[object], bool]) -> Any:
        """Returns None unless the object is to be made from its base. `is_sent` asks about a base."""
        plain: Any = getattr(sys.modules.get("numpy"), "ndarray", None)
        if not _is_pickled_by_numpy(view, plain):
            self._of_pandas.update((id(it), it) for it in _arrays_of_pandas(view, plain))
            return None
        base = view.base
        while _is_pickled_by_numpy(base, plain) and _is_pickled_by_numpy(base.base, plain):
            base = base.base  # NumPy shortens the chain only as far as the class stays the same.
        if not _is_pickled_by_numpy(base, plain) or id(base) in self._of_pandas or file_views.shared_memory_of(view):
            return None
        # A pickle keeps the layout and the bytes only of such a base.
        is_exact = base.flags.forc and base.dtype.isnative and base.dtype.byteorder in "=|"
        if base.dtype.hasobject and not base.dtype.kind == view.dtype.kind == "O":
            return None
        if not (is_exact and base.flags.writeable and view.size):
            return None
        if view.nbytes < _LARGE_BYTES <= base.nbytes and not is_sent(base):
            return None
        offset = view.ctypes.data - base.ctypes.data
        layout = view.shape, view.dtype, offset, view.strides, view.flags.writeable
        if not all(map(self._may_send, (state := attributes.of(view)).values())):
            return None
        return _view_of, (base, type(view), *layout), state or None, None, None, attributes.assign


def is_large_array(value: Any) -> bool:
    plain = getattr(sys.modules.get("numpy"), "ndarray", None)
    return _is_pickled_by_numpy(value, plain) and value.nbytes >= _LARGE_BYTES


def _is_pickled_by_numpy(value: object, plain: Any) -> bool:
    if (kind := type(value)) is plain or plain is None or not issubclass(kind, plain):
        return kind is plain
    if issubclass(kind, sys.modules["numpy"].memmap) or kind in copyreg.dispatch_table:
        return False
    return all(getattr(kind, it) is getattr(plain, it) for it in ("__reduce__", "__reduce_ex__", "__setstate__"))


def _arrays_of_pandas(value: Any, plain: Any) -> list[Any]:
    """Returns the bases of the arrays in a frame or a series."""
    pandas = sys.modules.get("pandas")
    if not issubclass(type(value), (getattr(pandas, "DataFrame", ()), getattr(pandas, "Series", ()))):
        return []
    columns = [block.values for block in value._mgr.blocks] + [vars(axis).get("_data") for axis in value.axes]
    arrays = (getattr(it, name, it) for it in columns for name in ("_ndarray", "_data", "_mask"))
    return [it.base for it in arrays if type(it) is plain]


def _view_of(base: Any, kind: type, shape: Any, dtype: Any, offset: int, strides: Any, is_writable: bool) -> Any:
    numpy = sys.modules["numpy"]
    flat = numpy.asarray(base).ravel("K")
    if dtype.hasobject:  # NumPy does not show references as bytes.
        view = numpy.lib.stride_tricks.as_strided(flat[offset // dtype.itemsize :], shape, strides)
    else:
        view = numpy.ndarray(shape, dtype, flat.view("u1"), offset, strides)
    view = view if kind is numpy.ndarray else view.view(type=kind)
    if not is_writable:
        view.flags.writeable = False
    return view
