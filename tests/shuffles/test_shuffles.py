"""A shuffle of `treadle.tables` gives what the libraries' own slices and concatenation give."""

import sys
from itertools import pairwise

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from hypothesis import given
from hypothesis import strategies as st

import treadle
from support import ON_RAY, frames
from support.tasks import echo

if ON_RAY:
    pytest.skip("treadle_only: Ray has no such module", allow_module_level=True)

from treadle import _native, tables

pytestmark = pytest.mark.usefixtures("job")

LIBRARIES = pytest.mark.parametrize("make", [pa.table, pl.DataFrame, pd.DataFrame], ids=["pyarrow", "polars", "pandas"])
CONCAT = {pa.Table: pa.concat_tables, pl.DataFrame: pl.concat, pd.DataFrame: pd.concat}
by_key, by_row, by_bounds = map(treadle.remote, (tables.by_key, tables.by_row, tables.by_bounds))


def concat(pieces):
    return CONCAT[type(pieces[0])](pieces)


def rows_of(table, rows):
    if isinstance(table, pd.DataFrame):
        return table.take(rows)
    return concat([table.slice(0, 0), *(table.slice(row, 1) for row in rows.tolist())])


def assert_same(found, expected):
    assert type(found) is type(expected)
    if isinstance(expected, pd.DataFrame):
        # `take` infers an index's frequency from all the rows that it is given at once.
        pd.testing.assert_frame_equal(found, expected, check_exact=True, check_freq=False, check_column_type=True)
        assert found.attrs == expected.attrs
    elif isinstance(expected, pl.DataFrame):
        assert (found.schema, found.rows()) == (expected.schema, expected.rows())
    else:
        found.validate(full=True)
        assert found.schema.equals(expected.schema, check_metadata=True)
        # pyarrow's `take` unifies the dictionaries of a column's chunks, which `equals` counts as a difference.
        for column, wanted in zip(found.columns, expected.columns, strict=True):
            assert column.equals(wanted) or column.to_pylist() == wanted.to_pylist()


def sales(make, rows=1000, seed=0):
    keys = np.random.default_rng(seed).integers(100, size=rows)
    return make({"key": keys, "row": np.arange(rows) / 2, "name": [f"customer number {key}" for key in keys]})


def as_frame(value):
    return value.to_frame() if isinstance(value, pd.Series | pl.Series) else value


GENERATED = {
    "pyarrow": frames.arrow_tables(),
    "polars": frames.polars_chunks().map(as_frame),
    "pandas": frames.pandas_values().map(as_frame),
}


@pytest.mark.parametrize("library", GENERATED)
@frames.generated
@given(data=st.data())
def test_a_table_of_any_types_is_cut_and_merged_as_its_library_would(library, data):
    table, count = data.draw(GENERATED[library]), data.draw(st.integers(1, 3))
    choices = st.lists(st.integers(0, count - 1), min_size=len(table), max_size=len(table))
    shuffle, maps = tables.Shuffle(count), data.draw(st.lists(choices, min_size=1, max_size=3))
    for partitions in maps:
        shuffle.map(by_row, table, partitions, count)
    for index, partition in enumerate(shuffle):
        expected = [rows_of(table, np.flatnonzero(np.equal(partitions, index))) for partitions in maps]
        for piece, rows in zip(treadle.get(list(partition)), expected, strict=True):
            assert_same(piece, rows)
        assert_same(treadle.get(echo.remote(tables.merged(partition))), concat(expected))


@LIBRARIES
@pytest.mark.parametrize(("rows", "count"), [(0, 3), (5, 40), (1000, 1), (1000, 7), (150_000, 2)])
def test_each_row_reaches_the_partition_of_its_key_in_order(make, rows, count):
    parts, shuffle = [sales(make, rows, seed) for seed in range(3)], tables.Shuffle(count)
    for part in parts:
        shuffle.map(by_key, part, "key", count=count)
    whole = concat(parts)
    partitions = tables.partition_of(whole, "key", count)
    for index, found in enumerate(treadle.get([echo.remote(tables.merged(partition)) for partition in shuffle])):
        wanted = partitions == index
        assert_same(found, whole.take(np.flatnonzero(wanted)) if make is pd.DataFrame else whole.filter(wanted))


