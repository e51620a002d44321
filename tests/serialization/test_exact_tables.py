"""A table that was read gives the answers that the original gives, and belongs to its reader alone."""

import ctypes
import datetime
import decimal
import io

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import treadle
from support import MIB
from support.tasks import echo, on

pytestmark = [pytest.mark.usefixtures("job"), pytest.mark.treadle_only("they follow our own encoding")]


def copies_of(value):
    """Returns the value as it is read alone, inside another value, and after a task has returned it."""
    return [treadle.get(treadle.put(value)), treadle.get(treadle.put([value]))[0], treadle.get(echo.remote(value))]


def test_the_codes_of_a_categorical_keep_their_width():
    names = [f"k{number:03}" for number in range(200)]
    renamed = pd.Series(names, dtype="category")[:6].cat.set_categories(list("abcdef"), rename=True)
    missing = pd.DataFrame({"key": pd.Categorical([None, None], categories=names), "cents": [1, 2]})
    grouped = missing.groupby("key", observed=True, dropna=False, as_index=False).sum()["key"]
    for series in (renamed, grouped, pd.Series(range(6), index=renamed)):
        for copy in copies_of(series):
            assert repr(list(copy.items())) == repr(list(series.items()))


@pytest.mark.parametrize("inner", [pl.Categorical(), pl.Enum(["a", "b", "c"])], ids=["categorical", "enum"])
def test_chunks_of_polars_lists_of_categories_keep_their_rows(inner):
    parts = [pl.Series("tags", rows, pl.List(inner)) for rows in ([[], None, []], [["a"], ["b", "c"]])]
    series = pl.concat(parts, rechunk=False)
    assert [copy.to_list() for copy in copies_of(series)] == [series.to_list()] * 3


@pytest.mark.parametrize("labels", [[2021, 2019, 2020], range(3, 0, -1), pd.Index(list("cab"), dtype=object)], ids=repr)
def test_frames_with_one_schema_share_no_labels_or_categories(labels):
    frame = pd.DataFrame({"a": [1], "b": [2], "c": pd.Categorical([7], [7, 5])}).set_axis(labels, axis=1)
    ref = treadle.put(frame)
    earlier, meddled = treadle.get(ref), treadle.get(treadle.put(frame))
    categories = meddled.iloc[:, 2].cat.categories
    categories.name = "meddled"
    for index in (meddled.columns, categories):
        np.add.at(np.asarray(index), [0], np.asarray(index)[1:2])
    for copy in (earlier, treadle.get(ref)):
        pd.testing.assert_frame_equal(copy, frame)
        assert np.asarray(copy.columns).tolist() == list(labels)


