"""Keeps a NumPy view in a snapshot a view, so that it and its base see each other's writes."""

from __future__ import annotations

import sys
from collections.abc import Callable
from typing import Any

from treadle._serialization import file_views

# A smaller view is not worth sending a base of this size for.
_LARGE_BYTES = 1 << 20


class Views:
    """Is shown every object of one pickle."""

    def __init__(self) -> None:
        # pandas shares memory between frames that must not see each other's writes.
        self._of_pandas: dict[int, object] = {}

    def reduce(self, view: Any, is_sent: Callable[[object], bool]) -> Any:
        """Returns None unless the object is to be made from its base. `is_sent` asks about a base."""
        if (plain := getattr(sys.modules.get("numpy"), "ndarray", None)) is not type(view):
            self._of_pandas.update((id(it), it) for it in _arrays_of_pandas(view, plain))
            return None
        base = view.base
        if type(base) is not plain or id(base) in self._of_pandas or file_views.shared_memory_of(view):
            return None
        # A pickle keeps the layout and the bytes only of such a base.
        is_exact = base.flags.forc and base.dtype.isnative and base.dtype.byteorder in "=|" and not base.dtype.hasobject
        if not (is_exact and base.flags.writeable and view.size):
            return None
        if view.nbytes < _LARGE_BYTES <= base.nbytes and not is_sent(base):
            return None
        offset = view.ctypes.data - base.ctypes.data
        return _view_of, (base, view.shape, view.dtype, offset, view.strides, view.flags.writeable)


def is_large_array(value: Any) -> bool:
    return getattr(sys.modules.get("numpy"), "ndarray", None) is type(value) and value.nbytes >= _LARGE_BYTES


def _arrays_of_pandas(value: Any, plain: Any) -> list[Any]:
    """Returns the bases of the arrays in a frame or a series."""
    pandas = sys.modules.get("pandas")
    if not issubclass(type(value), (getattr(pandas, "DataFrame", ()), getattr(pandas, "Series", ()))):
        return []
    columns = [block.values for block in value._mgr.blocks] + [vars(axis).get("_data") for axis in value.axes]
    arrays = (getattr(it, name, it) for it in columns for name in ("_ndarray", "_data", "_mask"))
    return [it.base for it in arrays if type(it) is plain]


def _view_of(base: Any, shape: Any, dtype: Any, offset: int, strides: Any, is_writable: bool) -> Any:
    view = type(base)(shape, dtype, base.ravel("K").view("u1"), offset, strides)
    view.flags.writeable &= is_writable
    return view
