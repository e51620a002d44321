"""What a shuffle needs from each library. A library is imported only when one of its tables is met."""

from __future__ import annotations

import datetime
import decimal
import sys
import uuid
from abc import ABC, abstractmethod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from treadle import _native
from treadle._serialization.tables import polars_survives_arrow
from treadle.exceptions import UnsupportedError

_STRINGS = frozenset({"string", "large_string", "string_view", "binary", "large_binary", "binary_view"})


class Library(ABC):
    def rows(self, table: Any) -> int:
        return len(table)

    def slice(self, table: Any, start: int, end: int) -> Any:
        return table.slice(start, end - start)

    @abstractmethod
    def keys(self, table: Any, names: list[Any]) -> Any:
        """Returns these columns as a table that offers an Arrow stream."""

    @abstractmethod
    def sort(self, table: Any, order: _native.RowOrder) -> Any:
        """Returns the table with its rows in this order."""

    @abstractmethod
    def whole(self, table: Any) -> Any:
        """Returns the table as `sort` would leave it, but with its rows in place. No later change reaches it."""

    @abstractmethod
    def concat(self, tables: list[Any]) -> Any: ...


def _rows(order: _native.RowOrder) -> NDArray[np.uint32]:
    return np.frombuffer(order.rows(), np.uint32)


class _PyArrow(Library):
    def keys(self, table: Any, names: list[Any]) -> Any:
        return _key_table(names, table.select(names).columns)

    def sort(self, table: Any, order: _native.RowOrder) -> Any:
        import pyarrow as pa

        if not table.num_columns:
            return table
        flat = [at for at, kind in enumerate(table.schema.types) if _is_scattered(kind)]
        ready: dict[int, Any] = {}
        if flat:
            whole = _bare_table(table.select(flat).columns).combine_chunks()
            stream = pa.RecordBatchReader.from_stream(order.apply(whole))  # `pa.table` would import pandas.
            ready = dict(zip(flat, stream.read_next_batch().columns, strict=True))
        columns = [ready[at] if at in ready else _take(column, _rows(order)) for at, column in enumerate(table.columns)]
        return pa.Table.from_arrays(columns, schema=table.schema)

    def whole(self, table: Any) -> Any:
        # Joining the chunks of other columns could unify their dictionaries.
        return table.combine_chunks() if all(map(_is_flat, table.schema.types)) else table

    def concat(self, tables: list[Any]) -> Any:
        return sys.modules["pyarrow"].concat_tables(tables)


def _take(column: Any, rows: NDArray[np.uint32]) -> Any:
    import pyarrow as pa

    # `take` misplaces the offset of a slice of nested fixed-size lists. A copy has no offset at any depth.
    try:
        whole = pa.concat_arrays(column.chunks)
    except pa.ArrowNotImplementedError:  # It cannot copy runs of an extension type, but can those of its storage.
        if (bare := _without_extensions(column.type)) == column.type:
            raise
        return _retyped(_take(pa.chunked_array([_retyped(it, bare) for it in column.chunks]), rows), column.type)
    try:
        return whole.take(pa.Array.from_buffers(pa.uint32(), len(rows), [None, pa.py_buffer(rows)]))
    except pa.ArrowNotImplementedError:  # It has no kernel for string views inside another type, for example.
        return pa.concat_arrays([whole.slice(row, 1) for row in rows.tolist()])


def _key_table(names: list[Any], columns: list[Any]) -> Any:
    import pyarrow as pa

    for name, column in zip(names, columns, strict=True):
        # arrow-rs would take the values of such a dictionary for their storage.
        if pa.types.is_dictionary(column.type) and isinstance(column.type.value_type, pa.BaseExtensionType):
            raise unsupported_key(name, column.type)
    return _bare_table(list(map(_uuids_as_bytes, columns)))


def _uuids_as_bytes(column: Any) -> Any:
    import pyarrow as pa

    is_uuid = getattr(column.type, "extension_name", None) == "arrow.uuid"
    return column.cast(pa.binary(16)) if is_uuid else column