@pytest.mark.parametrize("kind", ["string", "large_binary"])
@pytest.mark.parametrize("share_of_nulls", [0, 0.2])
@pytest.mark.parametrize("mean_length", [4, 30])
def test_strings_of_every_length_keep_to_their_own_rows(kind, share_of_nulls, mean_length):
    random = np.random.default_rng(0)
    words = [random.bytes(length).hex()[: length - 1] for length in random.geometric(1 / mean_length, 5000)]
    table = pa.table({"word": pa.array(words, kind, mask=random.random(len(words)) < share_of_nulls)})[7:]
    for count in (1, 30, 3000):
        partitions = random.integers(count, size=len(table))
        found = pa.concat_tables(tables.by_row(table, partitions, count))
        assert_same(found, table.take(np.argsort(partitions, kind="stable")))


@LIBRARIES
def test_a_plain_task_may_return_bounds_and_any_refs_may_be_merged(make):
    table, bounds = sales(make), [0, 0, 10, 10, 1000]
    refs = by_bounds.options(num_returns=4).remote(table, bounds)
    pieces = [table[start:end] for start, end in pairwise(bounds)]
    for stored, local, expected in zip(treadle.get(refs), tables.by_bounds(table, bounds), pieces, strict=True):
        assert_same(stored, expected)
        assert_same(local, expected)
    assert_same(treadle.get(echo.remote(tables.merged(refs))), concat(pieces))
    assert_same(treadle.get(echo.remote(tables.merged([treadle.put(table), *refs]))), concat([table, *pieces]))


@LIBRARIES
def test_batches_are_the_merged_table_in_bounded_parts(make):
    @treadle.remote
    def split(number):
        return tables.by_bounds(make({"map": np.full(50_000, number)}), [0, 0, 50_000])

    @treadle.remote
    def read(batches):
        return [np.asarray(batch["map"])[::50_000].tolist() for batch in batches]

    shuffle, maps = tables.Shuffle(2), list(range(50))
    for number in maps:
        shuffle.map(split, number)
    assert treadle.get(read.remote(tables.batches(shuffle[0]))) == [[]]
    size = 21 if make is pd.DataFrame else 41  # A frame's index is as large as its column.
    for pieces in (shuffle[1], list(shuffle[1])):
        assert treadle.get(read.remote(tables.batches(pieces))) == [maps[at : at + size] for at in maps[::size]]


@LIBRARIES
def test_no_piece_becomes_a_python_object_or_a_ref(make):
    class Unsliceable(tables.Partitioned):
        __iter__ = None

    @treadle.remote
    def split(table):
        cut = tables.by_key(table, "key", 2000)
        return Unsliceable(cut.table, cut.bounds)

    @treadle.remote
    def chunks(table):
        return table.n_chunks() if make is pl.DataFrame else pa.table(table)["name"].num_chunks

    shuffle, table = tables.Shuffle(2000), treadle.put(sales(make))
    shuffle.map(split, table)
    before = sys.getallocatedblocks()
    for _ in range(20):
        shuffle.map(split, table)
    assert sys.getallocatedblocks() - before < 2000
    filled = tables.partition_of(sales(make), "key", 2000)[0]
    assert treadle.get(chunks.remote(tables.merged(shuffle[filled]))) == 1


def test_tables_before_a_merged_argument_stay_apart_from_it():
    refs = by_bounds.options(num_returns=20).remote(sales(pa.table, 20), range(21))
    sizes = treadle.remote(lambda *args: list(map(len, args)))
    assert treadle.get(sizes.remote(*refs[:9], tables.merged(refs[9:19]), refs[19])) == [1] * 9 + [10, 1]


