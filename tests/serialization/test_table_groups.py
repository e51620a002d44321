"""Small tables are packed, and are encoded and decoded in groups. Each must come back as its library would cut it."""

import pickle
from itertools import pairwise

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from hypothesis import assume, given
from hypothesis import strategies as st

import treadle
from support import ON_RAY, frames
from support.frames import assert_same, generated
from support.metrics import stored_bytes
from support.tasks import echo

if ON_RAY:
    pytest.skip("treadle_only: they follow our own encoding", allow_module_level=True)

pytestmark = pytest.mark.usefixtures("job")

PIECES = 20
VALUES = frames.VALUES | {
    "arrow tables of one chunk": frames.arrow_tables(frames.arrow_arrays),
    "polars frames of one chunk": frames.polars_chunks().map(lambda value: pl.DataFrame(value).rechunk()),
}


def returned(values):
    return treadle.get(echo.options(num_returns=len(values)).remote(values))


def assert_all_same(copies, values):
    for copy, value in zip(copies, values, strict=True):
        assert_same(copy, value)


@pytest.mark.parametrize("library", VALUES)
def test_the_slices_of_a_generated_value_come_back_as_the_library_cuts_them(library):
    def cut(value, seed):
        spans = np.sort(np.random.default_rng(seed).integers(len(value) + 1, size=(PIECES, 2))).tolist()
        return [getattr(value, "iloc", value)[start:end] for start, end in spans]

    remote_cut = treadle.remote(num_returns=PIECES)(cut)

    @generated
    @given(VALUES[library], st.integers(0, 99))
    def check(value, seed):
        assume(not library.startswith("arrow") or frames.is_valid(value))
        copies = treadle.get(remote_cut.remote(value, seed))
        assert_all_same(copies, cut(value, seed))
        assert_same(treadle.get(treadle.put(copies[-1])), copies[-1])

    check()


@pytest.mark.parametrize("width", [1, 2, 3, 4, 8, 16, 32])
def test_numbers_come_back_whichever_of_their_bytes_vary(width):
    random, columns = np.random.default_rng(width), []
    for start in range(width):
        for end in range(start, width + 1):
            values = np.tile(random.integers(256, size=width, dtype=np.uint8), (37, 1))
            values[:, start:end] = random.integers(256, size=(37, end - start))
            columns.append(pa.Array.from_buffers(pa.binary(width), 37, [None, pa.py_buffer(values)]))
    assert_all_same(returned(columns), columns)


def test_only_the_bytes_that_vary_are_stored():
    before = stored_bytes()
    table = pa.table({"a": np.arange(120_000) % 256 + 2**60})
    treadle.wait([ref := treadle.put(table)])
    assert stored_bytes() - before < table.nbytes / 2
    assert_same(treadle.get(ref), table)


def test_slices_on_both_sides_of_every_limit_of_size_come_back():
    rows = np.arange(150_000)
    text = pa.array(rows * 10 ** (rows % 12), mask=rows % 1000 == 0).cast(pa.string())
    table = pa.table({"row": rows, "odd": rows % 2 == 1, "text": text, "view": text.cast(pa.string_view())})
    spans = list(pairwise(np.cumsum([0, *[3, 0, 200] * 100, 2000, 9000, 70_000, *[1] * 20]).tolist()))
    for whole in (table, pl.from_arrow(table), table.drop_columns("view").to_pandas()):
        cut = treadle.remote(num_returns=len(spans))(lambda whole: [whole[start:end] for start, end in spans])
        assert_all_same(treadle.get(cut.remote(whole)), [whole[start:end] for start, end in spans])


def dictionary_of(*words):
    return pa.table({"a": pa.DictionaryArray.from_arrays([0], list(words))})


