"""The parts of the scheduler for Dask that need no cluster: planning a graph, and cutting a frame into pieces."""

import datetime
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from dask._task_spec import Task, TaskRef
from pandas.testing import assert_frame_equal

from treadle._dask import pieces
from treadle._dask.plan import plan

pytestmark = pytest.mark.treadle_only("tests Treadle's own scheduler for Dask")


def stages_of(sources, outputs):
    graph = {key: Task(key, print, *map(TaskRef, inputs)) for key, inputs in sources.items()}
    return {frozenset(node.key for node in stage.nodes) for stage in plan(graph, outputs)}


def test_a_chain_is_one_stage_and_independent_branches_are_not():
    sources = {"a": "", "b": "a", "c": "", "d": "bc", "e": "d", "unused": "a"}
    assert stages_of(sources, ["e"]) == {frozenset("ab"), frozenset("c"), frozenset("de")}
    assert stages_of(sources, ["a", "b"]) == {frozenset("a"), frozenset("b")}


def test_the_nodes_of_one_chunk_are_one_stage():
    layers = {"read": [], "left": ["read"], "right": ["read"], "both": ["left", "right"]}
    sources = {(name, index): [(it, index) for it in inputs] for name, inputs in layers.items() for index in (0, 1)}
    expected = {frozenset((name, index) for name in layers) for index in (0, 1)}
    assert stages_of(sources, [("both", 0), ("both", 1)]) == expected


def test_a_cycle_is_reported():
    with pytest.raises(RuntimeError, match="cycle"):
        stages_of({"a": "b", "b": "a"}, ["a"])


def objects(*values):
    return pd.Series(values, dtype=object)


THROUGH_ARROW = {
    "integers": pd.Series([1, 2, 2**64 - 1], dtype="uint64"),
    "floats": pd.Series([1.5, np.nan, -np.inf], dtype="float32"),
    "truths": pd.Series([True, False, True]),
    "times": pd.Series(["2020-01-01", None, "1900-01-01"], dtype="datetime64[ms]"),
    "zoned": pd.Series(["2020-01-01", None, "1990-01-01"], dtype="datetime64[ns, Europe/Oslo]"),
    "durations": pd.Series([1, None, -3], dtype="timedelta64[s]"),
    "masked": pd.Series([1, None, 2**60 + 1], dtype="Int64"),
    "masked truths": pd.Series([True, None, False], dtype="boolean"),
    "str": pd.Series(["grå", None, ""], dtype="str"),
    "string": pd.Series(["grå", None, ""], dtype="string[pyarrow]"),
    "arrow": pd.Series([[1], None, []], dtype=pd.ArrowDtype(pa.list_(pa.int8()))),
    "categories": pd.Series(pd.Categorical(["a", None, "b"], ["b", "unused", "a"], ordered=True)),
    "texts": objects("grå", None, ""),
    "dates": objects(datetime.date(1, 1, 1), None, datetime.date(2020, 2, 29)),
    "decimals": objects(Decimal("1.50"), None, Decimal("-20.00")),
    "nothing": objects(None, None, None),
}
AS_FRAMES = {
    "mixed": objects("a", 1, np.nan),
    "uneven decimals": objects(Decimal("1.5"), Decimal("1.50"), Decimal("NaN")),
    "tiny decimals": objects(Decimal("1E-50"), Decimal("2E-50"), Decimal("3E-50")),
    "surrogates": objects("\ud800", "a", "b"),
    "complex": pd.Series([1j, 2, 3]),
    "periods": pd.Series(pd.period_range("2020", periods=3, freq="M")),
}
COLUMNS = THROUGH_ARROW | AS_FRAMES
# pandas cannot index by these, or infers another dtype when it concatenates such indexes.
UNFIT_FOR_AN_INDEX = ("arrow", "mixed", "surrogates", "uneven decimals")


def shuffled(frames, meta, ignore_index=False):
    """Shuffles the frames, and returns four new partitions and the pieces that they were made from."""
    layout = pieces.Layout(meta, "_partitions", ignore_index)
    rows = [pieces.split(frame, range(4), layout, index == 0) for index, frame in enumerate(frames)]
    exchange = dict(enumerate(zip(*rows, strict=True)))
    return [pieces.gather(exchange, index, layout) for index in range(4)], [piece for row in rows for piece in row]


def assert_same(actual, expected):
    assert_frame_equal(actual, expected, check_exact=True)
    assert repr(actual.to_numpy().tolist()) == repr(expected.to_numpy().tolist())


@pytest.mark.parametrize(
    ("name", "index"),
    [(name, None) for name in COLUMNS]
    + [(name, index) for name in COLUMNS if name not in UNFIT_FOR_AN_INDEX for index in ("value", ["value", "row"])],
    ids=str,
)
def test_a_shuffle_keeps_every_value_its_dtype_and_its_order(name, index):
    frame = pd.DataFrame({"value": COLUMNS[name], "row": [0, 1, 2], "_partitions": [2, 0, 2]})
    frame = frame.set_index(index) if index else frame
    parts, cut = shuffled([frame, frame.iloc[:0], frame], frame.iloc[:0])
    for number, part in enumerate(parts):
        assert_same(part, frame.iloc[2 * np.flatnonzero(frame._partitions == number).tolist()])
    if not index:
        kinds = {type(piece) for piece in cut if piece is None or len(piece)}
        assert kinds == {type(None), pa.Table if name in THROUGH_ARROW else pd.DataFrame}


@pytest.mark.parametrize("levels", [[1, 2], [1, 0]], ids=str)
def test_a_shuffle_keeps_the_levels_of_an_index_whose_names_are_numbers(levels):
    frame = pd.DataFrame({0: [5, 6], 1: [10, 11], 2: [100, 101], "_partitions": 0}).set_index(levels)
    parts, _ = shuffled([frame], frame.iloc[:0])
    assert list(parts[0].index) == list(frame.index) and parts[0].index.names == levels


@pytest.mark.parametrize(("first", "dtype"), [(2**60 + 1, "int64"), (2**63 + 1, "uint64")])
def test_a_shuffle_keeps_large_integers_in_a_level_that_lacks_a_value(first, dtype):
    levels = [np.array([first, first + 2], dtype), list("abcde")]
    frame = pd.DataFrame({"_partitions": 0}, pd.MultiIndex(levels, [[0, 1, -1, 0, 1], range(5)]))
    [part, *_], _ = shuffled([frame.iloc[:3], frame.iloc[3:]], frame.iloc[:0])
    assert part.index.levels[0].dtype == dtype and part.index.codes[0][2] == -1
    assert list(part.index.delete(2)) == list(frame.index.delete(2))


def test_partitions_whose_dtypes_are_not_the_expected_ones_are_concatenated_as_by_pandas():
    columns = [[1, 2], [0.5, np.nan], pd.array([3, None], "Int8"), pd.array([4, None], "Int64"), objects(5, "six")]
    frames = [pd.DataFrame({"value": column, "_partitions": 1}) for column in columns]
    for count in range(1, len(frames) + 1):
        parts, _ = shuffled(frames[:count], frames[0].iloc[:0], ignore_index=True)
        assert_same(parts[1], pd.concat(frames[:count], ignore_index=True))
        parts[1].iloc[0, 0] = 7


def test_categories_in_another_order_keep_their_values():
    frames = [pd.DataFrame({"value": pd.Categorical(["a"], list(order)), "_partitions": 0}) for order in ("ab", "ba")]
    parts, _ = shuffled(frames, frames[0].iloc[:0])
    assert parts[0].value.tolist() == ["a", "a"]
