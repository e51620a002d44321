"""Takes pandas frames and series apart into NumPy arrays and Arrow columns, and assembles them again.

A frame becomes a list of items. The first is its schema, which says how each axis and each block is made from the
items that follow. Those hold exactly what pandas holds, with the same widths and the same values under a mask, because
pandas' results depend on both. An assembled frame reads them in place. Its memory is private to it and writable, and it
shares nothing mutable with another frame, so it can be changed like any other.

A shuffle has thousands of frames with one schema. So each function here takes the same part of many frames, decides
what to do once, and does it in a comprehension.

Whatever is not known to come back equal is declined, and the caller pickles it: columns of arbitrary objects, a
`MultiIndex`, `attrs`, subclasses, other libraries' arrays. This module uses the internals of pandas, so it declines
every frame of a release that it was not tested with. It is imported only once an object of pandas has been met.
"""

from __future__ import annotations

import functools
import json
import pickle
from collections.abc import Iterator
from itertools import groupby, repeat
from typing import Any

import numpy as np
import pandas as pd

from treadle import _native
from treadle._serialization import imports, pickling
from treadle._serialization.values import file_views
from treadle.exceptions import SerializationError

_IS_SUPPORTED = pd.__version__.startswith(("3.0.", "3.1."))
# Columns of these kinds of object are pickled block by block. Other objects might refer to each other, or to the frame
# that holds them, so their frame is pickled whole.
_SCALAR_OBJECTS = ("string", "bytes", "boolean", "decimal", "date", "time", "empty")
# A longer schema has many categories, and is not worth keeping for the life of the process.
_CACHED_SCHEMA_BYTES = 16 << 10
_INTERNAL_MODULES = ("pandas.core.internals", "pandas._libs.internals", "pandas._libs.sparse")

if _IS_SUPPORTED:
    from pandas._libs.arrays import NDArrayBacked
    from pandas._libs.internals import BlockPlacement
    from pandas.core.internals.blocks import get_block_type
    from pandas.core.internals.managers import BlockManager, SingleBlockManager

    _BACKED_BY_NUMPY = (pd.arrays.DatetimeArray, pd.arrays.TimedeltaArray, pd.arrays.PeriodArray, pd.Categorical)
    _MASKED = (pd.arrays.IntegerArray, pd.arrays.FloatingArray, pd.arrays.BooleanArray)
    _INDEXES = (pd.Index, pd.DatetimeIndex, pd.TimedeltaIndex, pd.CategoricalIndex)

_INT64 = np.dtype(np.int64)

_Layout = tuple[Any, ...]
"""The name of an array's or an index's class, followed by whatever else is needed to make it from its items."""


class _DeclinedError(Exception):
    """The value must be pickled."""


def split_all(frames: list[Any]) -> list[tuple[Any, ...] | None]:
    """Returns the arguments from which `assemble` rebuilds each value, or `None` for one that must be pickled."""
    if not _IS_SUPPORTED:
        return [None] * len(frames)
    runs = [list(run) for _, run in groupby(frames, _signature)] if len(frames) > 1 else [frames]
    return [items for run in runs for items in _split_run(run)]


def _signature(frame: Any) -> list[object]:
    """Frames with equal signatures have one schema. This goes by identity, which the pieces of a frame keep."""
    manager = frame._mgr
    signature: list[object] = [id(frame._name) if len(manager.axes) == 1 else None]
    for axis in manager.axes:
        signature += type(axis), id(axis._name)
        if type(axis) in _INDEXES:
            signature += type(axis._data), id(axis._data.dtype)
    if len(manager.axes) == 2 and type(labels := manager.axes[0]) is pd.Index:
        signature.append(getattr(labels._data, "_pa_array", None))
    for block in manager.blocks:
        values = block.values
        signature += type(values), id(values.dtype), id(block._mgr_locs)
    return signature


def _split_run(frames: list[Any]) -> list[tuple[Any, ...] | None]:
    items: list[list[Any]] = []
    try:
        schema = pickling.dump_schema(_add_frames(frames, items))
    except _DeclinedError:
        return [None] if len(frames) == 1 else [_split_run([frame])[0] for frame in frames]
    return list(zip(repeat(schema), *items))