FRAME = pd.DataFrame({"a": [1, 2, 3], "b": list("xyz"), "c": pd.Categorical([7, 5, 7])})
DAYS = FRAME.set_axis(pd.date_range("2020", periods=3))
ODD_ONES = {
    "arrow metadata": [pa.table({"a": [1]}, metadata={"unit": unit}) for unit in "ms"],
    "arrow names without rows": [pa.table({"a": [1]}), pa.table({"b": [1]})[:0]],
    "arrow dictionaries": [dictionary_of("x", "y"), dictionary_of("y", "x")],
    "polars names": [pl.DataFrame({name: [1]}) for name in "ab"],
    "polars order": [pl.DataFrame({"a": [1], "b": [2]}).select(*names) for names in ("ab", "ba")],
    "polars names without rows": [pl.DataFrame({"a": [1]}), pl.DataFrame({"b": [1]})[:0]],
    "polars nulls": [pl.DataFrame({"a": [value]}) for value in (1, None)],
    "polars lists of nulls": [pl.DataFrame({"a": [value]}) for value in ([1], [])],
    "polars decimals": [pl.Series([1]).cast(pl.Decimal(digits, 2)).to_frame() for digits in (5, 6)],
    "polars structs": [pl.DataFrame({"a": [{"b": value}]}) for value in (1, None)],
    "polars zones": [pl.Series([1], dtype=pl.Datetime("us", zone)).to_frame() for zone in ("UTC", "Asia/Tokyo")],
    "polars categories": [pl.Series([word], dtype=pl.Categorical).to_frame() for word in "xy"],
    "pandas labels": [FRAME, FRAME.rename(columns={"a": "z"})],
    "pandas name of the labels": [FRAME, FRAME.rename_axis(columns="z")],
    "pandas name of the index": [FRAME.rename_axis(1), FRAME.rename_axis(True)],
    "pandas names": [FRAME["a"].rename(1), FRAME["a"].rename(True)],
    "pandas objects": [FRAME[["a"]], FRAME[["a"]].astype(str).astype(object)],
    "pandas widths": [FRAME[["a"]], FRAME[["a"]].astype("int8")],
    "pandas categories": [FRAME, FRAME.assign(c=FRAME["c"].cat.as_ordered())],
    "pandas flags": [FRAME, FRAME.set_flags(allows_duplicate_labels=False)],
    "pandas frequency": [DAYS.take([1, 0, 2]), DAYS],
}


@pytest.mark.parametrize(("usual", "odd"), ODD_ONES.values(), ids=ODD_ONES)
def test_a_table_that_differs_from_its_neighbours_stays_different(usual, odd):
    values = [*[usual] * PIECES, odd, *[usual] * PIECES]
    assert_all_same(returned(values), values)


def test_a_table_keeps_its_chunks_among_others():
    table = pa.table({"a": [0.1]})
    assert returned([*[table] * PIECES, pa.concat_tables([table] * 3)])[-1]["a"].num_chunks == 3


@pytest.mark.parametrize(
    "convert",
    [pa.table, pa.record_batch, pl.DataFrame, lambda columns: pa.table(columns).to_pandas(types_mapper=pd.ArrowDtype)],
    ids=["table", "batch", "polars", "pandas"],
)
def test_a_table_that_is_read_among_others_has_the_buffers_that_it_has_alone(convert):
    def columns(row):
        numbers = pa.array([row, None, 1][: row % 4], pa.int64())
        types = [pa.int8(), pa.bool_(), pa.float64(), pa.decimal128(30, 2), pa.timestamp("us", "UTC"), pa.time64("ns")]
        names = pa.array([f"customer number {number}" for number in numbers], pa.string())
        return {str(kind): numbers.cast(kind) for kind in types} | {"name": names, "bytes": names.cast(pa.binary())}

    def buffers(value):
        chunks = [chunk for column in pa.table(value).columns for chunk in column.chunks]
        return [(chunk.offset, [bytes(buffer or b"") for buffer in chunk.buffers()]) for chunk in chunks]

    refs = [treadle.put(convert(columns(row))) for row in range(50)]
    assert [buffers(value) for value in treadle.get(refs)] == [buffers(treadle.get(ref)) for ref in refs]


def test_the_values_of_a_list_that_was_read_with_others_are_its_own():
    tables = [pa.table({"a": pa.array([[row, row]], pa.list_(pa.int8(), 2))}) for row in range(PIECES)]
    assert returned(tables)[7]["a"].chunk(0).values.to_pylist() == [7, 7]


def test_the_nested_columns_of_a_polars_frame_are_its_own():
    lists = returned([pl.DataFrame({"a": [[row, row]]}) for row in range(PIECES)])
    assert lists[7]["a"].to_arrow().values.to_pylist() == [7, 7]
    structs = returned([pl.DataFrame({"a": [{"b": row}, None, {"b": None}]}) for row in range(PIECES)])
    assert structs[7].to_arrow()["a"].to_pylist() == [{"b": 7}, None, {"b": None}]


def test_a_table_of_string_views_is_written_without_its_neighbours_strings():
    batches = [
        pa.record_batch([pa.array([f"customer number {row}"], pa.string_view())], ["a"]) for row in range(PIECES)
    ]
    assert returned(batches)[7].serialize().to_pybytes().count(b"customer") == 1


