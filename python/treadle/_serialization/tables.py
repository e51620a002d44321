"""Pickles tables that are inside other values, so that a slice stores only its rows there too.

A table that is a whole argument or result comes here only if the extension has declined to encode it. It is then
pickled column by column, and each column that the extension can encode still takes that path. This module imports a
library only when it is given one of that library's values.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from pickle import PickleBuffer
from typing import Any

from treadle import _native
from treadle._serialization.imports import import_module
from treadle.exceptions import SerializationError

LIBRARIES = ("pyarrow", "polars", "pandas")
"""`reduce` handles only values whose class is in one of these packages."""

POLARS_MODULES = ("polars.series.series", "polars.dataframe.frame")
"""`check_subclass` is for values that inherit their `__getstate__` from one of these modules."""

_SIMPLE_POLARS_TYPES = frozenset(
    {f"{sign}Int{bits}" for sign in ("", "U") for bits in (8, 16, 32, 64)}
    | {"Float32", "Float64", "Decimal", "Boolean", "String", "Binary", "Null"}
    | {"Date", "Time", "Datetime", "Duration"}
)
# These are the first releases of Polars that are seen to write and read columns through Arrow unchanged. Earlier ones
# drop chunks, abort the process, or take an `Enum` for a `Categorical`. See journal/bugs/older-polars-and-arrow.md.
_ARROW_FROM, _CATEGORIES_FROM = (1, 20), (1, 38)


def reduce(value: Any) -> Any:
    """Returns what `Pickler.reducer_override` should return. `NotImplemented` leaves the value to its own class."""
    if (buffers := _native.table_buffers(value)) is not None:
        return _native.restore_table, tuple(map(PickleBuffer, buffers))
    match type(value).__module__.partition(".")[0]:
        case "pyarrow":
            return _reduce_pyarrow(value)
        case "polars":
            return _reduce_polars(value)
        case "pandas":
            return import_module("treadle._serialization.pandas_frames").reduce(value)
    return NotImplemented


def _reduce_pyarrow(value: Any) -> Any:
    """Trims an array to its own rows, because pyarrow would pickle the whole of each buffer.

    Tables and columns need no help, because pyarrow pickles them as their arrays.
    """
    import pyarrow as pa

    if type(value) is pa.FixedSizeListType:
        return pa.list_, (value.value_field, value.list_size)  # pyarrow's own pickle loses the field's name.
    if type(value) is pa.MapType:
        return pa.map_, (value.key_field, value.item_field, value.keys_sorted)  # It loses this flag too.
    if isinstance(value, pa.ExtensionArray):
        return _wrap_storage, (value.type, value.storage)
    if type(value) is pa.ChunkedArray and pa.types.is_dictionary(value.type) and value.num_chunks > 1:
        return _reduce_dictionary_chunks(value)
    if not isinstance(value, pa.Array):
        return NotImplemented
    try:
        value = pa.concat_arrays([value])
        if value.nbytes < value.get_total_buffer_size():
            value = value.take(pa.array(range(len(value)), pa.int64()))  # Only `take` trims a dense union.
    except (pa.ArrowException, NotImplementedError):
        pass  # pyarrow cannot measure or copy every type, and the whole buffers are still a correct encoding.
    restore, arguments = value.__reduce__()
    return restore, tuple(map(_canonical, arguments))


def _reduce_dictionary_chunks(column: Any) -> Any:
    """Keeps a dictionary once for neighbouring chunks that have the same one, whether or not they share its memory."""
    import pyarrow as pa

    dictionaries, numbers = [column.chunk(0).dictionary], []
    for chunk in column.chunks:
        if not _are_the_same(chunk.dictionary, dictionaries[-1]):
            dictionaries.append(chunk.dictionary)
        numbers.append(len(dictionaries) - 1)
    indices = pa.chunked_array([chunk.indices for chunk in column.chunks])
    return _from_dictionaries, (column.type, indices, dictionaries, numbers)


def _are_the_same(one: Any, other: Any) -> bool:
    """`equals` takes -0.0 for 0.0, so this compares what would be stored."""

    def place_of(array: Any) -> Any:
        return len(array), array.offset, [buffer and buffer.address for buffer in array.buffers()]

    if one.type.num_fields or hasattr(one, "dictionary") or _native.table_buffers(one[:0]) is None:
        return False
    if place_of(one) == place_of(other):
        return True
    return len(one) == len(other) and _stored(one) == _stored(other)


def _stored(array: Any) -> bytes:
    return b"".join(_native.table_buffers(array) or ())


def _from_dictionaries(kind: Any, indices: Any, dictionaries: list[Any], numbers: list[int]) -> Any:
    import pyarrow as pa

    def chunk_of(codes: Any, number: int) -> Any:
        return pa.DictionaryArray.from_arrays(codes, dictionaries[number], ordered=kind.ordered, safe=False)

    return pa.chunked_array(map(chunk_of, indices.chunks, numbers), kind)


def _canonical(data: Any) -> Any:
    """Fills in every null count in a pickled array, so that equal arrays give equal bytes, and trims its string views.

    pyarrow counts an array's nulls when it first needs them, and pickles -1 until then. Before its release 26, it also
    aborts the process that loads a map whose keys have not been counted.
    """
    import pyarrow as pa

    match data:
        case (kind, rows, int(nulls), offset, buffers, list(children), dictionary):
            storage = getattr(kind, "storage_type", kind)
            if str(storage) in ("string_view", "binary_view"):
                # pyarrow copies views, and never the strings that they point to.
                views = pa.Array.from_buffers(storage, rows, buffers, nulls, offset)
                views = _native.restore_table(*parts) if (parts := _native.table_buffers(views)) else views
                nulls, offset, buffers = views.null_count, views.offset, views.buffers()
            if nulls < 0 and buffers and buffers[0] is not None:
                nulls = pa.Array.from_buffers(pa.bool_(), rows, [None, buffers[0]], offset=offset).false_count
            elif nulls < 0:
                nulls = rows if pa.types.is_null(storage) else 0
            if nulls == 0 and buffers:
                buffers = [None, *buffers[1:]]  # pyarrow keeps a needless bitmap only until it has counted.
            children = list(map(_canonical, children))
            return kind, rows, nulls, offset, buffers, children, _canonical(dictionary)
    return data


def _wrap_storage(extension_type: Any, storage: Any) -> Any:
    return extension_type.wrap_array(storage)


def _reduce_polars(value: Any) -> Any:
    """Pickles a frame as its columns, and a column in a form from which it is seen to come back the same.

    Polars would pickle a slice of a string column with all of the column's strings.
    """
    import polars as pl

    if type(value) is pl.DataFrame and value.width > 0:
        return pl.DataFrame, ({column.name: column.alias("") for column in value},)
    if type(value) is pl.Series:
        if (strings := _as_strings(value)) is not None:
            return _cast, (_WritersRelease(), strings, value.dtype)
        if _has_empty_arrays(value.dtype) and (rows := _as_rows(value)) is not None:
            return _from_rows, (_WritersRelease(), value.name, rows, value.dtype)
        return _load_polars_series, (_WritersRelease(), _polars_state(_trimmed(value)), value.dtype)
    return NotImplemented


def _has_empty_arrays(dtype: Any) -> bool:
    """Neither Arrow nor Polars' own pickle gives back arrays that have no items."""
    inner = [dtype.inner] if hasattr(dtype, "inner") else [field.dtype for field in getattr(dtype, "fields", ())]
    return getattr(dtype, "size", None) == 0 or any(map(_has_empty_arrays, inner))