def _add_frames(frames: list[Any], items: list[list[Any]]) -> _Layout:
    managers = [frame._mgr for frame in frames if not frame._attrs and frame._flags._allows_duplicate_labels]
    if len(managers) < len(frames) or file_views.any_in(managers):
        raise _DeclinedError
    is_series = len(managers[0].axes) == 1
    axes = [] if is_series else [_add_labels([manager.axes[0] for manager in managers], items)]
    axes.append(_add_indexes([manager.axes[-1] for manager in managers], items))
    blocks = [
        (
            _add_values([block.values for block in alike], items),
            None if is_series else alike[0].mgr_locs.as_array.tolist(),
        )
        for alike in zip(*[manager.blocks for manager in managers], strict=True)
    ]
    return _plain_name(frames[0]._name) if is_series else None, axes, blocks


def _plain_name(name: object) -> object:
    if name is None or type(name) in (str, int):
        return name
    raise _DeclinedError


def _add_labels(indexes: list[Any], items: list[list[Any]]) -> _Layout:
    """Labels that are Arrow's strings are immutable, so they can be part of the schema, and be read once."""
    first = indexes[0]
    if type(first) is not pd.Index or type(first._data) is not pd.arrays.ArrowStringArray:
        return _add_indexes(indexes, items)
    text = json.dumps(first._data._pa_array.to_pylist())
    return "labels", _plain_name(first._name), (text, first._data.dtype.na_value is pd.NA)


def _add_indexes(indexes: list[Any], items: list[list[Any]]) -> _Layout:
    kind, name = type(indexes[0]), _plain_name(indexes[0]._name)
    if kind is pd.RangeIndex:
        items.append([((span := index._range).start, span.stop, span.step) for index in indexes])
        return kind.__name__, name, None
    if kind not in _INDEXES or (hasattr(kind, "freq") and any(index.freq is not None for index in indexes)):
        raise _DeclinedError
    return kind.__name__, name, _add_values([index._data for index in indexes], items)


def _add_values(arrays: list[Any], items: list[list[Any]]) -> _Layout:
    """Appends the arrays that hold these values, and returns what `_read_values` needs besides."""
    kind, dtype = type(arrays[0]), arrays[0].dtype
    if kind is np.ndarray and (dtype.kind in "biufc" or all(map(_holds_scalars, arrays))):
        items.append(_stored(arrays))
        return kind.__name__, dtype.hasobject  # This decides the class of the blocks.
    if kind is pd.arrays.ArrowStringArray:
        items.append([array._pa_array for array in arrays])
        return kind.__name__, dtype.na_value is pd.NA
    if kind is pd.arrays.ArrowExtensionArray:
        items.append([array._pa_array for array in arrays if array._pa_array.type.equals(dtype.pyarrow_dtype)])
        if len(items[-1]) == len(arrays):
            return (kind.__name__,)
    if kind in _MASKED:
        items += _stored([array._data for array in arrays]), _stored([array._mask for array in arrays])
        return (kind.__name__,)
    if kind in _BACKED_BY_NUMPY and not [array for array in arrays if getattr(array, "_freq", None) is not None]:
        if kind is pd.Categorical:
            _check_categories(dtype.categories)
            items.append(_stored([array._ndarray for array in arrays]))
            return kind.__name__, dtype, None
        items.append(_stored([array._ndarray.view(_INT64) for array in arrays]))
        return kind.__name__, dtype, arrays[0]._ndarray.dtype.str
    raise _DeclinedError


def _holds_scalars(values: Any) -> bool:
    return values.dtype == object and pd.api.types.infer_dtype(values.ravel()) in _SCALAR_OBJECTS


def _check_categories(categories: Any) -> None:
    """Declines categories that could hold refs, which would not be tracked inside the schema."""
    _plain_name(categories.name)
    if categories.dtype == object and not all(type(label) in (str, int) for label in categories):
        raise _DeclinedError


