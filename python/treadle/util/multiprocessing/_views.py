"""Keeps a NumPy view in a snapshot a view, so that it sees an initializer fill its base."""

from __future__ import annotations

import sys
from typing import Any

# An array of this size is shared by a node's processes. It is read-only there, so a view of it may as well be a copy.
SHARED_FROM_BYTES = 1 << 20


def reduce_view(view: Any) -> Any:
    """Takes any object. Returns None unless it is to be made anew from its base."""
    if type(view) is not getattr(sys.modules.get("numpy"), "ndarray", None) or type(base := view.base) is not type(
        view
    ):
        return None
    if not (base.flags.owndata and base.flags.forc and view.size) or base.dtype.hasobject:
        return None
    # A pickle may swap the bytes of an array that is in the other order.
    if base.nbytes >= SHARED_FROM_BYTES or not base.dtype.isnative:
        return None
    offset = view.ctypes.data - base.ctypes.data
    return _view_of, (base, view.shape, view.dtype, offset, view.strides, view.flags.writeable)


def _view_of(base: Any, shape: Any, dtype: Any, offset: int, strides: Any, is_writable: bool) -> Any:
    view = type(base)(shape, dtype, base, offset, strides)
    if is_writable and not view.flags.writeable:
        return view.copy()
    view.flags.writeable = is_writable
    return view
