"""Takes pandas frames and series apart into NumPy arrays and Arrow columns, and assembles them again.

A frame becomes a list of items. The first is its schema: the labels, the dtypes, and which columns each block holds.
That is serialised once for consecutive frames that share it, and parsed once in each process. The other items are the
rows of the index and of each block. An assembled frame reads them in place, and pandas copies a block before it first
writes to it, so the frame can be changed like any other.

Whatever is not known to come back equal is declined, and the caller pickles it: columns of arbitrary objects, a
`MultiIndex`, `attrs`, subclasses, other libraries' arrays. This module uses the internals of pandas, so it declines
every frame of a release that it was not tested with. It is imported only once an object of pandas has been met.
"""

from __future__ import annotations

import functools
import pickle
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pandas as pd

from treadle._serialization import pickling

_IS_SUPPORTED = pd.__version__.startswith(("3.0.", "3.1."))
# A schema larger than this is parsed each time instead of being cached. Only many categories make one so large.
_LARGEST_CACHED_SCHEMA = 1 << 20
# Columns of these kinds of object are pickled block by block. Other objects might refer to each other, or to the frame
# that holds them, so their frame is pickled whole.
_SCALAR_OBJECTS = ("string", "bytes", "boolean", "decimal", "date", "time", "empty")

if _IS_SUPPORTED:
    from pandas._libs.internals import BlockPlacement
    from pandas.core.internals.blocks import get_block_type, new_block
    from pandas.core.internals.managers import BlockManager, SingleBlockManager

    _BACKED_BY_NUMPY = (pd.arrays.DatetimeArray, pd.arrays.TimedeltaArray, pd.arrays.PeriodArray, pd.Categorical)
    _MASKED = (pd.arrays.IntegerArray, pd.arrays.FloatingArray, pd.arrays.BooleanArray)
    _BACKED_BY_ARROW = (pd.arrays.ArrowStringArray, pd.arrays.ArrowExtensionArray)
    _INDEXES = (pd.Index, pd.DatetimeIndex, pd.TimedeltaIndex, pd.CategoricalIndex)
    # pandas copies a block before writing to it if another live block shares its memory. Stored bytes are read-only, so
    # every assembled block is told that this block shares its memory.
    _SHARING_BLOCK = new_block(np.empty(0), BlockPlacement(slice(0, 0)), ndim=1)

_Reader = Callable[[Iterator[Any]], Any]
"""A function that makes one array or index out of the next items."""


class _DeclinedError(Exception):
    """The value must be pickled."""


class Splitter:
    """Takes apart the frames that one task returns. It remembers the last schema, so that each is serialised once."""

    def __init__(self) -> None:
        self._key: list[object] = []
        self._schema = b""
        self._kept: list[object] = []

    def split(self, frame: Any) -> list[Any] | None:
        """Returns the arguments from which `assemble` rebuilds the value, or `None` if it must be pickled."""
        if not _IS_SUPPORTED or frame._attrs or not frame._flags.allows_duplicate_labels:
            return None
        try:
            return self._split(frame)
        except _DeclinedError:
            return None

    def _split(self, frame: Any) -> list[Any]:
        items: list[Any] = [b""]
        manager = frame._mgr
        index = manager.axes[-1]
        index_dtype = _add_index(index, items)
        dtypes = [_add_values(block.values, items) for block in manager.blocks]
        places = [block.mgr_locs.as_array.tobytes() for block in manager.blocks]
        if frame.ndim == 1:
            columns, labels, name = None, None, frame._name
        else:
            columns = manager.axes[0]
            if type(columns) not in (pd.Index, pd.RangeIndex):
                raise _DeclinedError
            labels, name = columns._values, columns._name
        names = _plain_name(name), _plain_name(index._name)

        # Labels and categories are compared by identity, because values that compare equal may differ in type or in
        # order. The slices of one frame share them. `_kept` holds them, so that no other object can take their ids.
        key = [type(columns), id(labels), names, type(index), places, *map(_dtype_key, (index_dtype, *dtypes))]
        if key != self._key:
            blocks = [
                (np.frombuffer(place, np.intp).tolist(), dtype) for place, dtype in zip(places, dtypes, strict=True)
            ]
            described = None if columns is None else _describe_labels(columns)
            for dtype in (index_dtype, *dtypes):
                if isinstance(dtype, pd.CategoricalDtype):
                    _check_labels(dtype.categories)
            self._schema = pickling.dumps((described, names, type(index).__name__, index_dtype, blocks))
            self._key, self._kept = key, [labels, index_dtype, dtypes]
        items[0] = self._schema
        return items


def reduce(value: Any, splitter: Splitter) -> Any:
    """Returns what `Pickler.reducer_override` should return for any object of pandas."""
    if type(value) in (pd.DataFrame, pd.Series) and (items := splitter.split(value)) is not None:
        return assemble, tuple(items)
    if isinstance(value, pd.api.extensions.ExtensionDtype | pd.api.extensions.ExtensionArray):
        # pandas would pickle the properties that it has cached, which depend on what this process has done before.
        getattr(value, "__dict__", {}).pop("_cache", None)
    return NotImplemented