def _stored(arrays: list[Any]) -> list[Any]:
    """Returns each array in the form in which it is pickled.

    Its axes keep their order in memory, which decides the order in which floats are added. It is a new object, since
    two frames that a pickle gave one array would see each other's changes. It is read-only, since a pickle records
    that, and the bytes must not depend on it.
    """
    stored = [array.view() if array.flags.forc else array.copy("K") for array in arrays]
    for array in stored:
        array.setflags(False)
    return stored


def _writable(array: Any) -> Any:
    """Undoes `_stored`, without a copy if the array was decoded in place."""
    if array.flags.writeable:
        return array
    memory: Any = _native.writable_view(array)
    if memory is None:
        return array.copy(order="K")
    return np.ndarray(array.shape, array.dtype, memory, strides=array.strides)


def _next_arrays(items: Iterator[list[Any]]) -> list[Any]:
    return [array if array.flags.writeable else _writable(array) for array in next(items)]


def _read_values(layout: _Layout, items: Iterator[list[Any]]) -> list[Any]:
    match layout:
        case "ndarray", _:
            return _next_arrays(items)
        case "ArrowStringArray", has_na:
            return _arrow_strings(next(items), has_na)
        case ("ArrowExtensionArray",):
            return list(map(pd.arrays.ArrowExtensionArray, next(items)))
        case (masked,):
            return list(map(getattr(pd.arrays, masked)._simple_new, _next_arrays(items), _next_arrays(items)))
    class_name, dtype, backing = layout
    kind, numbers = getattr(pd.arrays, class_name), _next_arrays(items)
    # The public constructors would change the width of a categorical's codes.
    arrays = [NDArrayBacked.__new__(kind) for _ in numbers]
    backing = backing and np.dtype(backing)
    for array, own in zip(arrays, numbers, strict=True):
        if backing is None:
            NDArrayBacked.__init__(array, own, _own_categories(dtype))
        else:
            NDArrayBacked.__init__(array, own.view(backing), dtype)
    return arrays


def _arrow_strings(columns: list[Any], has_na: bool) -> list[Any]:
    """Does what the constructor does once it has checked a column's type, which the writer's constructor did."""
    kind, dtype = pd.arrays.ArrowStringArray, _string_dtype(has_na)
    arrays = [object.__new__(kind) for _ in columns]
    for array, column in zip(arrays, columns, strict=True):
        array._pa_array, array._dtype, array._cache = column, dtype, {}
    return arrays


@functools.cache
def _string_dtype(has_na: bool) -> Any:
    return pd.StringDtype("pyarrow", pd.NA if has_na else np.nan)


def _own_categories(dtype: Any) -> Any:
    """Categories can be named, and those in a NumPy array can be written to. Arrow's strings need no copy."""
    categories = dtype.categories.copy(deep=True)
    categories._cache = {}
    if type(categories) is pd.Index and type(categories._data) is pd.arrays.ArrowStringArray:
        categories._id = dtype.categories._id
    return pd.CategoricalDtype._from_fastpath(categories, dtype.ordered)


def _read_indexes(layout: _Layout, items: Iterator[list[Any]], count: int) -> list[Any]:
    class_name, name, inner = layout
    if class_name == "labels":
        column, has_na = inner
        return [pd.Index._simple_new(labels, name) for labels in _arrow_strings([column] * count, has_na)]
    arrays = [range(*span) for span in next(items)] if class_name == "RangeIndex" else _read_values(inner, items)
    new = getattr(pd, class_name)._simple_new
    return [new(values, name) for values in arrays]


def _other_pandas() -> SerializationError:
    return SerializationError(
        f"This frame was made with another release of pandas, and cannot be read with {pd.__version__}. "
        "Install the same pandas for the driver and on every node"
    )


def _parse(schema: bytes) -> _Layout:
    """No frame is given anything mutable from the result, so it can be kept."""
    name, axes, blocks = imports.loads(schema)
    match axes[0]:
        case "labels", axis_name, (text, has_na):
            pa = imports.import_module("pyarrow")
            axes[0] = "labels", axis_name, (pa.chunked_array([json.loads(text)], pa.large_string()), has_na)
    return name, axes, blocks


_parse_once = functools.lru_cache(maxsize=32)(_parse)


