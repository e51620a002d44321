"""Pickles tables that are inside other values, so that a slice stores only its rows there too.

A table that is a whole argument or result comes here only if the extension has declined to encode it. It is then
pickled column by column, and each column that the extension can encode still takes that path. This module imports a
library only when it is given one of that library's values.
"""

from __future__ import annotations

from collections.abc import Callable
from pickle import PickleBuffer
from typing import TYPE_CHECKING, Any

from treadle import _native

if TYPE_CHECKING:
    from treadle._serialization.pandas_frames import Splitter

LIBRARIES = ("pyarrow", "polars", "pandas")
"""`Reducer` handles only values whose class is in a module whose name starts with one of these."""

_SIMPLE_POLARS_TYPES = frozenset(
    {f"{sign}Int{bits}" for sign in ("", "U") for bits in (8, 16, 32, 64)}
    | {"Float32", "Float64", "Decimal", "Boolean", "String", "Binary", "Null", "Enum"}
    | {"Date", "Time", "Datetime", "Duration"}
)


class Reducer:
    """Reduces the tables inside one pickle. Consecutive pandas frames that share a schema store it only once."""

    def __init__(self) -> None:
        self._splitter: Splitter | None = None

    def reduce(self, value: Any) -> Any:
        """Returns what `Pickler.reducer_override` should return. `NotImplemented` leaves the value to its own class."""
        if (buffers := _native.table_buffers(value)) is not None:
            return _native.restore_table, tuple(map(PickleBuffer, buffers))
        match type(value).__module__.partition(".")[0]:
            case "pyarrow":
                return _reduce_pyarrow(value)
            case "polars":
                return _reduce_polars(value)
            case "pandas":
                from treadle._serialization import pandas_frames

                self._splitter = self._splitter or pandas_frames.Splitter()
                return pandas_frames.reduce(value, self._splitter)
        return NotImplemented


def _reduce_pyarrow(value: Any) -> Any:
    """Trims an array to its own rows, because pyarrow would pickle the whole of each buffer.

    Tables and columns need no help, because pyarrow pickles them as their arrays.
    """
    import pyarrow as pa

    if type(value) is pa.FixedSizeListType:
        return pa.list_, (value.value_field, value.list_size)  # pyarrow's own pickle loses the field's name.
    if isinstance(value, pa.ExtensionArray):
        return _wrap_storage, (value.type, value.storage)
    if not isinstance(value, pa.Array):
        return NotImplemented
    try:
        value = pa.concat_arrays([value])
        if value.nbytes < value.get_total_buffer_size():
            value = value.take(pa.array(range(len(value)), pa.int64()))  # Only `take` trims a dense union.
    except (pa.ArrowException, NotImplementedError):
        pass  # pyarrow cannot measure or copy every type, and the whole buffers are still a correct encoding.
    restore, arguments = value.__reduce__()
    return restore, tuple(map(_without_null_counts, arguments))


def _without_null_counts(data: Any) -> Any:
    """Sets every null count in a pickled array to -1, so that equal arrays give equal bytes.

    pyarrow counts an array's nulls when it first needs them, and pickles -1 until then.
    """
    match data:
        case (kind, rows, int(), offset, buffers, list(children), dictionary):
            children = list(map(_without_null_counts, children))
            return kind, rows, -1, offset, buffers, children, _without_null_counts(dictionary)
    return data


def _wrap_storage(extension_type: Any, storage: Any) -> Any:
    return extension_type.wrap_array(storage)


def _reduce_polars(value: Any) -> Any:
    """Pickles a frame as its columns.

    Polars would pickle a slice of a string column with all of the column's strings.
    """
    import polars as pl

    if type(value) is pl.DataFrame and value.width > 0:
        return pl.DataFrame, ({column.name: column.alias("") for column in value},)
    return NotImplemented


def polars_frame_maker() -> Callable[[Any], Any]:
    """Returns a function that makes a frame from an Arrow stream, without first trying other kinds of input."""
    import polars as pl

    try:
        series_class = type(pl.Series()._s)
        read, unnest, wrap = series_class.from_arrow_c_stream, series_class.struct_unnest, pl.DataFrame._from_pydf
    except AttributeError:
        return pl.DataFrame
    return lambda stream: wrap(unnest(read(stream)))


def polars_writes_to_foreign_memory() -> bool:
    """Whether Polars may change a column in place even if its memory is another library's, and read-only."""
    return _polars_release() < (1, 38)


def _polars_release() -> tuple[int, ...]:
    import polars as pl

    return tuple(map(int, pl.__version__.split(".")[:2]))


def polars_survives_arrow(names: list[str], dtypes: list[Any]) -> bool:
    """Whether Polars can export columns of these names and types to Arrow, and import them again unchanged."""
    return bool(names) and not any("\0" in name for name in names) and all(map(_dtype_survives_arrow, dtypes))


def _dtype_survives_arrow(dtype: Any) -> bool:
    match type(dtype).__name__:
        case "List":
            return _dtype_survives_arrow(dtype.inner)
        case "Array":
            return dtype.size > 0 and _dtype_survives_arrow(dtype.inner)
        case "Struct":
            fields = dtype.fields
            return polars_survives_arrow([field.name for field in fields], [field.dtype for field in fields])
        case "Categorical":
            # Some earlier releases export every category that the process has seen.
            return _polars_release() >= (1, 36) and bool(dtype == type(dtype)())
        case name:
            return name in _SIMPLE_POLARS_TYPES
