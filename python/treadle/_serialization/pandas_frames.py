"""Takes pandas frames and series apart into NumPy arrays and Arrow columns, and assembles them again.

A frame becomes a list of items. The first is its schema, which says how each axis and each block is made from the
items that follow. Those hold exactly what pandas holds, with the same widths and the same values under a mask, because
pandas' results depend on both. An assembled frame reads them in place. Its memory is private to it and writable, and it
shares no object with another frame, so it can be changed like any other.

Whatever is not known to come back equal is declined, and the caller pickles it: columns of arbitrary objects, a
`MultiIndex`, `attrs`, subclasses, other libraries' arrays. This module uses the internals of pandas, so it declines
every frame of a release that it was not tested with. It is imported only once an object of pandas has been met.
"""

from __future__ import annotations

import pickle
from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd

from treadle import _native
from treadle._serialization import file_views, imports, pickling
from treadle.exceptions import SerializationError

_IS_SUPPORTED = pd.__version__.startswith(("3.0.", "3.1."))
# Columns of these kinds of object are pickled block by block. Other objects might refer to each other, or to the frame
# that holds them, so their frame is pickled whole.
_SCALAR_OBJECTS = ("string", "bytes", "boolean", "decimal", "date", "time", "empty")
_INTERNAL_MODULES = ("pandas.core.internals", "pandas._libs.internals", "pandas._libs.sparse")

if _IS_SUPPORTED:
    from pandas._libs.arrays import NDArrayBacked
    from pandas._libs.internals import BlockPlacement
    from pandas.core.internals.blocks import get_block_type
    from pandas.core.internals.managers import BlockManager, SingleBlockManager

    _BACKED_BY_NUMPY = (pd.arrays.DatetimeArray, pd.arrays.TimedeltaArray, pd.arrays.PeriodArray, pd.Categorical)
    _MASKED = (pd.arrays.IntegerArray, pd.arrays.FloatingArray, pd.arrays.BooleanArray)
    _INDEXES = (pd.Index, pd.DatetimeIndex, pd.TimedeltaIndex, pd.CategoricalIndex)

_Layout = tuple[Any, ...]
"""The name of an array's or an index's class, followed by whatever else is needed to make it from its items."""


class _DeclinedError(Exception):
    """The value must be pickled."""


def split(frame: Any) -> list[Any] | None:
    """Returns the arguments from which `assemble` rebuilds the value, or `None` if it must be pickled."""
    if not _IS_SUPPORTED or frame._attrs or not frame._flags.allows_duplicate_labels or file_views.columns_in(frame):
        return None
    items: list[Any] = []
    try:
        name = _plain_name(frame._name) if frame.ndim == 1 else None
        axes = [_add_index(axis, items) for axis in frame._mgr.axes]
        blocks = [
            (_add_values(block.values, items), None if frame.ndim == 1 else block.mgr_locs.as_array.tolist())
            for block in frame._mgr.blocks
        ]
    except _DeclinedError:
        return None
    return [pickling.dump_schema((name, axes, blocks)), *items]


def _plain_name(name: object) -> object:
    if name is None or type(name) in (str, int):
        return name
    raise _DeclinedError


def _add_index(index: Any, items: list[Any]) -> _Layout:
    kind, name = type(index), _plain_name(index._name)
    if kind is pd.RangeIndex:
        return kind.__name__, name, (index.start, index.stop, index.step)
    if kind not in _INDEXES or getattr(index, "freq", None) is not None:
        raise _DeclinedError
    return kind.__name__, name, _add_values(index._data, items)


def _add_values(values: Any, items: list[Any]) -> _Layout:
    """Appends the arrays that hold these values, and returns what `_read_values` needs besides."""
    kind, dtype = type(values), values.dtype
    if kind is np.ndarray and (dtype.kind in "biufc" or _holds_scalars(values)):
        items.append(_stored(values))
        return (kind.__name__,)
    if kind is pd.arrays.ArrowStringArray:
        items.append(values._pa_array)
        return kind.__name__, dtype.na_value is pd.NA
    if kind is pd.arrays.ArrowExtensionArray and values._pa_array.type.equals(dtype.pyarrow_dtype):
        items.append(values._pa_array)
        return (kind.__name__,)
    if kind in _MASKED:
        items += _stored(values._data), _stored(values._mask)
        return (kind.__name__,)
    if kind in _BACKED_BY_NUMPY and getattr(values, "_freq", None) is None:
        if kind is pd.Categorical:
            _check_categories(dtype.categories)
        numbers = _stored(values._ndarray)
        items.append(numbers if numbers.dtype.kind == "i" else numbers.view(np.int64))
        return kind.__name__, dtype, numbers.dtype.str
    raise _DeclinedError


