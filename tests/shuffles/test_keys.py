"""Equal keys get the same partition whatever their type or library, and a key that is not understood is refused."""

import datetime as dt
import struct
import uuid
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from hypothesis import given
from hypothesis import strategies as st

from support import ON_RAY, frames

if ON_RAY:
    pytest.skip("treadle_only: Ray has no such module", allow_module_level=True)

import treadle
from treadle import tables
from treadle.exceptions import UnsupportedError

MANY = 1 << 24
INTEGERS = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
UNITS = ["s", "ms", "us", "ns"]


def partitions(column, count=MANY):
    table = column.to_frame("key") if isinstance(column, pd.Series | pl.Series) else pa.table({"key": column})
    return tables.partition_of(table, "key", count).tolist()


def in_every_form(column):
    yield column
    yield pa.chunked_array([column[:1], column[1:1], column[1:]])
    yield pa.DictionaryArray.from_arrays(pa.array(range(len(column)), pa.int8()), column)
    yield pd.Series(pd.arrays.ArrowExtensionArray(column))
    yield column.to_pandas()
    if column.type != pa.float16():
        yield column.to_pandas().astype("category")
    if column.type != pa.float16() and not pa.types.is_decimal256(column.type):
        yield pl.Series(column)


def as_types(values, types):
    return [pa.array(values).cast(kind) for kind in types]


DECIMALS = [
    pa.decimal32(5, 2),
    pa.decimal64(18, 15),
    pa.decimal128(38, 3),
    pa.decimal128(38, 30),
    pa.decimal256(70, 60),
]
STRINGS = ["string", "large_string", "string_view", "binary", "large_binary", "binary_view"]
DAYS = [dt.datetime(1969, 12, 31), dt.datetime(2024, 2, 29), None]
ZONES = [None, "UTC", "Asia/Tokyo"]
EQUAL_COLUMNS = {
    "whole numbers": as_types([0, 1, 100, None], [*INTEGERS, "float16", "float32", "float64"])
    + as_types([Decimal(0), Decimal(1), Decimal(100), None], DECIMALS),
    "negative numbers": as_types([-1, -128], [*INTEGERS[:4], "float32"]),
    "booleans": as_types([True, False, None], ["bool", "int8", "float64"]),
    "fractions": [pa.array([0.1, -2.75, None]), *as_types([Decimal("0.1"), Decimal("-2.75"), None], DECIMALS)],
    "large numbers": [pa.array([2**63, 2**64 - 1], "uint64"), pa.array([2.0**63, 2.0**64])],
    "strings": as_types(["", "grå", "longer than twelve bytes", None], STRINGS),
    "fixed strings": as_types([b"abc", b"a\0c", None], ["string", pa.binary(3)]),
    "moments": as_types(DAYS, ["date32", "date64", *(pa.timestamp(unit, zone) for unit in UNITS for zone in ZONES)]),
    "durations": as_types([dt.timedelta(seconds=-1), dt.timedelta(days=9), None], map(pa.duration, UNITS)),
    "nulls": as_types([None], ["null", "int8", "float32", "string", "timestamp[s]"]),
}


@pytest.mark.parametrize("columns", EQUAL_COLUMNS.values(), ids=EQUAL_COLUMNS)
def test_equal_keys_meet_and_others_do_not(columns):
    expected = partitions(columns[0])
    assert len(set(expected)) == len(columns[0])
    for column in columns:
        for form in in_every_form(column):
            assert partitions(form) == expected, form


def test_times_of_day_meet():
    times = [dt.time(0, 0, 1), dt.time(23, 59), None]
    columns = [*as_types(times, ["time32[s]", "time32[ms]", "time64[us]", "time64[ns]"]), pl.Series(times)]
    assert len({tuple(partitions(column)) for column in columns}) == 1


def test_the_libraries_own_types_meet():
    words, numbers = ["b", None, "a"], [1, None, 0]
    for kind in ("str", "string[python]", "string[pyarrow]", object, pd.CategoricalDtype(["unused", "a", "b"])):
        assert partitions(pd.Series(words, dtype=kind)) == partitions(pa.array(words))
    for kind in (pl.Categorical, pl.Enum(["unused", "a", "b"])):
        assert partitions(pl.Series(words, dtype=kind)) == partitions(pa.array(words))
    for kind in ("UInt8", "Float32", "boolean", object):
        assert partitions(pd.Series(numbers, dtype=kind)) == partitions(pa.array(numbers))
    mixed = pd.Series([True, 2, 3.5, Decimal("0.1"), np.int8(5), 2**70, pd.NA, pd.NaT], dtype=object)
    assert partitions(mixed) == partitions(pa.array([1, 2, 3.5, 0.1, 5, 2.0**70, None, None]))