@pytest.mark.parametrize("under_mask", [0, 1])
def test_nullable_integers_divide_as_they_did(under_mask):
    steps = pd.arrays.IntegerArray(np.array([7, under_mask]), np.array([False, True]))
    frame = pd.DataFrame({"ns": [1_700_000_000_123_456_789] * 2, "step": steps})
    for copy in copies_of(frame):
        pd.testing.assert_series_equal(copy.ns // copy.step, frame.ns // frame.step, check_exact=True)


@pytest.mark.parametrize("order", "CF")
def test_floats_add_up_as_they_did(order):
    frame = pd.DataFrame(np.random.default_rng(0).random((1000, 20)).copy(order), copy=False)
    for copy in copies_of(frame):
        assert [copy.sum(axis=axis).tolist() for axis in (0, 1)] == [frame.sum(axis=axis).tolist() for axis in (0, 1)]


ARROW_COLUMNS = {
    "dictionary of dates": pa.array([datetime.date(2020, 1, 1)] * 2).dictionary_encode(),
    "dictionary of decimals": pa.array([decimal.Decimal("1.50")] * 2).dictionary_encode(),
    "union": pa.UnionArray.from_sparse(pa.array([0, 1], pa.int8()), [pa.array([1, 2]), pa.array(["a", "b"])]),
}


@pytest.mark.parametrize("column", ARROW_COLUMNS.values(), ids=ARROW_COLUMNS)
def test_a_frame_backed_by_arrow_can_be_read(column):
    frame = pa.table({"c": column}).to_pandas(types_mapper=pd.ArrowDtype)
    for copy in copies_of(frame):
        assert (copy["c"].dtype, copy["c"].tolist()) == (frame["c"].dtype, column.to_pylist())


def changeable_frames(rows):
    plain = pd.DataFrame({"n": np.arange(rows)})
    columns = {
        "plain": plain,
        "nullable": plain.astype("Int64"),
        "zoned": plain.assign(n=pd.to_datetime(plain.n, utc=True)),
        "categorical": (plain % 2).astype(pd.CategoricalDtype([0, 1], ordered=True)),
        "intervals": plain.assign(n=pd.arrays.IntervalArray.from_breaks(np.arange(rows + 1))),
    }
    for frame in columns.values():
        yield frame
        yield frame.set_axis(pd.date_range("2020", periods=rows, freq="s"))
        yield frame.set_axis(pd.MultiIndex.from_arrays([plain.n % 2, plain.n]))
        yield frame.assign(tags=[["x"]] * rows)


@pytest.mark.parametrize("rows", [3, MIB // 8 + 1])
def test_every_pandas_frame_can_be_changed_and_only_that_frame_changes(rows):
    for frame in changeable_frames(rows):
        alone, inside = treadle.put(frame), treadle.put([frame, frame["n"]])
        for copy in (treadle.get(alone), (pair := treadle.get(inside))[0]):
            if frame["n"].dtype == "Int64":
                pd.testing.assert_series_equal(copy["n"].cumsum(), frame["n"].copy().cumsum())
            copy.iloc[0, 0] = frame.iloc[1, 0]
            assert copy.iloc[0, 0] == frame.iloc[1, 0]
        assert pair[1].iloc[0] == treadle.get(alone).iloc[0, 0] == treadle.get(inside)[0].iloc[0, 0] == frame.iloc[0, 0]
        pair[1].iloc[2] = frame.iloc[1, 0]
        assert pair[0].iloc[2, 0] == frame.iloc[2, 0]


def add_anyway(array, index):
    """Writes as native code may, without looking at the array's flags."""
    ctypes.c_double.from_address(array[index:].ctypes.data).value += 1
    assert array[index] == 1


HOLDERS = {
    "array": (lambda array: array, lambda value: value),
    "dict": (lambda array: {"a": array}, lambda value: value["a"]),
    "arrow": (lambda array: pa.table({"a": array}), lambda value: value["a"].to_numpy()),
    "polars": (lambda array: [pl.Series(array)], lambda value: value[0].to_numpy()),
    "pandas": (lambda array: pd.Series(array), lambda value: value.to_numpy()),
}


@pytest.mark.parametrize("length", [5, 20_000, MIB])
@pytest.mark.parametrize(("wrap", "unwrap"), HOLDERS.values(), ids=HOLDERS)
def test_a_write_that_ignores_the_read_only_flag_changes_only_that_readers_array(wrap, unwrap, length):
    @treadle.remote(max_retries=0)
    def meddle(first, second, refs):
        third = treadle.get(refs[0])
        add_anyway(unwrap(first), 0)
        add_anyway(unwrap(treadle.get(refs[0])), 2)
        own = treadle.put(wrap(np.zeros(length)))
        add_anyway(unwrap(treadle.get(own)), 2)
        return [unwrap(value).any() for value in (second, third, treadle.get(refs[0]), treadle.get(own))]

    for ref in (treadle.put(wrap(np.zeros(length))), on("b", treadle.remote(lambda: wrap(np.zeros(length)))).remote()):
        assert treadle.get(on("b", meddle).remote(ref, ref, [ref])) == [False] * 4
        add_anyway(unwrap(treadle.get(ref)), 0)
        assert not unwrap(treadle.get(ref)).any()


def test_a_map_column_from_parquet_is_pickled_with_its_nulls_counted():
    """Before its release 26, pyarrow aborts the process that loads a map whose keys have not been counted."""
    from treadle._serialization import tables

    file = io.BytesIO()
    pq.write_table(pa.table({"tags": pa.array([[("a", 1)], None], pa.map_(pa.string(), pa.int64()))}), file)
    table = pq.read_table(file)

    def counts(data):
        return [data[2], *(count for child in data[5] for count in counts(child))]

    assert counts(tables._reduce_pyarrow(table["tags"].chunk(0))[1][0]) == [1, 0, 0, 0]
    assert [copy.to_pylist() for copy in copies_of(table)] == [table.to_pylist()] * 3


def test_an_older_polars_is_given_no_categories_through_arrow(monkeypatch):
    monkeypatch.setattr(pl, "__version__", "1.30.0")
    frame = pl.DataFrame({"key": [1, 1], "tag": pl.Series(["a", "b"], dtype=pl.Enum(["a", "b"]))})
    assert treadle._native.table_buffers(frame["key"])
    for value in (frame[:0], frame.group_by("key").agg("tag")):
        assert treadle._native.table_buffers(value) is None
        assert treadle.get(treadle.put(value)).equals(value)


def test_a_much_older_polars_is_given_nothing_through_arrow(monkeypatch):
    monkeypatch.setattr(pl, "__version__", "1.9.0")
    frame = pl.DataFrame({"flat": [1, 2], "nested": [{"a": {"x": 1}}, {"a": None}]})[1:]
    assert [treadle._native.table_buffers(value) for value in (frame, *frame)] == [None] * 3
    assert treadle.get(treadle.put(frame)).equals(frame)


@pytest.mark.parametrize(
    ("writer", "reader", "dtype"),
    [
        ("2.2.0", "1.31.0", pl.Enum(["b", "a"])),
        ("2.2.0", "1.31.0", pl.List(pl.Categorical)),
        ("2.2.0", "1.9.0", pl.String),
        ("1.31.0", "2.2.0", pl.Categorical),
    ],
    ids=str,
)
def test_a_column_that_the_readers_polars_might_change_is_refused(monkeypatch, writer, reader, dtype):
    series = pl.Series(f"for {reader}", [["a"]] if dtype == pl.List else ["a"], dtype)
    monkeypatch.setattr(pl, "__version__", writer)
    saved = [treadle.put(value) for value in (series, series.to_frame(), [series])]
    monkeypatch.setattr(pl, "__version__", reader)
    for ref in saved:
        with pytest.raises(treadle.exceptions.SerializationError, match="another release of Polars"):
            treadle.get(ref)


def test_an_older_pandas_refuses_the_frames_of_a_newer_one(monkeypatch):
    from treadle._serialization import pandas_frames

    saved = [treadle.put(pd.DataFrame({"a": column})) for column in ([1], [["pickled"]])]
    monkeypatch.setattr(pd, "__version__", "2.2.3")
    monkeypatch.setattr(pandas_frames, "_IS_SUPPORTED", False)
    for ref in saved:
        with pytest.raises(treadle.exceptions.SerializationError, match="another release of pandas"):
            treadle.get(ref)


def test_an_arrow_type_that_the_reader_does_not_know_is_refused():
    """No release has a decimal of 24 bits, as pyarrow 16 has none of 32."""
    [stored] = treadle._native.table_buffers(pa.array([], pa.decimal32(5, 2)))
    with pytest.raises(treadle.exceptions.SerializationError, match="same pyarrow"):
        treadle._native.restore_table(bytes(stored).replace(b"d:5,2,32", b"d:5,2,24"))


def test_a_column_that_polars_own_pickle_would_change_is_refused(monkeypatch):
    """Polars 1.30 loses the categories of some nested columns, and 1.38 an extension type that is not registered."""
    series = pl.Series([1], dtype=pl.Int128)
    saved, load = treadle.put(series), pl.Series.__setstate__
    monkeypatch.setattr(pl.Series, "__setstate__", lambda self, _: load(self, pl.Series([1]).__getstate__()))
    subclass = type("Subclass", (pl.DataFrame,), {})
    for value in (series, series.to_frame(), subclass(series)):
        with pytest.raises(treadle.exceptions.SerializationError, match="cannot give back this column of Int128"):
            treadle.put(value)
    with pytest.raises(treadle.exceptions.SerializationError, match="cannot give back this column of Int128"):
        treadle.get(saved)


def test_a_decimal_of_an_older_polars_is_not_given_a_precision_by_arrow():
    from treadle._serialization import tables

    dtype = pl.Decimal(38, 1)
    assert tables.polars_survives_arrow(["a"], [pl.List(dtype)])
    dtype.precision = None
    assert not tables.polars_survives_arrow(["a"], [pl.List(dtype)])


def test_a_polars_column_that_is_saved_can_be_read():
    series = pl.Series("empty", [[], None, []], dtype=pl.Array(pl.Int8, 0))
    for column in (series, series.to_frame().to_struct("nested")):
        assert treadle.get(treadle.put(column)).equals(column, check_dtypes=True, check_names=True)


def test_pandas_does_not_take_two_frames_labels_for_one_index():
    frames = treadle.get([treadle.put(pd.DataFrame({"a": [number]})) for number in range(2)])
    frames[0].columns.name = "first"
    assert pd.concat(frames).columns.name is None


@pytest.mark.parametrize("kind", ["integer", "block"])
def test_sparse_columns_can_be_added(kind):
    columns = {"a": [0, 1, 0, 2], "b": [3, 0, 0, 4]}
    frame = pd.DataFrame({name: pd.arrays.SparseArray(values, kind=kind) for name, values in columns.items()})
    for copy in copies_of(frame):
        assert (copy.a + copy.b).tolist() == [3, 1, 0, 6]
