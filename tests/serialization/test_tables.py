"""The values of pyarrow, Polars and pandas come back equal, store only their rows, and always give the same bytes."""

import pickle
import subprocess
import sys

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import treadle
from support import KIB, ON_RAY, frames
from support.frames import VALUES, assert_same, generated
from support.tasks import echo, on

if ON_RAY:
    pytest.skip("treadle_only: they follow our own encoding", allow_module_level=True)

from treadle import _native
from treadle._serialization import pickling

pytestmark = pytest.mark.usefixtures("job")


each_library = pytest.mark.parametrize("library", VALUES)


def stored(value):
    """Returns the bytes of a value as they are stored inside a pickle. A table on its own is encoded the same way."""
    return pickling.dumps(value)


@each_library
def test_a_generated_value_comes_back_equal(library):
    @generated
    @given(VALUES[library])
    def check(value):
        assert_same(treadle.get(treadle.put(value)), value)
        assert_same(treadle.get(treadle.put({"inside": [value]}))["inside"][0], value)
        assert_same(pickle.loads(stored(value)), value)

    check()


@each_library
def test_the_returns_of_one_task_each_keep_their_own_schema(library):
    @settings(generated, max_examples=generated.max_examples // 4)
    @given(st.lists(VALUES[library], min_size=1, max_size=3))
    def check(values):
        values = [part for value in values for part in (value, value.head(2) if library != "arrow" else value[:2])]
        copies = treadle.get(on("a", echo, num_returns=len(values)).remote(values))
        for copy, value in zip(copies, values, strict=True):
            assert_same(copy, value)

    check()


NEARLY_EQUAL = {
    "arrow metadata": [pa.table({"a": [1]}, metadata={"unit": unit}) for unit in "ms"],
    "arrow field metadata": [pa.table([[1]], pa.schema([pa.field("a", "int8", metadata={"u": u})])) for u in "ms"],
    "arrow item names": [pa.array([[1]], pa.list_(pa.field(name, pa.int8()))) for name in ("item", "element")],
    "arrow nullability": [pa.table([[1]], pa.schema([pa.field("a", "int8", nullable)])) for nullable in (True, False)],
    "arrow classes": [pa.table({"a": [1]}), pa.record_batch({"a": [1]}), pa.array([1]), pa.chunked_array([[1]])],
    "arrow item names in a dictionary": [
        pa.DictionaryArray.from_arrays([0], pa.array([[1]], pa.list_(pa.field(name, pa.int8())))) for name in "ab"
    ],
    "arrow maps with sorted keys": [
        pa.array([[("a", [1])]], pa.map_(pa.string(), pa.list_view(pa.int8()), is_sorted))
        for is_sorted in (True, False)
    ],
    "polars enums": [pl.Series(["a"], dtype=pl.Enum(order)) for order in (["a", "b"], ["b", "a"])],
    "polars zones": [pl.Series([1], dtype=pl.Datetime("us", zone)).to_frame() for zone in (None, "UTC", "Asia/Tokyo")],
    "pandas labels": [pd.DataFrame([[1]], columns=pd.Index([label], dtype=object)) for label in (1, 1.0, True, "1")],
    "pandas names": [pd.Series([1], name=name) for name in (1, 1.0, True, None)],
    "pandas categories": [pd.Series(pd.Categorical(["a"], order)) for order in (["a", "b"], ["b", "a"])],
}


@pytest.mark.parametrize("values", NEARLY_EQUAL.values(), ids=NEARLY_EQUAL)
def test_returns_whose_schemas_nearly_agree_are_told_apart(values):
    for copy, value in zip(treadle.get(echo.options(num_returns=len(values)).remote(values)), values, strict=True):
        assert_same(copy, value)
        assert repr(copy).splitlines()[1:] == repr(value).splitlines()[1:]
        assert str(getattr(copy, "type", None)) == str(getattr(value, "type", None))


class Metres(pa.ExtensionType):
    """An extension type that is never registered with pyarrow."""

    def __init__(self):
        super().__init__(pa.float64(), "test.metres")

    def __arrow_ext_serialize__(self):
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, storage_type, serialized):
        return cls()