def test_wide_numbers_uuids_and_numpys_strings_meet_their_plain_forms():
    for kind, numbers in (pl.Int128, [-1, 2**100 + 1]), (pl.UInt128, [3, 2**127]), (pl.Float16, [0.5, -3]):
        assert partitions(pl.Series([*numbers, None], dtype=kind)) == partitions([*map(float, numbers), None])
    assert partitions(pd.Series([*np.array(["Leeds", "grå"]), None], dtype=object)) == partitions(
        ["Leeds", "grå", None]
    )
    one = uuid.UUID(int=7)
    as_arrow = pa.array([one.bytes, None], pa.uuid())
    for form in as_arrow, pd.Series([one, None]), pd.Series(pd.arrays.ArrowExtensionArray(as_arrow)):
        assert partitions(form) == partitions([one.bytes, None])


@pytest.mark.parametrize(("count", "seed"), [(2, 0), (7, 0), (32, 0), (16, 1)])
def test_another_count_or_seed_spreads_the_rows_of_one_partition(count, seed):
    partition = list(tables.by_key(pa.table({"key": np.arange(1_000_000)}), "key", 16))[3]
    sizes = [len(piece) for piece in tables.by_key(partition, "key", count, seed=seed)]
    assert max(sizes) < 1.2 * min(sizes)


def test_zeros_meet_and_so_do_nulls_and_every_nan():
    other_nan = struct.unpack("d", struct.pack("Q", 0xFFF8_0000_0000_0123))[0]
    found = partitions(pa.array([0.0, -0.0, np.nan, other_nan, None]))
    assert found == partitions(pa.array([0, 0, None, None, None]))
    assert partitions(pa.array(np.array([7, 8]), mask=np.array([True, False])))[0] == found[-1]


@frames.generated
@given(st.integers(-(10**20), 10**20), st.integers(-3, 20), st.integers(0, 15))
def test_a_decimal_meets_its_nearest_float_at_any_scale(digits, scale, zeros):
    def stored(digits, scale):
        buffer = pa.py_buffer(digits.to_bytes(16, "little", signed=True))
        return pa.Array.from_buffers(pa.decimal128(38, scale), 1, [None, buffer])

    nearest = partitions(pa.array([float(Decimal(digits).scaleb(-scale))]))
    assert partitions(stored(digits, scale)) == partitions(stored(digits * 10**zeros, scale + zeros)) == nearest


def test_several_keys_meet_across_libraries_and_may_be_levels_of_an_index():
    columns = {"a": [1, 2, 1, None], "b": [2, 1, None, 1], "c": list("wxyz")}
    expected = tables.partition_of(pa.table(columns), ["a", "b"], MANY).tolist()
    assert len(set(expected)) == 4
    for table in (pl.DataFrame(columns), pd.DataFrame(columns), pd.DataFrame(columns).set_index(["c", "b"])):
        assert tables.partition_of(table, ["a", "b"], MANY).tolist() == expected


@pytest.mark.parametrize("step", [1, 64, 1000, 2**32, 2**46])
@pytest.mark.parametrize("kind", ["int64", "string", "timestamp[ns]"])
def test_regular_keys_are_spread_evenly(step, kind):
    rows = np.bincount(partitions(pa.array(np.arange(64_000) * step).cast(kind), 64), minlength=64)
    assert 850 < rows.min() <= rows.max() < 1150


UNPROVED = [
    pa.array([[1]]),
    pa.array([{"a": 1}]),
    pa.array([], pa.list_(pa.int8())),
    pa.array([(1, 2, 3)], pa.month_day_nano_interval()),
    pa.array(["{}"], pa.json_()),
    pl.Series([[1]]),
    pl.Series([object()], dtype=pl.Object),
    *map(pd.Series, ([1, "1"], [(1, 2)], [1j], [pd.Period("2020")], [pd.Interval(0, 1)], [10**400, None])),
    pd.Series([pd.Period("2020")], dtype="category"),
    pd.Series([dt.date(2020, 1, 1), dt.datetime(2020, 1, 1, 9)]),
    pd.Series(["\ud800"], dtype=object),
    pd.Series([1.0], dtype="Sparse"),
]


@pytest.mark.parametrize("column", UNPROVED)
def test_any_other_key_is_refused(column):
    with pytest.raises(UnsupportedError, match=r"The key 'key' has the type .* by_row"):
        partitions(column)


def test_a_column_may_have_categories_that_overlap():
    bands = pd.Categorical.from_codes([0, 1, 0], pd.IntervalIndex.from_breaks([0, 10, 20], closed="both"))
    frame = pd.DataFrame({"id": [1, 2, 3], "band": bands}, index=[4, 5, 7])
    with treadle.init(num_cpus=1):
        pieces = treadle.get(treadle.remote(num_returns=2)(lambda: tables.by_key(frame, "id", 2)).remote())
    pd.testing.assert_frame_equal(pd.concat(pieces).sort_index(), frame)