def _dtype_key(dtype: Any) -> object:
    if dtype is None or type(dtype) is str:
        return dtype
    if type(dtype) is pd.StringDtype:
        return dtype.storage, dtype.na_value is pd.NA
    return id(dtype)


def _plain_name(name: object) -> object:
    if name is None or type(name) in (str, int):
        return name
    raise _DeclinedError


def _check_labels(labels: Any) -> None:
    """Declines labels that could hold refs, or objects that must not be shared among the frames of one process."""
    _plain_name(labels.name)
    if labels.dtype == object and not all(type(label) in (str, int) for label in labels):
        raise _DeclinedError


def _describe_labels(columns: Any) -> Any:
    _check_labels(columns)
    # A list of strings takes a fraction of the bytes of a pickled index.
    return (columns.tolist(), columns.dtype) if type(columns.dtype) is pd.StringDtype else columns


def _add_index(index: Any, items: list[Any]) -> Any:
    if type(index) is pd.RangeIndex:
        rows = index._range
        items += rows.start, rows.stop, rows.step
        return None
    if type(index) not in _INDEXES or getattr(index, "freq", None) is not None:
        raise _DeclinedError
    return _add_values(index._data, items)


def _add_values(values: Any, items: list[Any]) -> Any:
    """Appends the arrays that hold these values, and returns the dtype that `_values_reader` needs for them."""
    kind, dtype = type(values), values.dtype
    if kind is np.ndarray:
        if dtype.kind not in "biufc" and pd.api.types.infer_dtype(values.ravel()) not in _SCALAR_OBJECTS:
            raise _DeclinedError
        items.append(np.ascontiguousarray(values))
        return None
    if kind in _BACKED_BY_ARROW:
        items.append(values._pa_array)
    elif kind in _BACKED_BY_NUMPY and getattr(values, "_freq", None) is None:
        numbers = np.ascontiguousarray(values._ndarray)
        items.append(numbers if numbers.dtype.kind == "i" else numbers.view(np.int64))
    elif kind in _MASKED:
        data, mask = values._data, values._mask
        # What lies under the mask may be uninitialised, and would make the bytes differ from run to run.
        data = np.where(mask, data.dtype.type(0), data) if mask.any() else np.ascontiguousarray(data)
        items += data, np.ascontiguousarray(mask)
    else:
        raise _DeclinedError
    return dtype.str if isinstance(dtype, np.dtype) else dtype


def _values_reader(dtype: Any) -> _Reader:
    if dtype is None:
        return next
    empty = pd.array([], dtype=dtype)
    if type(empty) in _BACKED_BY_ARROW:
        return lambda items: empty._from_pyarrow_array(next(items))
    if type(empty) in _MASKED:
        return lambda items: type(empty)(next(items), next(items))
    backing = empty._ndarray.dtype
    return lambda items: empty._from_backing_data(next(items).view(backing))


def _index_reader(class_name: str, dtype: Any, name: object) -> _Reader:
    new, read_values = getattr(pd, class_name)._simple_new, _values_reader(dtype)
    if class_name == "RangeIndex":
        return lambda items: new(range(next(items), next(items), next(items)), name=name)
    return lambda items: new(read_values(items), name=name)


class _Assembler:
    """A parsed schema, which assembles the frames or series that have that schema."""

    def __init__(self, schema: bytes) -> None:
        labels, (self._name, index_name), index_class, index_dtype, blocks = pickle.loads(schema)
        self._columns = pd.Index(labels[0], dtype=labels[1], name=self._name) if type(labels) is tuple else labels
        self._read_index = _index_reader(index_class, index_dtype, index_name)
        self._blocks = [
            (
                _values_reader(dtype),
                get_block_type(pd.api.types.pandas_dtype(float if dtype is None else dtype)),
                BlockPlacement(np.array(places, np.intp)),
            )
            for places, dtype in blocks
        ]

    def assemble(self, items: Iterator[Any]) -> Any:
        index = self._read_index(items)
        if self._columns is None:
            ((read, block_class, _),) = self._blocks
            block = block_class(read(items), BlockPlacement(slice(0, len(index))), 1)
            block.refs.add_reference(_SHARING_BLOCK)
            series = pd.Series._from_mgr(SingleBlockManager(block, index), [index])
            series._name = self._name
            return series
        blocks = tuple([block_class(read(items), places, 2) for read, block_class, places in self._blocks])
        for block in blocks:
            block.refs.add_reference(_SHARING_BLOCK)
        # Each frame has its own view of the labels, because an index's name can be changed.
        axes = [self._columns.view(), index]
        return pd.DataFrame._from_mgr(BlockManager(blocks, axes, verify_integrity=False), axes)


_cached_assembler = functools.lru_cache(maxsize=32)(_Assembler)


def assemble(schema: bytes, *items: Any) -> Any:
    """Rebuilds the frame or series that `Splitter.split` took apart."""
    if not _IS_SUPPORTED:
        raise pickle.UnpicklingError(
            f"This frame was made with another release of pandas, and cannot be read with {pd.__version__}. "
            "Install the same pandas for the driver and on every node."
        )
    assembler = _cached_assembler(schema) if len(schema) <= _LARGEST_CACHED_SCHEMA else _Assembler(schema)
    return assembler.assemble(iter(items))