class PandasSubclass(pd.DataFrame):
    pass


class PolarsSubclass(pl.DataFrame):
    pass


def unusual_arrays(rows):
    numbers = pa.array(np.arange(rows))
    return {
        "extension": Metres().wrap_array(numbers.cast(pa.float64())),
        "tensor": pa.FixedShapeTensorArray.from_numpy_ndarray(np.arange(4.0 * rows).reshape(rows, 2, 2)),
        "extension in a struct": pa.StructArray.from_arrays([Metres().wrap_array(numbers.cast(pa.float64()))], ["a"]),
        "sparse union": pa.UnionArray.from_sparse(pa.array(np.arange(rows) % 2, pa.int8()), [numbers, numbers]),
        "dense union": pa.UnionArray.from_dense(pa.array(np.zeros(rows, np.int8)), numbers.cast(pa.int32()), [numbers]),
        "run ends": pa.RunEndEncodedArray.from_arrays(np.arange(1, rows + 1), numbers),
        "list view": pa.array([[row] for row in range(rows)], pa.list_view(pa.int64())),
    }


UNUSUAL = {
    **{name: pa.table({"a": array})[1:4] for name, array in unusual_arrays(5).items()},
    "arrow rows without columns": pa.table({"a": [1, 2]}).select([]),
    "arrow batch without columns": pa.record_batch({"a": [1, 2]}).select([]),
    "arrow half floats": pa.array(np.arange(3, dtype=np.float16)),
    "arrow sorted map": pa.array([[(1, 2)]], pa.map_(pa.int8(), pa.int8(), keys_sorted=True)),
    "arrow empty with a dictionary": pa.table({"a": pa.array(["x"]).dictionary_encode()})[:0],
    "pandas subclass": PandasSubclass({"a": [1]}),
    "pandas big-endian": pd.Series(np.arange(3, dtype=">i4")),
    "pandas transposed": pd.DataFrame(np.arange(6).reshape(2, 3)).T,
    "pandas unique labels": pd.DataFrame({"a": [1]}).set_flags(allows_duplicate_labels=False),
    "pandas masked nan": pd.Series(pd.arrays.FloatingArray(np.array([np.nan, 1.0]), np.array([False, True]))),
    "polars subclass": PolarsSubclass({"a": [1]}),
    "polars nul in a name": pl.DataFrame({"a\0b": [1]}),
    "polars 128 bits": pl.Series([2**100], dtype=pl.Int128),
    "polars named categories": pl.Series(["a"], dtype=pl.Categorical(pl.Categories("named"))),
    "polars constant": pl.DataFrame({"a": [1, 2]}).with_columns(b=pl.lit("long enough for a buffer")),
    "polars chunks": pl.concat([pl.DataFrame({"a": [1, 2]})] * 2, rechunk=False).with_columns(b=pl.Series(range(4))),
}


@pytest.mark.parametrize("value", UNUSUAL.values(), ids=UNUSUAL)
def test_an_unusual_value_comes_back_equal(value):
    assert_same(treadle.get(echo.remote(value)), value)


class Tagged(str):
    pass


def test_refs_and_cycles_inside_a_pandas_frame_are_kept():
    text = Tagged("text")
    text.ref = treadle.put(7)
    ref = treadle.put(pd.DataFrame({"a": pd.Series([text], dtype=object)}))
    del text
    assert treadle.get(treadle.remote(lambda frame: treadle.get(frame["a"][0].ref)).remote(ref)) == 7

    cyclic = pd.DataFrame({"a": [[]]})
    cyclic["a"][0].append(cyclic)
    copy = treadle.get(treadle.put(cyclic))
    assert copy["a"][0][0] is copy