def _bare_table(columns: list[Any]) -> Any:
    """Leaves out names and metadata, which arrow-rs accepts only as text."""
    import pyarrow as pa

    return pa.Table.from_arrays(columns, [""] * len(columns))


def _is_scattered(kind: Any) -> bool:
    """Whether the extension sorts columns of this type."""
    import pyarrow as pa

    kinds = pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_temporal
    return any(is_one(kind) for is_one in kinds) or str(kind) in _STRINGS


def _is_flat(kind: Any) -> bool:
    import pyarrow as pa

    return not kind.num_fields and not isinstance(
        kind, pa.StructType | pa.UnionType | pa.DictionaryType | pa.BaseExtensionType
    )


class _Polars(Library):
    def keys(self, table: Any, names: list[Any]) -> Any:
        import polars as pl

        def plain(column: pl.Series) -> pl.Series:
            if isinstance(column.dtype, pl.Categorical | pl.Enum | pl.Null):
                column = column.cast(pl.String)
            elif type(column.dtype).__name__ in ("Int128", "UInt128", "Float16"):
                column = column.cast(pl.Float64)
            if column.dtype.is_nested() or not polars_survives_arrow(["key"], [column.dtype]):
                raise unsupported_key(column.name, f"{column.dtype} of Polars {pl.__version__}")
            return column

        return pl.DataFrame({str(at): plain(table.get_column(name)) for at, name in enumerate(names)})

    def sort(self, table: Any, order: _native.RowOrder) -> Any:
        return table[_rows(order)]

    def whole(self, table: Any) -> Any:
        return table.rechunk()

    def concat(self, tables: list[Any]) -> Any:
        return sys.modules["polars"].concat(tables)


class _Pandas(Library):
    def slice(self, table: Any, start: int, end: int) -> Any:
        return table.iloc[start:end]

    def keys(self, table: Any, names: list[Any]) -> Any:
        def column(name: Any) -> Any:
            is_level = name not in table.columns and name in table.index.names
            values = table.index.get_level_values(name) if is_level else table[name]
            if values.ndim != 1:
                raise ValueError(f"The key {name!r} names {values.shape[1]} columns. Give each a name of its own.")
            return _pandas_key(name, values)

        return _key_table(names, list(map(column, names)))

    def sort(self, table: Any, order: _native.RowOrder) -> Any:
        from treadle._serialization.frames_as_tables import frame_of, table_of

        raw = table_of(frame := self.whole(table))
        return _take_frame(frame, _rows(order)) if raw is None else frame_of(_PyArrow().sort(raw, order))

    def whole(self, table: Any) -> Any:
        import pandas as pd

        # Otherwise a piece's class of index would depend on whether its rows happen to be evenly spaced.
        index = table.index
        return table.set_axis(
            pd.Index(index.to_numpy(), name=index.name) if isinstance(index, pd.RangeIndex) else index
        )

    def concat(self, tables: list[Any]) -> Any:
        return sys.modules["pandas"].concat(tables)


def _retyped(array: Any, kind: Any) -> Any:
    """`view` would give some slices of nested types the values of other rows."""

    def retyped(data: Any, kind: Any) -> Any:
        _, *layout, children, dictionary = data
        storage = getattr(kind, "storage_type", kind)
        return kind, *layout, [retyped(it, storage.field(at).type) for at, it in enumerate(children)], dictionary

    restore, (data,) = array.__reduce__()
    return restore(retyped(data, kind))


