"""Hypothesis strategies for the tables and columns of pyarrow, Polars and pandas, and how to compare them."""

import datetime as dt
import decimal
import os
import uuid

import numpy as np
import pandas as pd
import polars as pl
import polars.testing
import polars.testing.parametric
import pyarrow as pa
from hypothesis import HealthCheck, reject, settings
from hypothesis import strategies as st

# Set TABLE_EXAMPLES to search further, with fresh seeds.
_EXAMPLES = int(os.environ.get("TABLE_EXAMPLES", 0))
generated = settings(
    max_examples=_EXAMPLES or 100,
    derandomize=not _EXAMPLES,
    deadline=None,
    database=None,
    suppress_health_check=list(HealthCheck),
)

MOST_ROWS = 20
# These strings are empty, short enough to fit in the twelve bytes inside a string view, or longer than that.
TEXT = st.text(st.characters(codec="utf-8"), max_size=3) | st.text("aå\0", min_size=10, max_size=30)
NAMES = st.sampled_from(["a", "b", "", "grå", "with\0nul"])
METADATA = st.none() | st.dictionaries(st.binary(max_size=3), st.binary(max_size=3), max_size=2)
SMALL = st.integers(0, 100)
HUNDREDTHS = st.integers(-9999, 9999).map(lambda number: decimal.Decimal(number).scaleb(-2))


def _each(types, values):
    return [(kind, values) for kind in types]


_FLAT_ARROW_TYPES = [
    (pa.null(), st.none()),
    (pa.bool_(), st.booleans()),
    *_each([pa.int8(), pa.uint16(), pa.int32(), pa.uint64(), pa.date32(), pa.time32("s"), pa.time64("ns")], SMALL),
    *_each([pa.timestamp("s"), pa.timestamp("ns", "Europe/Oslo"), pa.timestamp("us", "+01:00")], SMALL),
    *_each([pa.duration("ms"), pa.float32()], SMALL),
    (pa.float64(), st.floats(allow_nan=False)),
    (pa.date64(), st.dates()),
    (pa.month_day_nano_interval(), st.tuples(SMALL, SMALL, SMALL)),
    *_each([pa.decimal32(5, 2), pa.decimal64(5, 2), pa.decimal128(5, 2), pa.decimal256(40, 2)], HUNDREDTHS),
    *_each([pa.string(), pa.large_string(), pa.string_view()], TEXT),
    *_each([pa.binary(), pa.large_binary(), pa.binary_view()], TEXT.map(str.encode)),
    (pa.binary(3), st.binary(min_size=3, max_size=3)),
    *_each([pa.dictionary(pa.int8(), pa.string()), pa.dictionary(pa.int32(), pa.string(), ordered=True)], TEXT),
]


@st.composite
def _nested_arrow_type(draw, inner):
    kind, values = draw(inner)
    field, values = pa.field(draw(NAMES), kind, metadata=draw(METADATA)), st.none() | values
    lists, pairs = st.lists(values, max_size=3), st.dictionaries(SMALL, values, max_size=3)
    choices = [
        *_each([pa.list_(field), pa.large_list(field), pa.list_view(field)], lists),
        (pa.list_(field, 2), st.lists(values, min_size=2, max_size=2)),
        (pa.map_(pa.int8(), kind), pairs.map(lambda items: list(items.items()))),
        (pa.struct([field, ("number", pa.int16())]), st.tuples(values, st.none() | SMALL)),
    ]
    return draw(st.sampled_from(choices))


ARROW_TYPES = st.recursive(st.sampled_from(_FLAT_ARROW_TYPES), _nested_arrow_type, max_leaves=3)
"""Draws an Arrow type, together with a strategy for its values."""


@st.composite
def arrow_arrays(draw, rows=None, types=ARROW_TYPES):
    """Draws an array that is a slice from the middle of a longer one."""
    (kind, values), before, after = draw(types), draw(st.integers(0, 9)), draw(st.integers(0, 2))
    rows = draw(st.integers(0, MOST_ROWS)) if rows is None else rows
    values = st.none() | values if draw(st.booleans()) else values
    length = before + rows + after
    return pa.array(draw(st.lists(values, min_size=length, max_size=length)), kind)[before : before + rows]


@st.composite
def arrow_columns(draw, rows=None):
    rows = draw(st.integers(0, MOST_ROWS)) if rows is None else rows
    kind, values = draw(ARROW_TYPES)
    bounds = [0, *sorted(draw(st.lists(st.integers(0, rows), max_size=2))), rows]
    lengths = [] if rows == 0 and draw(st.booleans()) else np.diff(bounds).tolist()
    return pa.chunked_array([draw(arrow_arrays(length, st.just((kind, values)))) for length in lengths], kind)


@st.composite
def arrow_tables(draw, columns_of=arrow_columns, build=pa.Table.from_arrays):
    columns = draw(st.lists(columns_of(draw(st.integers(0, MOST_ROWS))), max_size=4))
    fields = [pa.field(draw(NAMES), column.type, metadata=draw(METADATA)) for column in columns]
    return build(columns, schema=pa.schema(fields, draw(METADATA)))