def _holds_scalars(values: Any) -> bool:
    return values.dtype == object and pd.api.types.infer_dtype(values.ravel()) in _SCALAR_OBJECTS


def _check_categories(categories: Any) -> None:
    """Declines categories that could hold refs, which would not be tracked inside the schema."""
    _plain_name(categories.name)
    if categories.dtype == object and not all(type(label) in (str, int) for label in categories):
        raise _DeclinedError


def _stored(array: Any) -> Any:
    """Returns the array in the form in which it is pickled.

    Its axes keep their order in memory, which decides the order in which floats are added. It is a new object, since
    two frames that a pickle gave one array would see each other's changes. It is read-only, since a pickle records
    that, and the bytes must not depend on it.
    """
    array = array.view() if array.flags.forc else array.copy(order="K")
    array.flags.writeable = False
    return array


def _writable(array: Any) -> Any:
    """Undoes `_stored`, without a copy if the array was decoded in place."""
    if array.flags.writeable:
        return array
    memory: Any = _native.writable_view(array)
    if memory is None:
        return array.copy(order="K")
    return np.ndarray(array.shape, array.dtype, memory, strides=array.strides)


def _read_values(layout: _Layout, items: Iterator[Any]) -> Any:
    match layout:
        case ("ndarray",):
            return _writable(next(items))
        case "ArrowStringArray", has_na:
            return pd.arrays.ArrowStringArray(next(items), dtype=pd.StringDtype("pyarrow", pd.NA if has_na else np.nan))
        case ("ArrowExtensionArray",):
            return pd.arrays.ArrowExtensionArray(next(items))
        case (masked,):
            return getattr(pd.arrays, masked)(_writable(next(items)), _writable(next(items)))
    class_name, dtype, backing = layout
    # The public constructors would change the width of a categorical's codes.
    values = NDArrayBacked.__new__(getattr(pd.arrays, class_name))
    NDArrayBacked.__init__(values, _writable(next(items)).view(backing), dtype)
    return values


def _read_index(layout: _Layout, items: Iterator[Any]) -> Any:
    class_name, name, inner = layout
    values = range(*inner) if class_name == "RangeIndex" else _read_values(inner, items)
    return getattr(pd, class_name)._simple_new(values, name=name)


def _other_pandas() -> SerializationError:
    return SerializationError(
        f"This frame was made with another release of pandas, and cannot be read with {pd.__version__}. "
        "Install the same pandas for the driver and on every node"
    )


def assemble(schema: bytes, *items: Any) -> Any:
    """Rebuilds the frame or series that `split` took apart."""
    if not _IS_SUPPORTED:
        raise _other_pandas()
    (name, axis_layouts, block_layouts), unread = imports.loads(schema), iter(items)
    axes, blocks = [_read_index(layout, unread) for layout in axis_layouts], []
    for layout, places in block_layouts:
        values = _read_values(layout, unread)
        placement = BlockPlacement(slice(0, len(values)) if places is None else np.array(places, np.intp))
        blocks.append(get_block_type(values.dtype)(values, placement, len(axes)))
    if len(axes) == 2:
        return pd.DataFrame._from_mgr(BlockManager(tuple(blocks), axes, verify_integrity=False), axes)
    series = pd.Series._from_mgr(SingleBlockManager(blocks[0], axes[0]), axes)
    series._name = name
    return series


def reduce(value: Any) -> Any:
    """Returns what `Pickler.reducer_override` should return for any object of pandas."""
    if type(value) in (pd.DataFrame, pd.Series) and (items := split(value)) is not None:
        return assemble, tuple(items)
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
        return seen.setdefault(id(state), _Call(_writable, _stored(state)))
    if holds_columns and isinstance(state, pd.api.extensions.ExtensionArray):
        # Only another library itself knows where its array keeps its memory.
        is_foreign = type(state).__module__.partition(".")[0] != "pandas"
        return seen.setdefault(id(state), _Call(type(state).copy, state) if is_foreign else state.view())
    return state