def test_merged_arguments_keep_their_places_among_others():
    @treadle.remote
    class Stage:
        def split(self, rows):
            return tables.by_bounds(sales(pa.table, rows), [0, 1, rows])

        async def sizes(self, *args, **kwargs):
            return list(map(len, args)), {name: len(value) for name, value in kwargs.items()}

    stage, shuffle, ref = Stage.remote(), tables.Shuffle(2), treadle.put("abc")
    for rows in (10, 20):
        shuffle.map(stage.split, rows)
    first, rest = map(tables.merged, shuffle)
    found = stage.sizes.remote(ref, first, rest, "a", ref, last=tables.merged(shuffle[-1][1:]), other=ref)
    assert treadle.get(found) == ([3, 2, 28, 1, 3], {"last": 19, "other": 3})


DIFFERING = {
    "pyarrow types": [pa.table({"a": [1, 2]}), pa.table({"a": ["x", "y"]})],
    "pyarrow metadata": [pa.table({"a": [1, 2]}, metadata={"from": name}) for name in "xy"],
    "pyarrow dictionaries": [pa.table({"a": pa.array(list(words)).dictionary_encode()}) for words in ("xy", "yz")],
    "polars types": [pl.DataFrame({"a": [1, 2]}), pl.DataFrame({"a": ["x", "y"]})],
    "polars categories": [pl.DataFrame({"a": list(words)}, {"a": pl.Categorical}) for words in ("xy", "zy")],
    "polars enums": [pl.DataFrame({"a": list(words)}, {"a": pl.Enum(list(words))}) for words in ("xy", "yx")],
    "pandas types": [pd.DataFrame({"a": [1, 2]}), pd.DataFrame({"a": [0.5, None]})],
    "pandas units": [pd.DataFrame({"a": np.array([1, 2], f"M8[{unit}]")}) for unit in ("s", "ms")],
    "pandas columns": [pd.DataFrame({"a": [1, 2]}), pd.DataFrame({"b": [3, 4]})],
    "pandas categories": [pd.DataFrame({"a": list(words)}, dtype="category") for words in ("xy", "yz")],
    "pandas orders": [pd.DataFrame({"a": pd.Categorical(["x", "y"], list(words))}) for words in ("xy", "yx")],
    "pandas indexes": [pd.DataFrame({"a": [1, 2]}, pd.Index([5, 3], name=name)) for name in "xy"],
}


@pytest.mark.parametrize("parts", DIFFERING.values(), ids=DIFFERING)
def test_maps_whose_schemas_differ_give_what_the_library_gives_or_raises(parts):
    merged = echo.remote(tables.merged([by_row.remote(part, [0, 0], 1) for part in parts]))
    try:
        expected = concat(parts)
    except (pa.ArrowInvalid, pl.exceptions.PolarsError) as error:
        with pytest.raises(type(error)):
            treadle.get(merged)
    else:
        assert_same(treadle.get(merged), expected)


def test_a_reducer_may_change_its_frame_and_no_other_reader_sees_that():
    @treadle.remote
    def clear(frame):
        before = frame["row"].sum()
        frame.iloc[:, 1] = 0.0
        return before, frame["row"].sum()

    for rows in (10, 200_000):
        pieces = tables.merged([by_key.remote(sales(pd.DataFrame, rows), "key", 1)])
        assert [treadle.get(clear.remote(pieces)) for _ in range(2)] == [(rows * (rows - 1) / 4, 0)] * 2


