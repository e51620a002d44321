"""Pickles NumPy's values with zeros in the bytes that mean nothing, which hold whatever the memory held before.

Those are the gaps between the fields of a record, and the end of a `longdouble` on x86. This module is imported only
once a value of NumPy has been met.
"""

from __future__ import annotations

import pickle
from typing import Any

import numpy as np

_X87_MANTISSA_BITS, _X87_BYTES = 63, 10


def reduce(value: Any) -> Any:
    """Returns what `Pickler.reducer_override` should return for any object of NumPy."""
    is_scalar = isinstance(value, np.generic)
    if not (is_scalar or type(value) in (np.ndarray, np.recarray)):
        return NotImplemented
    dtype = value.dtype
    if (dtype.names is None and dtype.char not in "gG") or dtype.hasobject or (used := _used_bytes(dtype)).all():
        return NotImplemented
    if is_scalar:
        maker, (_, data) = value.__reduce__()
        return maker, (dtype, (np.frombuffer(data, np.uint8) * used).tobytes())
    clean = value.copy("A")
    np.asarray(clean).reshape(-1, order="A").view(np.uint8).reshape(-1, dtype.itemsize)[:, ~used] = 0
    # NumPy sends only a contiguous array out of band. Any other comes back as a writable copy.
    return clean.__reduce_ex__(pickle.HIGHEST_PROTOCOL) if value.flags.forc else clean.__reduce__()


def _used_bytes(dtype: Any) -> Any:
    if dtype.subdtype is not None:
        return np.resize(_used_bytes(dtype.base), dtype.itemsize)
    if dtype.names is not None and dtype.type in (np.void, np.record):
        used = np.zeros(dtype.itemsize, bool)
        for field, offset, *_ in dtype.fields.values():
            used[offset : offset + field.itemsize] |= _used_bytes(field)
        return used
    if dtype.char in "gG" and dtype.isnative and np.finfo(dtype).nmant == _X87_MANTISSA_BITS:
        return np.arange(dtype.itemsize) % np.dtype("g").itemsize < _X87_BYTES
    return np.ones(dtype.itemsize, bool)