def assemble_all(schema: bytes, items: list[list[Any]]) -> list[Any]:
    """Rebuilds frames or series of one schema. Each list in `items` has the same item of every one."""
    if not _IS_SUPPORTED:
        raise _other_pandas()
    name, axis_layouts, block_layouts = (_parse_once if len(schema) <= _CACHED_SCHEMA_BYTES else _parse)(schema)
    unread, count, dimensions = iter(items), len(items[0]), len(axis_layouts)
    axes, blocks = [_read_indexes(layout, unread, count) for layout in axis_layouts], []
    for layout, places in block_layouts:
        arrays = _read_values(layout, unread)
        if places is None:
            placements = [BlockPlacement(slice(0, len(values))) for values in arrays]
        else:
            placements = [BlockPlacement(np.array(places, np.intp))] * count
        blocks.append(list(map(get_block_type(arrays[0].dtype), arrays, placements, repeat(dimensions))))
    if dimensions == 2:
        new = pd.DataFrame._from_mgr
        return [new(BlockManager(own[2:], [own[0], own[1]], False), None) for own in zip(*axes, *blocks, strict=True)]
    all_series = [pd.Series._from_mgr(manager, None) for manager in map(SingleBlockManager, blocks[0], axes[0])]
    for series in all_series:
        object.__setattr__(series, "_name", name)
    return all_series


def assemble(schema: bytes, *items: Any) -> Any:
    """Rebuilds one frame or series that `split_all` took apart."""
    return assemble_all(schema, [[item] for item in items])[0]


def reduce(value: Any) -> Any:
    """Returns what `Pickler.reducer_override` should return for any object of pandas."""
    if type(value) in (pd.DataFrame, pd.Series) and (items := split_all([value])[0]) is not None:
        return assemble, items
    is_array = isinstance(value, pd.api.extensions.ExtensionArray)
    if is_array or isinstance(value, pd.api.extensions.ExtensionDtype):
        # pandas would pickle the properties that it has cached, which depend on what this process has done before.
        getattr(value, "__dict__", {}).pop("_cache", None)
    is_internal = type(value).__module__.startswith(_INTERNAL_MODULES)
    if is_array or is_internal or isinstance(value, pd.Index):
        restore, arguments, *rest = _with_own_arrays(value.__reduce_ex__(pickle.HIGHEST_PROTOCOL), is_internal, {})
        return _restore, (_WRITERS_RELEASE, restore, arguments), *rest
    return NotImplemented


class _Call:
    """Is unpickled as the result of a call."""

    def __init__(self, function: Any, argument: Any) -> None:
        self._reduced = function, (argument,)

    def __reduce__(self) -> Any:
        return self._reduced


def _major_release() -> int:
    return int(pd.__version__.partition(".")[0])


def _check_writers_release(major: int) -> None:
    """pandas reads the pickles of earlier releases. From a later one's it may make objects that fail when used."""
    if major > _major_release():
        raise _other_pandas()


_WRITERS_RELEASE = _Call(_check_writers_release, _major_release())


def _restore(_checked: None, restore: Any, arguments: tuple[Any, ...]) -> Any:
    return restore(*arguments)


def _with_own_arrays(state: Any, holds_columns: bool, seen: dict[int, Any]) -> Any:
    """Rewrites the pickled state of one of pandas' objects, so that it comes back with writable arrays of its own."""
    if type(state) in (tuple, list):
        return type(state)(_with_own_arrays(item, holds_columns, seen) for item in state)
    if type(state) is dict:
        return {key: _with_own_arrays(item, holds_columns, seen) for key, item in state.items()}
    if id(state) in seen:
        return seen[id(state)]
    if type(state) is np.ndarray:
        return seen.setdefault(id(state), _Call(_writable, _stored([state])[0]))
    if holds_columns and isinstance(state, pd.api.extensions.ExtensionArray):
        # Only another library itself knows where its array keeps its memory.
        is_foreign = type(state).__module__.partition(".")[0] != "pandas"
        return seen.setdefault(id(state), _Call(type(state).copy, state) if is_foreign else state.view())
    return state
