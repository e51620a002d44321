"""Gives each value of a sort key a *rank*: a 64-bit number that never falls as the value goes later.

NumPy sorts and searches such numbers several times as fast as pyarrow compares strings. Equal ranks say nothing, so
pyarrow still decides between their rows.
"""

from __future__ import annotations

from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

Ranks = NDArray[np.uint64]
OFFSET_BYTES = {"string": 4, "binary": 4, "large_string": 8, "large_binary": 8}
_SIGN, _LAST = np.uint64(1 << 63), np.uint64(2**64 - 1)
# The mask for each number of leading bytes.
_LEADING = np.array([2**64 - (1 << (64 - 8 * count)) for count in range(9)], np.uint64)


def tells_all(column: Any) -> bool:
    """Whether equal ranks of this column are those of equal values."""
    return _is_whole(column.type) and not column.null_count


def ranks_of(column: Any, *, is_descending: bool, has_nulls_first: bool) -> Ranks:
    array, kind = column.combine_chunks(), column.type
    is_missing = array.is_null(nan_is_null=True) if array.null_count or pa.types.is_floating(kind) else None
    ranks: Ranks = np.zeros(len(array), np.uint64)
    if not len(array):
        return ranks

    if pa.types.is_unsigned_integer(kind):
        ranks = _values(array, "u").astype(np.uint64)
    elif _is_whole(kind):
        ranks = _values(array, "i").astype(np.int64, copy=False).view(np.uint64) ^ _SIGN
    elif pa.types.is_floating(kind):
        with np.errstate(invalid="ignore"):
            bits = (_values(array, "f").astype(np.float64, copy=False) + 0.0).view(
                np.uint64
            )  # This drops a -0.0's sign.
        ranks = np.where(bits < _SIGN, bits | _SIGN, ~bits).view(np.uint64)
    elif str(kind) in OFFSET_BYTES:
        offsets = offsets_of(array)
        ranks = _leading_bytes(array.buffers()[2], offsets[:-1], np.diff(offsets))
    elif pa.types.is_fixed_size_binary(kind):
        starts = np.arange(array.offset, array.offset + len(array)) * kind.byte_width
        ranks = _leading_bytes(array.buffers()[1], starts, kind.byte_width)
    else:
        return ranks
    if is_descending:
        np.invert(ranks, out=ranks)
    if is_missing is not None:
        ranks[is_missing.to_numpy(zero_copy_only=False)] = 0 if has_nulls_first else _LAST
    return ranks


def offsets_of(strings: Any) -> NDArray[np.integer[Any]]:
    width = OFFSET_BYTES[str(strings.type)]
    return np.frombuffer(strings.buffers()[1], f"i{width}", len(strings) + 1, strings.offset * width)


def _is_whole(kind: Any) -> bool:
    return bool(pa.types.is_integer(kind) or (pa.types.is_temporal(kind) and not pa.types.is_interval(kind)))


def _values(array: Any, letter: str) -> NDArray[Any]:
    width = array.type.byte_width
    return np.frombuffer(array.buffers()[1], f"{letter}{width}", len(array), array.offset * width)


def _leading_bytes(buffer: Any, starts: Any, lengths: Any) -> Ranks:
    first, last = int(starts[0]), int(starts[-1])
    text = np.zeros(last - first + 8, np.uint8)
    own = np.frombuffer(buffer or b"", np.uint8)[first : last + 8]
    text[: len(own)] = own
    words = np.ndarray(last - first + 1, "<u8", text, strides=(1,))
    leading: Ranks = words[starts - first].byteswap() & _LEADING[np.minimum(lengths, 8)]
    return leading


def rough_order(ranks: Ranks, *, are_exact: bool) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Returns the rows in a stable order of their ranks' leading bits, and the places whose rows are still tied."""
    spare = max(len(ranks) - 1, 0).bit_length()
    packed = ranks - ranks.min(initial=_LAST)
    dropped = max(int(packed.max(initial=0)).bit_length() + spare - 64, 0)
    packed >>= np.uint64(dropped)
    packed <<= np.uint64(spare)
    packed |= np.arange(len(ranks), dtype=np.uint64)
    packed.sort()
    rows, is_tied = (packed & np.uint64((1 << spare) - 1)).view(np.intp), np.zeros(len(ranks), bool)
    if dropped or not are_exact:
        packed >>= np.uint64(spare)
        is_tied[1:] = is_same = packed[1:] == packed[:-1]
        is_tied[:-1] |= is_same
    return rows, np.flatnonzero(is_tied)
