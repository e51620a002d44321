"""Generated columns keep their rows through every way of storing, cutting and merging a table.

Each is compared as plain Python rows, because a library's own kernels may be what is wrong.
"""

import datetime as dt
import random
from decimal import Decimal
from itertools import accumulate, chain

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from support import ON_RAY

if ON_RAY:
    pytest.skip("treadle_only: Ray has no such module", allow_module_level=True)

import treadle
from treadle import tables

pytestmark = pytest.mark.usefixtures("job")

PARTITIONS = 3
LEAVES = [
    (pa.int64(), int),
    (pa.float32(), float),
    (pa.bool_(), lambda number: number % 3 == 0),
    (pa.string(), str),
    (pa.string_view(), lambda number: str(number) * (number % 9)),
    (pa.binary(2), lambda number: number.to_bytes(2)),
    (pa.decimal128(9, 2), Decimal),
    (pa.date32(), lambda number: dt.date.fromordinal(730_000 + number)),
    (pa.dictionary(pa.int32(), pa.string()), lambda number: str(number % 7)),
]
IN_POLARS = ["fixed", "list", "large", "struct"]
NESTS = [*IN_POLARS, "view", "map", "tensor", "opaque", "dense", "sparse", "runs"]


def array_of(chance, nests, leaf, rows, has_nulls):
    """Makes a slice, whose children at each depth are slices too."""
    start = chance.choice([0, 1, 3, 9])
    count = start + rows + chance.choice([0, 2])
    nulls = [has_nulls and chance.random() < 0.2 for _ in range(count)]
    if not nests:
        return pa.array([None if null else leaf[1](chance.randrange(9999)) for null in nulls], leaf[0])[start:][:rows]

    def child(length):
        return array_of(chance, nests[1:], leaf, length, has_nulls and chance.random() < 0.7)

    mask = pa.array(nulls) if any(nulls) else None
    sizes = [chance.randrange(3) for _ in range(count)]
    ends = [0, *accumulate(sizes)]
    offsets, numbers = pa.array(ends, pa.int32()), pa.array(range(count), pa.int32())
    codes = pa.array([size % 2 for size in sizes], pa.int8())
    match nests[0]:
        case "fixed":
            whole = pa.FixedSizeListArray.from_arrays(child(2 * count), 2, mask=mask)
        case "list":
            whole = pa.ListArray.from_arrays(offsets, child(ends[-1]), mask=mask)
        case "large":
            whole = pa.LargeListArray.from_arrays(ends, child(ends[-1]), mask=mask)
        case "view":
            whole = pa.ListViewArray.from_arrays(ends[-2::-1], sizes[::-1], child(ends[-1]), mask=mask)
        case "struct":
            whole = pa.StructArray.from_arrays([child(count), numbers], ["a", "b"], mask=mask)
        case "map":
            whole = pa.MapArray.from_arrays(offsets, pa.array(range(ends[-1]), pa.int32()), child(ends[-1]), mask=mask)
        case "tensor":
            storage = pa.FixedSizeListArray.from_arrays(child(2 * count), 2, mask=mask)
            whole = pa.fixed_shape_tensor(storage.type.value_type, [1, 2]).wrap_array(storage)
        case "opaque":
            storage = child(count)
            storage = getattr(storage, "storage", storage)
            whole = pa.opaque(storage.type, "name", "vendor").wrap_array(storage)
        case "dense":
            whole = pa.UnionArray.from_dense(codes, numbers, [child(count), numbers])
        case "sparse":
            whole = pa.UnionArray.from_sparse(codes, [child(count), numbers])
        case "runs":
            whole = pa.RunEndEncodedArray.from_arrays(pa.array(range(2, 2 * count + 2, 2), pa.int32()), child(count))
    return whole.slice(start, rows)


def generated(library, outer, seed):
    """Yields tables with every kind of nesting inside the outer one, each with its description."""
    inner = IN_POLARS if library == "polars" else NESTS
    for nests in ([], [outer], *([outer, it] for it in inner), *([outer, "fixed", it] for it in inner)):
        for has_nulls in (False, True):
            chance = random.Random(name := f"{seed} {outer} {nests} {has_nulls}")
            # Kernels have shortcuts for one chunk of numbers without nulls.
            leaf = chance.choice(LEAVES if has_nulls or seed else LEAVES[:2])
            lengths = chance.choice([[12], [5, 0, 7]]) if has_nulls or seed else [12]
            column = pa.chunked_array([array_of(chance, nests, leaf, rows, has_nulls) for rows in lengths])
            table = pa.table({"id": range(12), "value": column})
            if library == "polars":
                table = pl.from_arrow(table, rechunk=False)
            elif library == "pandas":
                table = pd.DataFrame({"id": range(12), "value": pd.arrays.ArrowExtensionArray(column)})
                # A column of objects makes pandas itself cut the frame.
                yield f"{name} {column.type} with objects", table.assign(other=1j)[2:]
            yield f"{name} {column.type}", table[2:]


def rows_of(table):
    if isinstance(table, pd.DataFrame):
        return list(zip(table["id"], table["value"].array.__arrow_array__().to_pylist(), strict=True))
    return table.rows() if isinstance(table, pl.DataFrame) else [tuple(row.values()) for row in table.to_pylist()]


def check(table):
    rows = rows_of(table)
    assert rows_of(treadle.get(treadle.put(table))) == rows
    assert rows_of(treadle.get(treadle.put({"inside": table}))["inside"]) == rows
    homes = tables.partition_of(table, "id", PARTITIONS)
    by_key = [[row for row, home in zip(rows, homes, strict=True) if home == it] for it in range(PARTITIONS)]
    assert list(map(rows_of, tables.by_key(table, "id", PARTITIONS))) == by_key
    return by_key, [rows[:3], rows[3:4], rows[4:]]


@treadle.remote
class Cutter:
    """Makes the same tables itself, since one that is passed to it is no longer a slice."""

    def __init__(self, *case):
        self.tables = dict(generated(*case))

    def echo(self, table):
        return table

    @treadle.method(num_returns=PARTITIONS)
    def cut(self, name, way):
        table = self.tables[name]
        if way == "key":
            return tables.by_key(table, "id", PARTITIONS)
        return tables.by_bounds(table, [0, 3, 4, 10]) if way == "bounds" else [table[:3], table[3:4], table[4:]]


CASES = [(library, outer) for library in ("pyarrow", "pandas") for outer in NESTS] + [
    ("polars", it) for it in IN_POLARS
]


@pytest.mark.parametrize("seed", [0])
@pytest.mark.parametrize(("library", "outer"), CASES)
def test_every_row_keeps_its_values(library, outer, seed):
    cutter = Cutter.remote(library, outer, seed)
    for name, table in generated(library, outer, seed):
        print(name)
        by_key, by_bounds = check(table)
        for way, expected in (("key", by_key), ("bounds", by_bounds), ("slices", by_bounds)):
            pieces = cutter.cut.remote(name, way)
            assert list(map(rows_of, treadle.get(pieces))) == expected, way
            assert rows_of(treadle.get(cutter.echo.remote(tables.merged(pieces)))) == [*chain(*expected)], way