def _as_rows(series: Any) -> list[Any] | None:
    """Returns the series as Python's values, if those give the same series again."""
    with contextlib.suppress(Exception, import_module("polars").exceptions.PanicException):
        rows: list[Any] = series.to_list()
        if _from_rows(None, series.name, rows, series.dtype).equals(series, check_dtypes=True):
            return rows
    return None


def _from_rows(_checked: None, name: str, rows: list[Any], dtype: Any) -> Any:
    return import_module("polars").Series(name, rows, dtype)


class _WritersRelease:
    """Has the reader check the writer's release of Polars, before it unpickles a type that it might mistake."""

    def __reduce__(self) -> Any:
        return _check_writers_release, (_polars_release(),)


def _check_writers_release(writers: tuple[int, ...]) -> None:
    if writers != (own := _polars_release()) and min(writers, own) < _CATEGORIES_FROM:
        raise _other_polars()


def _other_polars() -> SerializationError:
    return SerializationError(
        f"This column was made with another release of Polars, and {import_module('polars').__version__} might not "
        "read it unchanged. Install the same Polars for the driver and on every node"
    )


def _trimmed(series: Any) -> Any:
    """Returns the series without the strings of other rows, if it can. Only Arrow's oldest format leaves them out."""
    import polars as pl

    # In an older Polars the order of categories is no part of their type, so a change to it would not be seen below.
    if "Categorical" in repr(series.dtype) and _polars_release() < _CATEGORIES_FROM:
        return series
    with contextlib.suppress(Exception, pl.exceptions.PanicException):
        stream = series.alias("").to_frame().write_ipc_stream(None, compat_level=pl.CompatLevel.oldest())
        copy = pl.read_ipc_stream(stream.getvalue()).to_series().alias(series.name)
        if copy.dtype == series.dtype and copy.equals(series):
            return copy
    return series


