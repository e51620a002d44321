"""Cuts a partition into the pieces of a shuffle, and concatenates the pieces that belong to one new partition.

A shuffle may have millions of pieces of a few rows, and slicing or concatenating costs pandas many times what it costs
Arrow. So a partition becomes an Arrow table if every column will come back from Arrow exactly. `treadle.tables` then
cuts and merges it, with no Python object for a piece. Otherwise a piece is a slice of the frame, or `None` if it has no
rows. Rows keep their order, so a task that runs again gives the same result.

The first partition never gives `None`. A new partition with no rows is made from its piece, because the frame that Dask
expects is only a guess, which may have made-up rows and categories.

Categories that Dask does not know may differ between partitions, and a new partition needs all of them, used or not. A
partition then gives one more piece, which has its categorical dtypes and which every new partition reads.
"""

from __future__ import annotations

import datetime
import decimal
import functools
import hashlib
import itertools
import pickle
from collections.abc import Callable, Iterable, Mapping, Sequence
from types import NoneType
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
from dask.dataframe.core import _concat
from dask.dataframe.utils import UNKNOWN_CATEGORIES

from treadle import tables
from treadle._serialization import imports, pickling

# A field's name says how its column is restored. Every piece repeats the names.
_NUMPY, _OBJECTS, _AS_META, _OWN_DTYPE, _SHARED_DTYPE = "n", "o", "m", "d", "s"
_ARROW_TYPES = {str: pa.large_string(), bytes: pa.large_binary(), datetime.date: pa.date32()}
_ARROW_BYTES = (pa.string(), pa.large_string(), pa.binary(), pa.large_binary())
_DECIMAL_DIGITS = 38
_BACKED_BY_ARROW = (pd.arrays.ArrowExtensionArray, pd.arrays.ArrowStringArray)
_MASKED = (pd.arrays.IntegerArray, pd.arrays.FloatingArray, pd.arrays.BooleanArray)

_LoadDtype = Callable[[bytes], Any]
"""Returns the shared dtype that has a digest."""


class Layout:
    """What all the tasks of one shuffle have in common. It is pickled once, and unpickled once in each worker."""

    def __init__(self, meta: Any, column: str, ignore_index: bool) -> None:
        self.meta = meta  # A frame with the labels and dtypes that Dask expects. A partition may have others.
        self.column = column  # The column that holds the number of each row's new partition.
        self.ignore_index = ignore_index
        self.dtypes = [column.dtype for column in _columns_of(meta, ignore_index)]
        self.shares_categories = any(map(_has_unknown_categories, self.dtypes))
        self._pickled: bytes | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        self._pickled = self._pickled or pickling.dumps((self.meta, self.column, self.ignore_index))
        return _restore_layout, (self._pickled,)


def _has_unknown_categories(dtype: Any) -> bool:
    return isinstance(dtype, pd.CategoricalDtype) and UNKNOWN_CATEGORIES in dtype.categories


@functools.lru_cache(maxsize=16)
def _restore_layout(pickled: bytes) -> Layout:
    return Layout(*pickle.loads(pickled))


class _InexactError(Exception):
    """The frame might not come back from Arrow as it is."""


def split(count: int, frame: Any, wanted: Sequence[int], layout: Layout, is_first: bool) -> Iterable[Any]:
    """Returns one piece for each of the wanted partitions, with the rows of the frame that belong to it."""
    shared: dict[bytes, bytes] = {}  # The pickled dtypes, by their digests.
    targets = frame[layout.column].to_numpy() if len(frame) else np.empty(0, int)
    partitions = max(int(targets.max(initial=0)), *wanted) + 1
    pieces: Any
    try:
        pieces = tables.by_row(_to_table(frame, targets, layout, shared), targets, partitions)
    except (_InexactError, pa.ArrowException, ValueError):
        pieces = _slices(frame, targets, partitions, layout, is_first)
    if count == len(wanted) and list(wanted) == list(range(partitions)):
        return pieces  # type: ignore[no-any-return]
    return [*map(list(pieces).__getitem__, wanted), shared][:count]


def _slices(frame: Any, targets: Any, partitions: int, layout: Layout, is_first: bool) -> list[Any]:
    empty = frame.take([]) if is_first else None
    frame = frame.take(_order_of(targets))
    rows = (frame.reset_index(drop=True) if layout.ignore_index else frame).iloc
    bounds = [0, *np.bincount(targets, minlength=partitions).cumsum().tolist()]
    return [rows[start:end] if start < end else empty for start, end in itertools.pairwise(bounds)]


def _order_of(targets: Any) -> Any:
    # A stable sort of integers of 16 bits or fewer is a radix sort.
    return np.argsort(targets.astype(np.min_scalar_type(targets.max(initial=0))), kind="stable")