ARROW_VALUES = (
    arrow_arrays() | arrow_columns() | arrow_tables() | arrow_tables(arrow_arrays, pa.RecordBatch.from_arrays)
)

_MOMENTS = st.none() | st.datetimes(dt.datetime(1990, 1, 1), dt.datetime(2030, 1, 1)).map(lambda at: at.replace(hour=9))
_PANDAS_TYPES = [
    *_each(["int8", "uint64", "int64", "float32", "complex128"], SMALL),
    ("float64", st.floats()),
    ("bool", st.booleans()),
    *_each(["Int32", "UInt8", "Float64", "int16[pyarrow]", pd.SparseDtype(float)], st.none() | SMALL),
    *_each(["boolean", "bool[pyarrow]"], st.none() | st.booleans()),
    *_each(["str", "string[pyarrow]", "string[python]", pd.ArrowDtype(pa.string()), "category"], st.none() | TEXT),
    (pd.CategoricalDtype(["low", "high", "unused"], ordered=True), st.sampled_from([None, "low", "high"])),
    (pd.CategoricalDtype([3, 1, 2]), st.integers(1, 3)),
    *_each(["datetime64[us]", "datetime64[ns]", "datetime64[us, Europe/Oslo]", "period[D]"], _MOMENTS),
    (pd.DatetimeTZDtype("us", dt.timezone(dt.timedelta(hours=2))), _MOMENTS),
    ("timedelta64[s]", st.none() | SMALL.map(lambda seconds: dt.timedelta(seconds=seconds))),
    (pd.ArrowDtype(pa.list_(pa.int8())), st.none() | st.lists(SMALL, max_size=2)),
    (pd.ArrowDtype(pa.decimal128(5, 2)), st.none() | HUNDREDTHS),
    (pd.ArrowDtype(pa.dictionary(pa.int8(), pa.string())), st.none() | TEXT),
    ("object", st.none() | st.lists(SMALL, max_size=2)),
    ("interval[int64, right]", SMALL.map(lambda start: pd.Interval(start, start + 1))),
    *[("object", st.none() | values) for values in (TEXT, HUNDREDTHS, st.dates(), st.booleans())],
    ("object", st.none() | st.decimals(-1, 1, places=2) | st.just(decimal.Decimal("-0.00"))),
    ("object", st.sampled_from(["1E+2", "0E+2", "-3E+2", "9" * 38 + "E+2", "9" * 39 + "E+2"]).map(decimal.Decimal)),
    ("object", st.none() | st.binary(max_size=3)),
    *_each(["float16", "Float32"], st.sampled_from([-0.0, 0.0, 0.5, np.inf, np.nan])),
    ("object", st.none() | TEXT | SMALL | st.just(uuid.UUID(int=1))),
]
_LABELS = st.sampled_from([None, "a", "b", 0, 1, 1.0, True, ("x", 1)])


@st.composite
def _pandas_values(draw, rows):
    dtype, values = draw(st.sampled_from(_PANDAS_TYPES))
    return pd.Series(draw(st.lists(values, min_size=rows, max_size=rows)), dtype=dtype)


@st.composite
def _made_by_operations(draw, rows):
    """Draws a column of a kind that pandas' operations make, and that its constructors do not."""
    numbers = np.array(draw(st.lists(st.integers(0, 2), min_size=rows, max_size=rows)), np.int64)
    mask = np.array(draw(st.lists(st.booleans(), min_size=rows, max_size=rows)), bool)
    many = pd.Categorical.from_codes(np.where(mask, -1, numbers), range(draw(st.sampled_from([200, 40_000]))))
    dictionary = draw(st.sampled_from([pa.date32(), pa.timestamp("s"), pa.float32()]))
    values = pa.array([0, 1, 2], dictionary)
    choices = [
        many.set_categories(list("abc"), rename=True),
        pd.arrays.IntegerArray(numbers, mask),
        pd.arrays.FloatingArray(numbers / 2, mask),
        pd.arrays.BooleanArray(numbers > 0, mask),
        pd.arrays.ArrowExtensionArray(pa.DictionaryArray.from_arrays(pa.array(numbers, mask=mask), values)),
    ]
    return pd.Series(choices[draw(st.integers(0, len(choices) - 1))])


def _can_be_an_index(series):
    return series.dtype != "float16" and list not in map(type, series.tolist())


@st.composite
def _pandas_indexes(draw, rows):
    choices = [
        st.just(pd.RangeIndex(rows)),
        st.just(pd.RangeIndex(3 * rows, 0, -3)),
        st.just(pd.date_range("2020-01-01", periods=rows, tz="UTC")),
        st.just(pd.Index([f"label {row}" for row in range(rows)])),
        _pandas_values(rows).filter(_can_be_an_index).map(lambda series: pd.Index(series, dtype=series.dtype)),
    ]
    if draw(st.integers(0, 9)) == 9:
        return pd.MultiIndex.from_arrays([range(rows), [row % 2 for row in range(rows)]], names=["outer", None])
    return draw(st.one_of(choices)).set_names([draw(_LABELS)])


