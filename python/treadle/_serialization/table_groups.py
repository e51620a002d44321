"""Joins the small tables that a task returns, so that the extension exports one table and cuts it by rows.

A table is joined only if cutting gives exactly that table again. So it has the schema of the first, and its columns are
in one chunk each: chunks decide the order in which floats are added.
"""

from __future__ import annotations

import sys
from collections.abc import Callable
from typing import Any

# Copying a longer column costs more than exporting it alone.
_MOST_COLUMN_BYTES = 2048

Joined = tuple[Any, list[int | None]]
"""One table, and how many of its rows each of the given tables has. That is `None` for one that was left out."""


def join_pyarrow(tables: list[Any]) -> Joined | None:
    pa, schema = sys.modules["pyarrow"], tables[0].schema
    lengths = [table.num_rows if schema.equals(table.schema, True) else None for table in tables]
    try:
        if parts := _small_ones(tables, lengths, lambda table: table.nbytes):
            whole = pa.concat_tables(parts)
            if {column.num_chunks for column in whole.columns} == {len(parts)}:
                return whole.combine_chunks(), lengths
    except (pa.ArrowException, NotImplementedError):
        pass  # pyarrow cannot measure or join every type, nor a table on a GPU.
    return None


def join_polars(frames: list[Any]) -> Joined | None:
    pl, names = sys.modules["polars"], frames[0].columns
    # Stacking checks the names of the frames that have rows. But it takes `Null` for any type, and any decimal for any.
    types = [frame._df.dtype_strings() for frame in frames]
    if "struct" in "".join(types[0]):
        types = [frame.dtypes for frame in frames]  # This is four times slower, but only it has a struct's fields.
    lengths = [
        rows if ((rows := frame.height) or frame.columns == names) and own == types[0] else None
        for frame, own in zip(frames, types, strict=True)
    ]
    try:
        if parts := _small_ones(frames, lengths, pl.DataFrame.estimated_size):
            # `concat` and a frame's `rechunk` would each wait for one of Polars' threads to get a core.
            whole = parts[0].clone()
            for part in parts[1:]:
                whole._df.vstack_mut(part._df)
            if set(whole.n_chunks("all")) == {len(parts)}:
                return pl.DataFrame({column.name: column.rechunk() for column in whole}), lengths
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException):
        pass
    return None


def _small_ones(tables: list[Any], lengths: list[int | None], size_of: Callable[[Any], int]) -> list[Any]:
    """Returns the tables to join, and strikes out the lengths of long ones. Measuring is slow, so only one is."""
    longest = max(filter(None, lengths), default=0)
    if not longest or not (columns := (sample := tables[lengths.index(longest)]).shape[1]):
        return []
    most_rows = longest * columns * _MOST_COLUMN_BYTES // max(size_of(sample), 1)
    if longest > most_rows:
        lengths[:] = [None if rows and rows > most_rows else rows for rows in lengths]
    return [table for table, rows in zip(tables, lengths, strict=True) if rows]