def gather(exchange: Mapping[int, Sequence[Any]], index: int, layout: Layout, shared_index: int | None = None) -> Any:
    """Concatenates the pieces at `index` of the exchange, some of which may have been merged, into one partition."""
    pieces = [piece for piece in exchange[index] if piece is not None and len(piece)] or [exchange[index][0]]
    shared = {} if shared_index is None else {k: v for dtypes in exchange[shared_index] for k, v in dtypes.items()}
    load = functools.cache(lambda digest: imports.loads(shared[digest]))
    frames: list[Any] = []
    for kind, alike in itertools.groupby(pieces, type):
        run = list(alike)
        frames += _to_frames(run, layout, load) if kind is pa.Table else run
    frame = _concat(frames) if frames[1:] else frames[0] if len(frames[0]) else frames[0].copy()
    return frame.reset_index(drop=True) if layout.ignore_index else frame


def labelled(frame: Any, label: Any) -> Any:
    """Gives every row the same label, which is a NumPy integer, in place of an index that is ignored."""
    frame = frame.copy(deep=False)
    frame.index = pd.Index(np.full(len(frame), label), copy=False)
    return frame


def gather_numbered(*arguments: Any) -> Any:
    """Gathers the pieces of labelled frames, and numbers each run of rows with one label from 0."""
    frame = gather(*arguments).copy(deep=False)
    labels = frame.index.to_numpy()
    starts = np.r_[0, np.flatnonzero(labels[1:] != labels[:-1]) + 1]
    numbers = np.arange(len(labels)) - starts.repeat(np.diff(starts, append=len(labels)))
    frame.index = pd.Index(numbers, copy=False) if len(starts) > 1 else pd.RangeIndex(len(labels))
    return frame


def _columns_of(frame: Any, ignore_index: bool) -> list[Any]:
    """Returns a series for each column, followed by an index for each level of the index that is kept."""
    levels = range(0 if ignore_index else frame.index.nlevels)
    index = frame.index.set_names([None] * frame.index.nlevels)  # pandas would take a level's number for its name.
    return [column for _, column in frame.items()] + [index.get_level_values(level) for level in levels]


def _to_table(frame: Any, targets: Any, layout: Layout, shared: dict[bytes, bytes]) -> Any:
    meta = layout.meta
    has_same_index = layout.ignore_index or (frame.index.names == meta.index.names and _is_plain(frame.index, targets))
    if (
        type(frame) is not pd.DataFrame
        or frame.attrs
        or not frame.flags.allows_duplicate_labels
        or not frame.columns.identical(meta.columns)
        or not has_same_index
    ):
        raise _InexactError
    convert = functools.partial(_to_arrow, shared)
    fields, arrays = zip(*map(convert, _columns_of(frame, layout.ignore_index), layout.dtypes), strict=True)
    return pa.Table.from_arrays(arrays, schema=pa.schema(fields))


def _is_plain(index: Any, targets: Any) -> bool:
    """Whether the index can be rebuilt from the values of its levels.

    A `MultiIndex` with only one level cannot. Nor can one that lacks a value in a level of integers, as pandas gives
    the others as floats. Nor can an index of times that keeps its frequency in the new order.
    """
    if not isinstance(index, pd.MultiIndex):
        return getattr(index, "freq", None) is None or index.take(_order_of(targets)).freq is None
    if any(level.hasnans for level in index.levels):  # Such a NaN would come back as a missing code.
        return False
    levels = zip(index.levels, index.codes, strict=True)
    return index.nlevels > 1 and not any(level.dtype.kind in "iu" and -1 in codes for level, codes in levels)


def _to_arrow(shared: dict[bytes, bytes], column: Any, expected_dtype: Any) -> tuple[Any, Any]:
    """Returns the field and the array from which `_from_arrow` restores the column."""
    dtype, metadata = column.dtype, None
    if isinstance(dtype, np.dtype):
        values = column.to_numpy()
        name, array = (_OBJECTS, _objects_to_arrow(values)) if dtype.kind == "O" else (_NUMPY, _numpy_to_arrow(values))
    elif isinstance(dtype, pd.CategoricalDtype):
        name, array = _AS_META, pa.array(column.array.codes)
        if column.array.codes.dtype != pd.Categorical.from_codes([], dtype=dtype).codes.dtype:
            raise _InexactError
        # Objects of other kinds might hold refs, or be equal only to themselves.
        if _has_unknown_categories(expected_dtype) and (
            dtype.categories.dtype != object or dtype.categories.inferred_type == "string"
        ):
            pickled = pickling.dumps(dtype)
            shared[digest := hashlib.sha256(pickled).digest()] = pickled
            name, metadata = _SHARED_DTYPE, {_SHARED_DTYPE: digest}
        # Equal dtypes may list their categories in different orders.
        elif dtype != expected_dtype or not dtype.categories.identical(expected_dtype.categories):
            raise _InexactError
    elif _survives_arrow(column.array):
        name, array = _AS_META, _extension_to_arrow(column.array)
        if type(dtype) is not type(expected_dtype) or dtype != expected_dtype:
            name, metadata = _OWN_DTYPE, {_OWN_DTYPE: pickle.dumps(dtype)}
    else:
        raise _InexactError
    return pa.field(name, array.type, metadata=metadata), array