@st.composite
def pandas_values(draw):
    """Draws a frame or a series that is a slice of a longer one."""
    rows = draw(st.integers(0, MOST_ROWS))
    columns = draw(st.lists(_pandas_values(rows) | _made_by_operations(rows), max_size=4))
    if len(columns) == 1 and draw(st.booleans()):
        value = columns[0].rename(draw(_LABELS))
    else:
        value = pd.DataFrame(dict(enumerate(columns)), index=range(rows))
        value.columns = draw(_pandas_indexes(len(columns)))
    value.index = draw(_pandas_indexes(rows))
    if draw(st.integers(0, 9)) == 9:
        value.attrs["unit"] = "metres"
    ends = st.none() | st.integers(0, rows)
    return value.iloc[draw(ends) : draw(ends) : draw(st.sampled_from([1, 1, 2, -1]))]


def frames_of_any_arrow_type():
    return arrow_columns().map(lambda column: pd.DataFrame({"value": pd.arrays.ArrowExtensionArray(column)}))


_FLAT_POLARS_TYPES = [
    (pl.Int16(), SMALL),
    (pl.Boolean(), st.booleans()),
    (pl.String(), TEXT),
    (pl.Null(), st.none()),
    (pl.Categorical(), st.sampled_from("abc")),
    (pl.Enum(["c", "b", "a", "unused"]), st.sampled_from("abc")),
]


@st.composite
def _nested_polars_type(draw, inner):
    kind, values = draw(inner)
    values = st.none() | values
    choices = [
        (pl.List(kind), st.lists(values, max_size=2)),
        (pl.Array(kind, 2), st.lists(values, min_size=2, max_size=2)),
        (pl.Struct({"field": kind, "number": pl.Int8}), st.fixed_dictionaries({"field": values, "number": SMALL})),
    ]
    return draw(st.sampled_from(choices))


@st.composite
def polars_chunks(draw):
    """Draws a series or a frame of several chunks. Some have no rows, only nulls, or only empty lists."""
    flat = st.sampled_from(_FLAT_POLARS_TYPES)
    kind, values = draw(flat | _nested_polars_type(flat) | _nested_polars_type(_nested_polars_type(flat)))
    hollow = st.sampled_from([None, []]) if kind == pl.List else st.none()
    chunks = draw(
        st.lists(st.lists(hollow, max_size=3) | st.lists(st.none() | values, max_size=3), min_size=1, max_size=3)
    )
    try:
        series = pl.concat(
            [pl.Series(draw(st.sampled_from(["a", ""])), chunk, kind) for chunk in chunks], rechunk=False
        )
        series = series[draw(st.integers(0, 2)) :]
        series.to_list()
    except (Exception, pl.exceptions.PanicException):
        reject()  # Polars cannot build every nested value from Python's objects.
    return series.to_frame() if draw(st.booleans()) else series


@st.composite
def polars_values(draw):
    value = draw(pl.testing.parametric.dataframes(max_size=MOST_ROWS) | pl.testing.parametric.series())
    return value[draw(st.integers(0, 9)) :]


VALUES = {
    "arrow": ARROW_VALUES,
    "polars": polars_values(),
    "polars chunks": polars_chunks(),
    "pandas": pandas_values(),
}


def is_valid(arrow_value):
    """Whether the value is valid. pyarrow itself builds an invalid null struct around an empty dictionary."""
    try:
        arrow_value.validate(full=True)
    except pa.ArrowInvalid:
        return False
    return True


def hidden_state(value):
    """What pandas' results depend on, and its comparisons ignore: the values under masks."""
    arrays = [value.array] if value.ndim == 1 else [column.array for _, column in value.items()]
    return [array._data.tobytes() for array in arrays if hasattr(array, "_mask")]


def assert_same(copy, value):
    assert type(copy) is type(value)
    if isinstance(value, pd.DataFrame | pd.Series):
        compare = pd.testing.assert_frame_equal if value.ndim == 2 else pd.testing.assert_series_equal
        compare(copy, value, check_exact=True, check_index_type=True)
        assert copy.attrs == value.attrs
        assert hidden_state(copy) == hidden_state(value)
        assert repr([(type(axis), axis.names) for axis in copy.axes]) == repr(
            [(type(axis), axis.names) for axis in value.axes]
        )
    elif isinstance(value, pl.DataFrame | pl.Series):
        compare = pl.testing.assert_frame_equal if isinstance(value, pl.DataFrame) else pl.testing.assert_series_equal
        compare(copy, value, check_exact=True)
    else:
        assert is_valid(copy) or not is_valid(value)  # A copy lacks the invalid rows outside a slice.
        assert copy.equals(value)
        schema = "schema" if isinstance(value, pa.Table | pa.RecordBatch) else "type"
        assert getattr(copy, schema).equals(getattr(value, schema), check_metadata=True)