def check_subclass(value: Any) -> None:
    """Refuses an instance of a subclass of Polars' classes, if its own pickle would not give it back."""
    import polars as pl

    for column in pl.DataFrame.get_columns(value) if isinstance(value, pl.DataFrame) else [value]:
        _polars_state(column)


def _polars_state(series: Any) -> bytes:
    """Returns Polars' own pickle of the series, and refuses a series that this release would not give back."""
    import polars as pl

    try:
        state: bytes = pl.Series.__getstate__(series)
        copy = _load_polars_series(None, state, series.dtype)
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException) as error:
        raise _inexact_polars(series.dtype) from error
    if (len(copy), copy.null_count()) != (len(series), series.null_count()):
        raise _inexact_polars(series.dtype)
    return state


def _load_polars_series(_checked: None, state: bytes, dtype: Any) -> Any:
    """The reader checks the type as well, because it may not have registered the same extension types as the writer."""
    import polars as pl

    series = pl.Series.__new__(pl.Series)
    series.__setstate__(state)
    if series.dtype != dtype:
        raise _inexact_polars(dtype)
    return series


def _inexact_polars(dtype: Any) -> SerializationError:
    import polars as pl

    return SerializationError(
        f"Polars {pl.__version__} cannot give back this column of {dtype} unchanged. Upgrade Polars or cast the "
        "column, or register its extension type in every process that reads it"
    )


def _as_strings(series: Any) -> Any:
    """Returns the series with strings in place of what Arrow would change, if casting it back gives the same series."""
    import polars as pl

    def with_strings(dtype: Any) -> Any:
        match type(dtype).__name__:
            case "List":
                return pl.List(with_strings(dtype.inner))
            case "Array":
                return pl.Array(with_strings(dtype.inner), dtype.size)
            case "Struct":
                return pl.Struct({field.name: with_strings(field.dtype) for field in dtype.fields})
        return pl.String() if _is_known_dictionary(dtype) or _lacks_precision(dtype) else dtype

    dtype = with_strings(series.dtype)
    if dtype == series.dtype or not polars_survives_arrow([series.name], [dtype]):
        return None
    try:
        strings = series.cast(dtype)
        restored = strings.cast(series.dtype)
        return strings if restored.dtype == series.dtype and restored.equals(series) else None
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException):
        return None


def _cast(_checked: None, series: Any, dtype: Any) -> Any:
    return series.cast(dtype)


def polars_reader(is_frame: bool, has_categories: bool) -> Callable[[Any], Any]:
    """Returns a function that makes a frame or a series from an Arrow stream, if this release would read it unchanged.

    A frame is made without first trying other kinds of input.
    """
    pl = import_module("polars")
    if _polars_release() < (_CATEGORIES_FROM if has_categories else _ARROW_FROM):
        raise _other_polars()
    if not is_frame:
        return pl.Series  # type: ignore[no-any-return]
    try:
        series_class = type(pl.Series()._s)
        read, unnest, wrap = series_class.from_arrow_c_stream, series_class.struct_unnest, pl.DataFrame._from_pydf
    except AttributeError:
        return pl.DataFrame  # type: ignore[no-any-return]
    return lambda stream: wrap(unnest(read(stream)))


def _polars_release() -> tuple[int, ...]:
    return tuple(map(int, import_module("polars").__version__.split(".")[:2]))


def polars_survives_arrow(names: list[str], dtypes: list[Any]) -> bool:
    """Whether Polars can export columns of these names and types to Arrow, and import them again unchanged."""
    if _polars_release() < _ARROW_FROM or not _are_plain(names):
        return False
    return all(_is_simple(dtype) or _is_known_dictionary(dtype) for dtype in dtypes)


def _are_plain(names: list[str]) -> bool:
    return bool(names) and not any("\0" in name for name in names)


def _is_simple(dtype: Any) -> bool:
    """Whether the type is made only of simple ones. Polars loses rows when it imports lists of categories."""
    match name := type(dtype).__name__:
        case "List":
            return _is_simple(dtype.inner)
        case "Array":
            return dtype.size > 0 and _is_simple(dtype.inner)
        case "Struct":
            fields = dtype.fields
            return _are_plain([field.name for field in fields]) and all(_is_simple(field.dtype) for field in fields)
    return name in _SIMPLE_POLARS_TYPES and not _lacks_precision(dtype)


def _lacks_precision(dtype: Any) -> bool:
    """Older releases have decimals with no precision, to which Arrow and Polars' own pickle would give one."""
    return type(dtype).__name__ == "Decimal" and dtype.precision is None


def _is_known_dictionary(dtype: Any) -> bool:
    name = type(dtype).__name__
    is_known = name == "Enum" or (name == "Categorical" and dtype == type(dtype)())
    return is_known and _polars_release() >= _CATEGORIES_FROM