def _without_extensions(kind: Any) -> Any:
    import pyarrow as pa

    if isinstance(kind, pa.BaseExtensionType):
        return _without_extensions(kind.storage_type)
    fields = [it.with_type(_without_extensions(it.type)) for it in map(kind.field, range(kind.num_fields))]
    match kind:
        case pa.RunEndEncodedType():
            return pa.run_end_encoded(*(it.type for it in fields))
        case pa.StructType():
            return pa.struct(fields)
        case pa.UnionType():
            return pa.union(fields, kind.mode, kind.type_codes)
        case pa.MapType():
            return pa.map_(*fields[0].type, kind.keys_sorted)
        case pa.FixedSizeListType():
            return pa.list_(*fields, kind.list_size)
        case pa.ListType():
            return pa.list_(*fields)
        case pa.LargeListType():
            return pa.large_list(*fields)
    return kind


def _take_frame(frame: Any, rows: NDArray[np.uint32]) -> Any:
    """pandas would hand its Arrow columns to pyarrow's kernel as they are."""
    import pandas as pd

    def taken(values: Any) -> Any:
        return pd.arrays.ArrowExtensionArray(_take(values.array.__arrow_array__(), rows))

    in_arrow = [at for at, dtype in enumerate(frame.dtypes) if isinstance(dtype, pd.ArrowDtype)]
    rest = frame.copy(deep=False)
    for at in in_arrow:
        rest.isetitem(at, np.zeros(len(frame), bool))
    result = rest.take(rows.astype(np.intp))
    for at in in_arrow:
        result.isetitem(at, taken(frame.iloc[:, at]))
    if isinstance(frame.index.dtype, pd.ArrowDtype):
        result.index = pd.Index(taken(frame.index), name=frame.index.name)
    return result


def _pandas_key(name: Any, values: Any) -> Any:
    """Turns a series or an index into an Arrow column of the same values."""
    import pandas as pd
    import pyarrow as pa

    if isinstance(values.dtype, pd.CategoricalDtype):
        codes, categories = values.array.codes, _pandas_key(name, values.dtype.categories)
        return pa.DictionaryArray.from_arrays(codes, pa.chunked_array(categories).combine_chunks(), mask=codes < 0)
    try:
        if values.dtype != object:
            return pa.array(values)
        # pyarrow would convert a mixture of classes to the first one, which may change a value.
        objects, is_null = values.to_numpy(), np.asarray(values.isna())
        classes = set(map(type, objects[~is_null]))
        if all(map(_is_number, classes)):
            return pa.array(np.where(is_null, np.nan, objects).astype(np.float64))
        if classes == {uuid.UUID}:
            return pa.array([None if null else it.bytes for it, null in zip(objects, is_null, strict=True)])
        if classes <= {str, bytes, np.str_, np.bytes_} or classes == {datetime.date}:
            return pa.array(objects, pa.date32() if datetime.date in classes else pa.large_binary(), mask=is_null)
    except (pa.ArrowException, TypeError, OverflowError, UnicodeError) as error:
        raise unsupported_key(name, values.dtype) from error
    raise unsupported_key(name, f"object ({', '.join(sorted(each.__name__ for each in classes))})")


def _is_number(kind: type) -> bool:
    return kind in (bool, int, float, decimal.Decimal) or (
        issubclass(kind, np.generic) and np.dtype(kind).kind in "biuf"
    )


_LIBRARIES = (("pyarrow", "Table", _PyArrow()), ("polars", "DataFrame", _Polars()), ("pandas", "DataFrame", _Pandas()))


def library_of(table: object) -> Library:
    for module, name, library in _LIBRARIES:
        if isinstance(table, getattr(sys.modules.get(module), name, ())):
            return library
    raise TypeError(f"Expected a pyarrow Table, or a DataFrame of Polars or pandas, but found {type(table)}.")


def concat(tables: list[Any]) -> Any:
    """Merges pieces that the extension has declined to merge."""
    library, *others = set(map(library_of, tables))
    if others:
        raise TypeError("These pieces are tables of different libraries. Have every map return the same kind.")
    return library.concat(tables)


def unsupported_key(name: object, kind: object) -> UnsupportedError:
    return UnsupportedError(
        f"The key {name!r} has the type {kind}, which cannot be hashed. Cast it to numbers, strings, dates or times, "
        "or give each row's partition to by_row()."
    )
