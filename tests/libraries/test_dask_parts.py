"""The parts of the scheduler for Dask that need no cluster: planning a graph, and cutting a frame into pieces."""

import datetime
import operator
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from dask._task_spec import Alias, Dict, List, Task, TaskRef, _execute_subgraph
from dask.dataframe.core import _concat
from dask.dataframe.dask_expr._shuffle import AssignPartitioningIndex
from dask.dataframe.dispatch import group_split_dispatch
from dask.dataframe.utils import clear_known_categories
from hypothesis import given, reject
from hypothesis import strategies as st
from pandas.testing import assert_frame_equal

from support import frames as generated_frames
from treadle._dask import pieces
from treadle._dask.backlog import Backlog
from treadle._dask.plan import plan
from treadle._dask.program import Program
from treadle._dask.shortcuts import faster
from treadle._serialization import pickling

pytestmark = pytest.mark.treadle_only("tests Treadle's own scheduler for Dask")


def stages_of(sources, outputs):
    graph = {key: Task(key, print, *map(TaskRef, inputs)) for key, inputs in sources.items()}
    return {frozenset(node.key for node in stage.nodes) for stage in plan(graph, outputs, {}, ())}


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


def test_a_program_gives_what_its_nodes_give_however_long_a_fused_chain_is():
    chain = [Task(f"x{number + 1}", operator.add, TaskRef(f"x{number}"), 1) for number in range(3000)]
    last = Task("last", dict, Dict(first=Alias("x0")), both=List(TaskRef("x3000"), TaskRef("x0")))
    program = Program.of([Task.fuse(*chain), last], ["x0"])
    assert program.run([5]) == {"first": 5, "both": [3005, 5]}


def backlog_of(sources, finished):
    backlog = Backlog(limit=2)
    for key, inputs in sources.items():
        backlog.add(key, inputs, is_root=not inputs)
    for key in finished:
        backlog.finish(key)
    return backlog


def test_unread_chunks_fill_the_backlog_however_far_they_are_from_a_root():
    sources = {"a": "", "b": "a", "c": "b", "x": "", "y": "x", "z": "y"}
    for finished in ("", "ax", "axby", "byax"):
        assert backlog_of(sources, finished).is_full()
    assert not backlog_of(sources, "axbyc").is_full()
    assert backlog_of({"slow": "", "a": "", "x": "", "b": ["a", "slow"], "y": ["x", "slow"]}, "ax").is_full()


def test_one_wide_stage_or_one_shared_chunk_does_not_fill_the_backlog():
    assert not backlog_of({"a": "", "b": "", "c": "", "sum": "abc"}, "abc").is_full()
    assert not backlog_of({"a": "", "x": "a", "y": "a", "z": "a"}, "a").is_full()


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
    "negative zeros": objects(Decimal("1.50"), Decimal("-0.00"), Decimal("0.00")),
    "surrogates": objects("\ud800", "a", "b"),
    "complex": pd.Series([1j, 2, 3]),
    "periods": pd.Series(pd.period_range("2020", periods=3, freq="M")),
}
COLUMNS = THROUGH_ARROW | AS_FRAMES
# pandas cannot index by these, or infers another dtype when it concatenates such indexes.
UNFIT_FOR_AN_INDEX = ("arrow", "mixed", "negative zeros", "surrogates", "uneven decimals")


def shuffled(frames, meta, ignore_index=False):
    """Shuffles the frames, and returns four new partitions and the pieces that they were made from."""
    layout = pieces.Layout(meta, "_partitions", ignore_index)
    count = 4 + layout.shares_categories
    rows = [list(pieces.split(count, frame, range(4), layout, index == 0)) for index, frame in enumerate(frames)]
    exchange = dict(enumerate(zip(*rows, strict=True)))
    parts = [pieces.gather(exchange, index, layout, *range(4, len(exchange))) for index in range(4)]
    return parts, [piece for row in rows for piece in row[:4]]


def assert_same(actual, expected):
    assert actual.dtypes.tolist() == expected.dtypes.tolist()
    # pyarrow aborts the process when pandas compares some of its nested types.
    plain = [not isinstance(dtype, pd.ArrowDtype) for dtype in expected.dtypes]
    assert_frame_equal(actual.loc[:, plain], expected.loc[:, plain], check_exact=True)
    assert repr([*actual.itertuples(name=None)]) == repr([*expected.itertuples(name=None)])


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
        assert kinds == ({pa.Table} if name in THROUGH_ARROW else {type(None), pd.DataFrame})


