"""Keeps a NumPy view in a snapshot a view, so that it and its base see each other's writes.

Where no pickle can, the arrays that shared memory arrive read-only, so that no write goes unseen.
"""

from __future__ import annotations

import sys
from collections.abc import Callable
from typing import Any

from treadle._serialization.values import file_views

# A smaller view is not worth sending a base of this size for.
_LARGE_BYTES = 1 << 20
# Arrays whose spans overlap may yet share no byte, as two columns do. Beyond this many, that is not looked into.
_MOST_COMPARED = 64


class Views:
    """Is shown every object of one pickle."""

    def __init__(self) -> None:
        # pandas shares memory between frames that must not see each other's writes.
        self._of_pandas: dict[int, object] = {}
        self.copied: list[Any] = []

    def reduce(self, view: Any, is_sent: Callable[[object], bool]) -> Any:
        """Returns None unless the object is to be made from its base. `is_sent` asks about a base."""
        plain = getattr(sys.modules.get("numpy"), "ndarray", ())
        if not issubclass(type(view), plain):
            self._of_pandas.update((id(it), it) for it in _arrays_of_pandas(view, plain))
            return None
        if view.base is None or id(view.base) in self._of_pandas or file_views.shared_memory_of(view):
            return None
        if (reduced := self._as_view(view, plain, is_sent)) is None:
            self.copied.append(view)
        return reduced

    def _as_view(self, view: Any, plain: Any, is_sent: Callable[[object], bool]) -> Any:
        if type(view) is not plain or type(base := view.base) is not plain:
            return None
        # A pickle keeps the layout and the bytes only of such a base.
        is_exact = base.flags.forc and base.dtype.isnative and base.dtype.byteorder in "=|" and not base.dtype.hasobject
        if not (is_exact and base.flags.writeable and view.size):
            return None
        if view.nbytes < _LARGE_BYTES <= base.nbytes and not is_sent(base):
            return None
        offset = view.ctypes.data - base.ctypes.data
        return _view_of, (base, view.shape, view.dtype, offset, view.strides, view.flags.writeable)


def parted(copied: list[Any], arrays: list[Any]) -> list[Any]:
    """Returns those of the arrays whose memory is also that of another, where one of the two has been copied."""
    numpy: Any = sys.modules["numpy"]
    ids, groups, end = set(map(id, copied)), list[list[Any]](), 0
    distinct = {id(it): it for it in arrays if it.size}.values()
    for (start, stop), array in sorted(((_span_of(it), it) for it in distinct), key=lambda it: it[0]):
        if start >= end:
            groups.append([])
        groups[-1].append(array)
        end = max(end, stop)

    def is_parted(group: list[Any]) -> bool:
        pairs = ((it, other) for it in group if id(it) in ids for other in group if other is not it)
        is_small = len(group) <= _MOST_COMPARED
        return any(not is_small or numpy.may_share_memory(*pair, max_work=1000) for pair in pairs)

    return [
        array for group in groups if is_parted(group) and any(it.flags.writeable for it in group) for array in group
    ]


def _span_of(array: Any) -> tuple[int, int]:
    start, reaches = array.ctypes.data, [(size - 1) * it for size, it in zip(array.shape, array.strides, strict=True)]
    return start + sum(min(it, 0) for it in reaches), start + sum(max(it, 0) for it in reaches) + array.itemsize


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