def test_the_installed_libraries_take_the_fast_path():
    """A release of pandas or Polars that is not yet known would be pickled, correctly but slowly."""
    table = long_table(3).drop_columns("list")
    assert b"assemble" in stored(table.to_pandas())
    assert _native.table_buffers(table) and _native.table_buffers(pl.from_arrow(table))


def long_table(rows=20_000):
    text = pa.array([f"a string too long to be inside its view, {row}" for row in range(rows)])
    numbers = pa.array(np.arange(rows), mask=np.arange(rows) % 7 == 0)
    lists = pa.ListArray.from_arrays(np.arange(rows + 1, dtype=np.int32), text)
    return pa.table({"number": numbers, "text": text, "view": text.cast(pa.string_view()), "list": lists})


SLICES = {
    "table": lambda table, rows: table[rows],
    "record batch": lambda table, rows: table.to_batches()[0][rows],
    "column": lambda table, rows: table["text"][rows],
    "array": lambda table, rows: table["list"].chunk(0)[rows],
    "unusual types": lambda table, rows: pa.table(unusual_arrays(len(table)))[rows],
    "views in an extension": lambda table, rows: pa.json_(pa.string_view()).wrap_array(table["view"])[rows],
    "views in a list view": lambda table, rows: pa.ListViewArray.from_arrays(
        np.arange(len(table)), [1] * len(table), table["view"].chunk(0)
    )[rows],
    "polars strings, pickled": lambda table, rows: pl.from_arrow(table).select(pl.struct("text", n=2**100))[rows],
    "polars frame": lambda table, rows: pl.from_arrow(table)[rows],
    "polars series": lambda table, rows: pl.from_arrow(table)["text"][rows],
    "polars categories": lambda table, rows: pl.from_arrow(table)["text"].cast(pl.Categorical)[rows],
    "polars nested categories": lambda table, rows: pl.from_arrow(table)["list"].cast(pl.List(pl.Categorical))[rows],
    "polars, pickled": lambda table, rows: pl.from_arrow(table).cast({"number": pl.Int128})[rows],
    "pandas frame": lambda table, rows: table.select(["number", "text"]).to_pandas().iloc[rows],
    "pandas series": lambda table, rows: table["text"].to_pandas().iloc[rows],
    "pandas, pickled": lambda table, rows: table.select(["text", "list"]).to_pandas().iloc[rows],
}


@pytest.mark.parametrize("cut", SLICES.values(), ids=SLICES)
def test_a_slice_stores_only_its_rows(cut):
    table = long_table()
    for rows in (slice(0, 0), slice(0, 5), slice(10_001, 10_001), slice(10_001, 10_006)):
        piece = cut(table, rows)
        assert len(stored({"inside": [piece]})) < 4 * KIB


def test_the_bytes_of_an_arrow_array_depend_only_on_its_rows():
    @generated
    @given(frames.arrow_arrays())
    def check(array):
        # A dictionary is stored whole, and a string that several views share is stored once.
        if _native.table_buffers(array) and not any(word in str(array.type) for word in ("dictionary", "_view")):
            assert stored(array) == stored(pa.concat_arrays([array]))

    check()


def with_garbage(garbage):
    """Returns the same values for any `garbage`, with that byte wherever a library may leave memory uninitialised."""
    valid, junk = pa.py_buffer(bytes([0b101 | garbage << 3 & 0xFF])), bytes([garbage])
    view = b"\1\0\0\0a" + 11 * junk
    return [
        pa.Array.from_buffers(pa.int8(), 3, [valid, pa.py_buffer(b"\1" + junk + b"\3" + 13 * junk)]),
        pa.Array.from_buffers(pa.bool_(), 3, [valid, pa.py_buffer(bytes([garbage | 0b101]))]),
        pa.Array.from_buffers(pa.string_view(), 3, [valid, pa.py_buffer(view + 16 * junk + view)]),
        pa.array(np.resize(np.uint8([1, garbage]), 100 * KIB), mask=np.resize([False, True], 100 * KIB)),
    ]