@generated_frames.generated
@given(generated_frames.pandas_values() | generated_frames.frames_of_any_arrow_type(), st.booleans(), st.data())
def test_a_generated_frame_is_shuffled_as_dask_shuffles_it(value, ignore_index, data):
    frame, rows = pd.DataFrame(value), len(value)
    targets = data.draw(st.lists(st.integers(0, 3), min_size=rows, max_size=rows))
    middle = data.draw(st.integers(0, rows))
    try:
        frame.columns = [*map(str, range(frame.shape[1]))]
        frame["_partitions"] = np.array(targets, np.uint8)
        frames = [frame.iloc[:middle], frame.iloc[middle:]]
        frame.take([])
        groups = [group_split_dispatch(it, it["_partitions"], 4, ignore_index) for it in frames]
        expected = {number: _concat([it[number] for it in groups], ignore_index) for number in set(targets)}
        for part in expected.values():
            assert_same(part, part.copy())
            assert ignore_index or part.index.dtype == frame.index.dtype
    except Exception:
        reject()  # pandas cannot cut, join or compare every type, and may infer another for an index that it joins.
    meta = frame.iloc[:0].reset_index(drop=True) if ignore_index else frame.iloc[:0]
    if data.draw(st.booleans()):
        meta = clear_known_categories(meta)
    parts, _ = shuffled(frames, meta, ignore_index)
    for number, part in expected.items():
        assert_same(parts[number], part.reset_index(drop=True) if ignore_index else part)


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


def test_dictionaries_whose_labels_together_overflow_their_codes_are_shuffled():
    kind = pa.dictionary(pa.int8(), pa.string())
    columns = [pa.array([f"{day}-{number}" for number in range(100)], kind) for day in range(3)]
    frames = [pd.DataFrame({"value": pd.arrays.ArrowExtensionArray(it), "_partitions": 0}) for it in columns]
    assert shuffled(frames, frames[0].iloc[:0])[0][0].value.tolist() == pa.chunked_array(columns).to_pylist()


def test_a_shuffle_keeps_a_frames_flags():
    frame = pd.DataFrame({"_partitions": [0, 0]})
    parts, _ = shuffled([frame.set_flags(allows_duplicate_labels=False)], frame.iloc[:0])
    assert not parts[0].flags.allows_duplicate_labels


@pytest.mark.parametrize("index", [False, True])
def test_unknown_categories_are_stored_once_for_each_partition_and_all_arrive(index):
    labels = [[f"{day}-{number}" for number in range(1000)] for day in "aaba"]
    frames = [pd.DataFrame({"value": pd.Categorical(it[:4], it), "_partitions": range(4)}) for it in labels]
    frames = [frame.set_index("value") for frame in frames] if index else frames
    parts, cut = shuffled(frames, clear_known_categories(frames[0].iloc[:0]))
    assert max(len(pickling.dumps(piece)) for piece in cut) < 1000
    for number, part in enumerate(parts):
        assert_same(part, _concat([frame.iloc[[number]] for frame in frames]))


def test_categories_in_another_order_keep_their_values():
    frames = [pd.DataFrame({"value": pd.Categorical(["a"], list(order)), "_partitions": 0}) for order in ("ab", "ba")]
    parts, _ = shuffled(frames, frames[0].iloc[:0])
    assert parts[0].value.tolist() == ["a", "a"]


def outcome(function, *arguments):
    try:
        frame = function(*arguments)
    except Exception as error:
        return type(error)
    return repr((frame.columns, frame.dtypes.tolist(), [*frame.itertuples(name=None)], frame.attrs))


@pytest.mark.filterwarnings("ignore:Casting complex")
@pytest.mark.parametrize("seed", range(4))
def test_columns_are_selected_and_hashed_as_by_their_names(seed):
    random, whole = np.random.default_rng(seed), pd.DataFrame(COLUMNS).rename_axis(columns="label")
    whole.attrs["unit"] = "m"
    for _ in range(40):
        frame = whole[random.choice(list(COLUMNS), 4).tolist()]  # A name may be repeated.
        names = random.choice([*frame.columns, *frame.columns, "absent"], random.integers(0, 4)).tolist()
        meta = frame.iloc[:0] if random.random() < 0.7 else frame.iloc[:0].astype(object)
        assign = AssignPartitioningIndex.operation, frame, names, "_partitions", 1000, meta, False
        for function, *arguments in (assign, (operator.getitem, frame, names)):
            assert outcome(faster(function), *arguments) == outcome(function, *arguments)


def test_a_shuffle_keeps_a_nan_that_is_a_value_of_a_level():
    rows = pd.DataFrame({"a": [1.0, np.nan, np.nan], "b": [1, 2, 3], "_partitions": 0})
    frame = rows.groupby(["a", "b"], dropna=False).sum()
    for frames in ([frame], [frame.iloc[:2], frame.iloc[2:]]):
        [part, *_], _ = shuffled(frames, frame.iloc[:0])
        assert len(part.index.dropna()) == len(_concat(frames).index.dropna())


@pytest.mark.parametrize("names", ["abc", "cab", "bca"])
def test_a_stages_inputs_have_one_order_however_dask_has_listed_those_of_a_fused_task(names):
    inner = {"x": Task("x", max, TaskRef("b"), TaskRef("a")), "y": Task("y", min, TaskRef("x"), TaskRef("c"))}
    graph = {name: Task(name, int) for name in names}
    graph["y"] = Task("y", _execute_subgraph, inner, "y", tuple(names), *map(TaskRef, names))
    assert [stage.inputs for stage in plan(graph, ["y"], {}, ()) if stage.key == "y"] == [["c", "a", "b"]]