def _survives_arrow(values: Any) -> bool:
    if type(values) in _BACKED_BY_ARROW:
        return _is_proved(values._pa_array.type)
    return type(values) in _MASKED or isinstance(values.dtype, pd.DatetimeTZDtype)


def _is_proved(kind: Any) -> bool:
    """Whether arrays of the type can be cut and joined unchanged. Joining dictionaries renumbers them, or fails."""
    types = pa.types
    if types.is_list(kind) or types.is_large_list(kind) or types.is_struct(kind):
        return all(_is_proved(kind.field(index).type) for index in range(kind.num_fields))
    return kind in _ARROW_BYTES or types.is_primitive(kind) or types.is_decimal(kind)


def _extension_to_arrow(values: Any) -> Any:
    if type(values) not in _MASKED:
        return pa.array(values)
    # Arrow's nulls would lose the values under the mask, on which some of pandas' results depend.
    return pa.StructArray.from_arrays([pa.array(values._data), pa.array(values._mask)], ["data", "mask"])


def _numpy_to_arrow(values: Any) -> Any:
    if values.dtype.kind not in "biufmM" or not values.dtype.isnative:
        raise _InexactError
    return pa.array(values)


def _objects_to_arrow(values: Any) -> Any:
    """Converts the kinds of object that `read_parquet` makes, which would cost far more to pickle."""
    kind, *others = set(map(type, values)) - {NoneType} or {str}
    if not others and kind in _ARROW_TYPES:
        return pa.array(values, _ARROW_TYPES[kind], from_pandas=False)
    if not others and kind is decimal.Decimal:
        numbers = [number for number in values if number is not None]
        # Arrow's decimals are integers with one scale, and so have no negative zero.
        has_negative_zero = any(map(decimal.Decimal.is_signed, filter(decimal.Decimal.is_zero, numbers)))
        if numbers[0].is_finite() and all(map(numbers[0].same_quantum, numbers)) and not has_negative_zero:
            scale = -numbers[0].as_tuple().exponent
            if abs(scale) <= _DECIMAL_DIGITS:
                return pa.array(values, pa.decimal128(_DECIMAL_DIGITS, scale), from_pandas=False)
    raise _InexactError


def _to_frames(tables: list[Any], layout: Layout, load: _LoadDtype) -> list[Any]:
    """Returns one frame for each run of tables that have the same dtypes. There is nearly always only one run."""
    frames, start, schema = [], 0, tables[0].schema
    for end, table in enumerate([*tables[1:], None], 1):
        following = None if table is None else table.schema
        if following is None or not schema.equals(following, check_metadata=True):
            run = tables[start:end]
            frames.append(_to_frame(pa.concat_tables(run).combine_chunks() if run[1:] else run[0], layout, load))
            start, schema = end, following
    return frames


def _to_frame(table: Any, layout: Layout, load: _LoadDtype) -> Any:
    meta = layout.meta
    arrays = list(map(functools.partial(_from_arrow, load), table.schema, table.columns, layout.dtypes))
    # The dtype is given explicitly, because pandas would infer a different one for an array of objects.
    levels = [pd.Index(array, dtype=array.dtype, copy=False) for array in arrays[len(meta.columns) :]]
    columns = [pd.Series(array, dtype=array.dtype, copy=False) for array in arrays[: len(meta.columns)]]
    frame = pd.DataFrame(dict(enumerate(columns)), copy=False)
    frame.columns = meta.columns.view()
    if levels:
        frame.index = (pd.MultiIndex.from_arrays(levels) if levels[1:] else levels[0]).set_names(meta.index.names)
    return frame


def _from_arrow(load: _LoadDtype, field: Any, column: Any, expected_dtype: Any) -> Any:
    if field.name in (_NUMPY, _OBJECTS):
        # Arrow's memory is read-only, so it is copied: a function that is given the partition may write to it.
        chunks = column.chunks or [column.combine_chunks()]
        values = np.concatenate([chunk.to_numpy(zero_copy_only=False) for chunk in chunks])
        return values.astype(object, copy=False) if field.name == _OBJECTS else values
    dtype = expected_dtype
    if field.name != _AS_META:
        dtype = (load if field.name == _SHARED_DTYPE else pickle.loads)(field.metadata[field.name.encode()])
    if isinstance(dtype, pd.CategoricalDtype):
        return pd.Categorical.from_codes(column.to_numpy().copy(), dtype=dtype, validate=False)
    if (kind := dtype.construct_array_type()) in _MASKED:
        parts = column.combine_chunks().flatten()
        return kind(*(part.to_numpy(zero_copy_only=False, writable=True) for part in parts))
    return dtype.__from_arrow__(column).copy()