def test_the_tables_of_a_stream_do_not_depend_on_which_of_them_arrived_together():
    refs = [treadle.put(pa.table({"a": [row]})) for row in range(PIECES)]
    last_pickle = treadle.remote(lambda tables: pickle.dumps(list(tables)[-1]))
    among_others, alone = treadle.get([last_pickle.remote(treadle.stream(some)) for some in (refs, refs[-1:])])
    assert among_others == alone


def test_changing_one_polars_series_changes_no_other():
    copies = returned([pl.Series([1, 2])] * PIECES)
    copies[3][0] = -1
    assert [copy[0] for copy in copies] == [1, 1, 1, -1, *[1] * (PIECES - 4)]


def test_frames_that_were_read_together_can_be_joined():
    assert_same(pd.concat(returned([FRAME] * PIECES)), pd.concat([FRAME] * PIECES))


def test_changing_one_pandas_frame_changes_no_other():
    changed, *others = returned([FRAME] * PIECES)
    changed.iloc[0] = -1, "changed", 5
    categories = changed["c"].cat.categories
    changed.columns.name = changed.index.name = categories.name = changed.attrs["note"] = "changed"
    np.add.at(np.asarray(categories), [0], 1)
    changed.insert(0, "new", 0)
    del changed["b"]
    assert changed.iloc[0].tolist() == [0, -1, 6]
    for other in (*others, *returned([FRAME] * PIECES)):
        assert_same(other, FRAME)


def strings_of(kinds, rows, seed):
    """They differ only in their lengths, in a trailing NUL, or far from their start."""
    words = [["\0" * n, f"{n}", f"a string that is longer than a word {n}"][n % 3] for n in range(kinds)]
    random = np.random.default_rng(seed)
    return pa.array(words).take(pa.array(random.integers(kinds, size=rows), mask=random.random(rows) < seed % 2 / 10))


@pytest.mark.parametrize("kind", [pa.string(), pa.large_binary(), pa.string_view()], ids=str)
def test_strings_in_each_packed_form_come_back_alone_and_merged(kind):
    from treadle import tables

    shapes = [(kinds, rows) for kinds in (1, 2, 3, 4, 5, 16, 17, 255, 256, 257, 900) for rows in (127, 131, 4001)]
    columns = [strings_of(*shape, seed) for seed, shape in enumerate(shapes)]
    columns.append(pa.array([np.random.default_rng(row).bytes(9).hex() for row in range(2000)]))
    values = [pa.table({"text": column.cast(kind)})[1:] for column in columns]
    refs = list(map(treadle.put, values))
    assert_all_same(treadle.get(refs), values)
    assert treadle.get(echo.remote(tables.merged(refs))).equals(pa.concat_tables(values))


def test_strings_take_less_room_only_where_they_repeat():
    def size_of(strings):
        ref = treadle.remote(lambda: pa.table({"text": strings})).remote()
        treadle.get(ref)
        return treadle._native.place_of(ref)[0]

    random = np.random.default_rng(0)
    assert size_of(pa.array(["website", "mobile app"]).take(random.integers(2, size=40_000))) < 40_000 / 8 + 200
    assert size_of([f"https://example.com/customers/{it}" for it in random.integers(10**6, size=10_000)]) < 150_000
    assert 200_000 < size_of([random.bytes(20) for _ in range(10_000)]) < 200_200


def test_chunks_that_share_a_dictionary_store_it_once():
    def made(shares_memory):
        words = [np.random.default_rng(it).bytes(20).hex() for it in range(5000)]
        shared = pa.array(words)
        chunks = [(pa.array([it, None], pa.int16()), shared if shares_memory else pa.array(words)) for it in range(20)]
        return pa.table(
            {"word": pa.chunked_array([pa.DictionaryArray.from_arrays(*it, ordered=True) for it in chunks])}
        )

    refs = [treadle.remote(made).remote(shares_memory) for shares_memory in (True, False)]
    assert_all_same(treadle.get(refs), [made(True)] * 2)
    (size,) = {treadle._native.place_of(ref)[0] for ref in refs}
    assert size < 1.1 * made(True)["word"].chunk(0).dictionary.nbytes
    zeros = pa.chunked_array([pa.array([it]).dictionary_encode() for it in (0.0, -0.0)])
    assert str(treadle.get(echo.remote(zeros)).to_pylist()) == "[0.0, -0.0]"
