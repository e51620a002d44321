"""Turns a pandas frame into an Arrow table of its raw arrays and back, so that the extension can cut and merge it.

This is not pyarrow's conversion, which would change types and take NaN for null. The table's metadata has the labels
and the dtypes, and nothing that depends on the rows. Whatever is not known to come back equal is declined.
"""

from __future__ import annotations

import importlib.util
from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd

from treadle._serialization import imports, pandas_frames, pickling

_LAYOUT = b"pandas"
_MASKED = (pd.arrays.IntegerArray, pd.arrays.FloatingArray, pd.arrays.BooleanArray)


class _DeclinedError(Exception):
    """pandas must slice the frame."""


def table_of(frame: Any) -> Any | None:
    if type(frame) is not pd.DataFrame or frame.attrs or not frame.flags.allows_duplicate_labels:
        return None
    if not pandas_frames._IS_SUPPORTED or not importlib.util.find_spec("pyarrow"):
        return None
    pa = imports.import_module("pyarrow")
    try:
        index, labels = _row_index(frame.index), _labels(frame.columns)
        columns = [index, *(column for _, column in frame.items())]
        arrays = [array for column in columns for array in _arrays(pa, column)]
    except _DeclinedError:
        return None
    dtypes = [column.dtype.str if isinstance(column.dtype, np.dtype) else column.dtype for column in columns]
    # Every piece repeats the layout, so each dtype is written once. Equal dtypes may differ in their categories' order.
    pickles = [dtype if isinstance(dtype, str) else pickling.dump_schema(dtype) for dtype in [labels.dtype, *dtypes]]
    numbers = {each: number for number, each in enumerate(dict.fromkeys(pickles))}
    items = range(labels.start, labels.stop, labels.step) if type(labels) is pd.RangeIndex else labels.tolist()
    layout = items, labels.name, index.name, list(numbers), [numbers[each] for each in pickles]
    return pa.table(arrays, [""] * len(arrays), metadata={_LAYOUT: pickling.dump_schema(layout)})


def _is_plain(index: Any) -> bool:
    return index.name is None or type(index.name) in (str, int)


def _row_index(index: Any) -> Any:
    kinds = pd.Index, pd.DatetimeIndex, pd.TimedeltaIndex, pd.CategoricalIndex
    if type(index) not in kinds or getattr(index, "freq", None) is not None or not _is_plain(index):
        raise _DeclinedError
    return index


def _labels(index: Any) -> Any:
    """Labels of any other class could hold refs, which would not be tracked inside the metadata."""
    if type(index) not in (pd.Index, pd.RangeIndex) or not _is_plain(index) or not {*map(type, index)} <= {str, int}:
        raise _DeclinedError
    return index


def _arrays(pa: Any, column: Any) -> list[Any]:
    """Returns the Arrow arrays that hold the values of a series or an index."""
    dtype, values = column.dtype, column.array

    def raw(numbers: Any) -> Any:
        return pa.array(numbers.view(f"i{numbers.itemsize}"))

    if isinstance(dtype, np.dtype):
        if dtype.kind in "biufmM" and dtype.itemsize <= 8 and dtype.isnative and dtype.metadata is None:
            return [raw(column.to_numpy())]
    elif type(values) in _MASKED:
        return [raw(values._data), raw(values._mask)]
    elif type(values) is pd.Categorical and _is_plain(dtype.categories):
        if dtype.categories.dtype == object:
            _labels(dtype.categories)
        # Some operations leave codes wider than a new categorical's would be.
        if values.codes.dtype == pd.Categorical.from_codes([], dtype=dtype).codes.dtype:
            return [raw(values.codes)]
    elif type(values) in (pd.arrays.DatetimeArray, pd.arrays.PeriodArray):
        return [raw(values.asi8)]
    elif type(values) in (pd.arrays.ArrowStringArray, pd.arrays.ArrowExtensionArray):
        chunks = values.__arrow_array__()
        if chunks.type.equals(getattr(dtype, "pyarrow_dtype", pa.large_string())):
            # Joining chunks of other types could unify their dictionaries, or overflow their offsets.
            return [chunks.combine_chunks() if chunks.num_chunks > 1 and chunks.type == pa.large_string() else chunks]
    raise _DeclinedError


def frame_of(table: Any) -> Any:
    """Rebuilds a frame from rows of the tables that `table_of` made. It shares no writable memory with them."""
    if not pandas_frames._IS_SUPPORTED:
        raise pandas_frames._other_pandas()
    labels, labels_name, index_name, pickles, numbers = imports.loads(table.schema.metadata[_LAYOUT])
    distinct = [np.dtype(each) if isinstance(each, str) else imports.loads(each) for each in pickles]
    (labels_dtype, *dtypes), arrays = [distinct[number] for number in numbers], iter(table.columns)
    index, *columns = [_values(dtype, arrays) for dtype in dtypes]
    frame = pd.DataFrame(dict(enumerate(columns)), index=pd.RangeIndex(len(table)), copy=True)
    frame.index = pd.Index(index, dtype=dtypes[0], name=index_name, copy=True)
    frame.columns = pd.Index(labels, dtype=labels_dtype, name=labels_name)
    return frame


def _values(dtype: Any, arrays: Iterator[Any]) -> Any:
    def raw(kind: Any) -> Any:
        return next(arrays).to_numpy().view(kind)

    if isinstance(dtype, np.dtype):
        return raw(dtype)
    if isinstance(dtype, pd.CategoricalDtype):
        return pd.Categorical.from_codes(next(arrays).to_numpy(), dtype=dtype, validate=False)
    if isinstance(dtype, pd.DatetimeTZDtype):
        return pd.arrays.DatetimeArray._simple_new(raw(dtype.base), dtype=dtype)
    if isinstance(dtype, pd.PeriodDtype):
        return pd.arrays.PeriodArray(raw(np.int64), dtype=dtype)
    if isinstance(dtype, pd.StringDtype):
        return pd.arrays.ArrowStringArray(next(arrays), dtype=dtype)
    if isinstance(dtype, pd.ArrowDtype):
        return pd.arrays.ArrowExtensionArray(next(arrays))
    return dtype.construct_array_type()(raw(dtype.numpy_dtype), raw(bool))