def test_what_lies_under_a_null_or_past_the_last_row_is_not_stored():
    assert list(map(stored, with_garbage(0))) == list(map(stored, with_garbage(0xFF)))


@each_library
def test_another_process_with_another_history_writes_the_same_bytes(library):
    def as_result(pickled):
        """Any other pickle says which equal strings are one object, and from Python 3.12 that depends on history."""
        return [bytes(part) for part in pickling._ResultPickler(out_of_band=False).parts(pickle.loads(pickled))]

    store = treadle.remote(as_result)

    @settings(generated, max_examples=generated.max_examples // 2)
    @given(VALUES[library])
    def check(value):
        pickled = stored(value)
        repr(value)  # This fills the caches of the library's types, here and not in the worker.
        assert as_result(pickled) == treadle.get(on("b", store).remote(pickled))
        assert stored(value) == pickled

    check()


def test_a_pickled_array_is_stored_alike_whether_or_not_its_nulls_have_been_counted():
    array = pa.array([[1], None, [None]], pa.list_view(pa.int8()))[1:]
    before = stored(array)
    assert array.null_count == 1
    assert stored(array) == before


def test_polars_categories_are_stored_alike_whatever_the_process_has_seen():
    def make():
        return stored(pl.Series(["weft", None, "warp", "weft"], dtype=pl.Categorical))

    first, _earlier = make(), pl.Series(["other", "warp", "weft"], dtype=pl.Categorical)
    assert make() == first


@pytest.mark.parametrize("rows", [3, 1_000_000])
def test_a_frame_that_was_read_can_be_changed_without_changing_the_object(rows):
    numbers = np.arange(rows)
    pandas_ref, polars_ref = (treadle.put(kind({"a": numbers})) for kind in (pd.DataFrame, pl.DataFrame))
    frame, series = treadle.get(pandas_ref), treadle.get(polars_ref).drop_in_place("a")
    frame.loc[0, "a"], frame.columns.name, series[0] = -1, "renamed", -1
    frame.insert(0, "b", frame["a"])
    assert frame["a"][0] == series[0] == -1
    assert_same(treadle.get(pandas_ref), pd.DataFrame({"a": numbers}))
    assert_same(treadle.get(polars_ref), pl.DataFrame({"a": numbers}))


def test_a_generator_may_refill_the_memory_of_a_table_that_it_has_yielded():
    @treadle.remote(num_returns=2)
    def refill():
        numbers = np.zeros(100 * KIB)
        for mark in (1, 2):
            numbers[:] = mark
            yield pa.table({"a": numbers})

    assert [table["a"][0].as_py() for table in treadle.get(refill.remote())] == [1, 2]


@pytest.mark.parametrize(
    ("blocked", "making"),
    [
        (["numpy", "pandas", "polars", "pyarrow"], "import fractions; value = [fractions.Fraction(1, 3)]"),
        (["pandas", "pyarrow"], "import polars; value = polars.DataFrame({'a': ['x']})"),
        (["polars", "pyarrow"], "import pandas; value = pandas.DataFrame({'a': [1.5]})"),
        (["pandas", "polars"], "import pyarrow; value = pyarrow.table({'a': ['x']})"),
    ],
)
def test_no_library_needs_another(blocked, making, shared_cluster):
    program = f"""
import sys
class Missing:
    def find_spec(name, *_):
        if name in {blocked}:
            raise ModuleNotFoundError(name)
sys.meta_path.insert(0, Missing)
import treadle
treadle.init(address={shared_cluster.address!r})
{making}
assert repr(treadle.get(treadle.put(value))) == repr(value)
"""
    subprocess.run([sys.executable, "-c", program], check=True)