def test_bad_input_is_refused_with_advice():
    table = sales(pa.table, 3)
    for error, words, call in [
        (TypeError, "Expected a pyarrow Table", lambda: tables.by_key([1], "key", 2)),
        (KeyError, "absent", lambda: tables.by_key(table, "absent", 2)),
        (TypeError, "a list of names", lambda: tables.by_key(table, {"key", "name"}, 2)),
        (TypeError, "Pass its partitions", lambda: echo.remote(tables.Shuffle(2))),
        (ValueError, "at least one key", lambda: tables.by_key(table, [], 2)),
        (ValueError, "from 1 to", lambda: tables.by_key(table, "key", 0)),
        (ValueError, "from 1 to", lambda: tables.Shuffle(2**40)),
        (ValueError, "one for each row", lambda: tables.by_row(table, [0], 2)),
        (ValueError, "from 0 to 1", lambda: tables.by_row(table, [0, 1, 2**32], 2)),
        (ValueError, "from 0 to 1", lambda: tables.by_row(table, [0, 1, -1], 2)),
        (TypeError, "no nulls", lambda: tables.by_row(table, pa.array([0, 1, None]), 2)),
        (ValueError, "must start at 0", lambda: tables.by_bounds(table, [0, 2])),
        (ValueError, "must start at 0", lambda: tables.by_bounds(table, [0, 2, 1, 3])),
        (ValueError, "at least one piece", lambda: tables.merged([])),
        (TypeError, "must be ObjectRefs", lambda: tables.merged([table])),
        (TypeError, "whole argument", lambda: echo.remote([tables.merged([treadle.put(table)])])),
        (TypeError, "remote function", lambda: tables.Shuffle(2).map(len)),
        (ValueError, "num_returns=1, but it returned 2", lambda: treadle.get(by_key.remote(table, "key", 2))),
    ]:
        with pytest.raises(error, match=words):
            call()
    for other, words in [(sales(pl.DataFrame), "different libraries"), (7, "Expected a pyarrow Table")]:
        with pytest.raises(TypeError, match=words):
            treadle.get(echo.remote(tables.merged([treadle.put(table), treadle.put(other)])))


def test_record_batches_and_arrays_are_refused_and_never_merged_in_part():
    column = pa.array(np.arange(150_000))
    for piece in (column, pa.record_batch([column], ["a"])):
        refs = [treadle.put(piece)] * 2
        for result in (echo.remote(tables.merged(refs)), treadle.remote(lambda it: [*it]).remote(tables.batches(refs))):
            with pytest.raises(TypeError, match="Expected a pyarrow Table"):
                treadle.get(result)


def test_a_map_that_the_partitions_would_lack_is_refused():
    shuffle = tables.Shuffle(2)
    shuffle.map(by_key, sales(pa.table), "key", 2)
    assert len(shuffle[0]) == 1
    with pytest.raises(ValueError, match="Submit every map first"):
        shuffle.map(by_key, sales(pa.table), "key", 2)


def test_a_maps_error_reaches_the_reducers():
    shuffle = tables.Shuffle(2)
    shuffle.map(by_key, pa.table({"key": [[1]]}), "key", 2)
    with pytest.raises(treadle.exceptions.UnsupportedError):
        treadle.get(echo.remote(tables.merged(shuffle[1])))


def test_refs_and_reducers_outlive_their_shuffle():
    shuffle = tables.Shuffle(3)
    shuffle.map(by_bounds, sales(pa.table, 60_000), [0, 10_000, 30_000, 60_000])
    refs = [shuffle[0][0], echo.remote(tables.merged(shuffle[1])), *treadle.get(echo.remote(shuffle[2]))]
    del shuffle
    assert list(map(len, treadle.get(refs))) == [10_000, 20_000, 30_000]


@LIBRARIES
def test_pieces_on_both_sides_of_every_limit_of_size_are_merged(make):
    numbers = np.arange(700_000)
    table = make({"row": numbers, "text": pa.array(numbers << 30, mask=numbers % 7 == 0).cast("string").to_pandas()})
    for bounds in ([0, 10, 60_000, 280_000, 500_000, len(numbers)], [0, 10, 60_000, 280_000, 280_000, len(numbers)]):
        pieces = by_bounds.options(num_returns=5).remote(table, bounds)
        assert_same(treadle.get(echo.remote(tables.merged(pieces))), table)
        assert_same(concat(treadle.get(pieces)), table)


def test_pieces_of_a_few_mib_are_packed_unless_their_rows_share_their_strings():
    @treadle.remote(num_returns=2)
    def halves(shares):
        rows = np.zeros(1000, int) if shares else np.arange(1_000_000) % 256
        table = pl.DataFrame({"text": ["x" * 8000]})[rows] if shares else pl.DataFrame({"row": rows})
        return tables.by_bounds(table, [0, len(rows) // 2, len(rows)])

    pieces = [*halves.remote(False), *halves.remote(True)]
    assert [len(piece) for piece in treadle.get(pieces)] == [500_000, 500_000, 500, 500]
    assert max(_native.size_with_contents(piece)[0] for piece in pieces) < 1_000_000
