"""`join`, `group_by` and `sort_by` give what pyarrow gives on the whole table, however they are cut."""

import math
from collections import Counter
from decimal import Decimal
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st

import treadle
from support import ON_RAY, frames

if ON_RAY:
    pytest.skip("treadle_only: Ray has no such module", allow_module_level=True)

from treadle import tables
from treadle.exceptions import UnsupportedError
from treadle.tables._joining import Join
from treadle.tables._parts import Budget
from treadle.tables._schemas import trial_table

pytestmark = pytest.mark.usefixtures("job")
# Shrinking would run thousands of jobs.
generated = settings(
    frames.generated, phases=[Phase.generate], max_examples=max(frames.generated.max_examples // 2, 50)
)

JOINS = ["inner", "full outer", *(f"{side} {kind}" for side in ("left", "right") for kind in ("outer", "semi", "anti"))]
FLOATS = [1.5, 0.0, -0.0, math.nan, -math.nan, math.inf, -math.inf, -2.0, 7.0]
WORDS = ["hot", "", "a", "A", "grå", "a\0", "longer than twelve bytes", "longer than twelve bytes too"]
VALUES = [
    pa.array([3, -128, 127, 0, 1, 2, 5, 8], pa.int8()),
    pa.array(range(40), pa.int32()),
    pa.array([2**62 + 1, 2**62, -(2**63), 2**63 - 1, 0, -1, 5]),
    pa.array([2**64 - 1, 2**63, 0, 1, 2], pa.uint64()),
    pa.array([True, False]),
    pa.array(FLOATS),
    pa.array(FLOATS, pa.float32()),
    pa.array([0.5, 1e6, -3.25, 1e-3, 2.0]),
    pa.array(WORDS),
    pa.array(WORDS, pa.large_string()),
    pa.array(WORDS, pa.binary()),
    pa.array(WORDS).dictionary_encode(),
    pa.array([b"abc", b"abd", b"\0\0\0", b"\xff\0\0"], pa.binary(3)),
    pa.array(map(Decimal, ["1.25", "-0.01", "0.02", "99999.99", "-7.50"]), pa.decimal128(7, 2)),
    pa.array([0, -1, 2**40, 7], pa.timestamp("us", "UTC")),
    pa.array([0, -1, 20000], pa.date32()),
]
# pyarrow takes these in only some of the three operations.
RARE_VALUES = [
    pa.array([bytes([n]) * 16 for n in range(4)], pa.uuid()),
    pa.array([{"a": 1, "b": "x"}, {"a": None, "b": "y"}, {"a": 1, "b": None}, {"a": 0, "b": "z"}]),
    pa.array([[1], [], [None, 2]]),
    pa.array([2**62 + 1, 2**62, 4]).dictionary_encode(),
    pa.array(WORDS, pa.string_view()),
    pa.nulls(1),
]
values = st.sampled_from(VALUES * 2 + RARE_VALUES)


@st.composite
def whole_tables(draw, columns):
    """The first of a column's values may have most of the rows. The column `row` tells the rows apart."""
    random, rows = np.random.default_rng(draw(st.integers(0, 2**32))), draw(st.sampled_from([60, 25, 60, 7, 1, 0]))
    made = {}
    for name, choices in columns.items():
        hot, null = draw(st.sampled_from([0, 0.7])), draw(st.sampled_from([0, 0.2, 0.2, 0.8, 1]))
        picks = np.where(random.random(rows) < hot, 0, random.integers(len(choices), size=rows))
        with_null = pa.concat_arrays([choices, pa.nulls(1, choices.type)])
        picks = np.where(random.random(rows) < null, len(choices), picks)
        made[name] = pa.concat_arrays([with_null[:0], *(with_null[it : it + 1] for it in picks)])
    return pa.table(made | {"row": np.arange(rows)})


def spread(data, table):
    cuts = sorted(data.draw(st.lists(st.integers(0, len(table)), min_size=2, max_size=7)))
    return tables.Partitions(treadle.put(table[start:end]) for start, end in pairwise([0, *cuts, len(table)]))


def give_each_task(monkeypatch, most):
    monkeypatch.setattr(Budget, "of_cluster", lambda: Budget(6, most))


budgets = st.sampled_from([100, 300, 1000, 1 << 20])


def rows_of(table):
    """Tells -0.0 from 0.0, and takes one NaN for another."""
    return list(map(repr, zip(*(column.to_pylist() for column in table.columns), strict=True)))


def both(on_whole, on_partitions):
    """Returns the two results, or nothing if both refuse before any work is done."""
    try:
        expected = on_whole()
    except pa.ArrowException:
        with pytest.raises(pa.ArrowException) as refusal:
            on_partitions()
        assert not isinstance(refusal.value, treadle.exceptions.RayTaskError)
        return None
    found = on_partitions()
    assert found.schema == expected.schema
    assert all(table.schema == expected.schema for table in treadle.get(list(found)))
    return found.collect(), expected


@pytest.mark.parametrize("join_type", JOINS)
@settings(generated, max_examples=generated.max_examples // 3)
@given(data=st.data())
def test_a_join_is_pyarrows(join_type, monkeypatch, data):
    give_each_task(monkeypatch, data.draw(budgets))
    keys = {f"key{at}": data.draw(values) for at in range(data.draw(st.sampled_from([1, 1, 2])))}
    right_keys = {data.draw(st.sampled_from([name, f"{name}r"])): choices for name, choices in keys.items()}
    left = data.draw(whole_tables(keys | {"x": VALUES[1], "both": data.draw(values)}))
    right = data.draw(whole_tables({"y": VALUES[1], "both": VALUES[8]} | right_keys))
    options = {
        "keys": list(keys),
        "right_keys": list(right_keys),
        "join_type": join_type,
        "left_suffix": data.draw(st.sampled_from([None, "_l"])),
        "right_suffix": data.draw(st.sampled_from([None, "_r"])),
        "coalesce_keys": data.draw(st.booleans()),
        "filter_expression": data.draw(st.sampled_from([None, None, pc.field("x") < pc.field("y")])),
    }
    if results := both(
        lambda: left.join(right, **options), lambda: spread(data, left).join(spread(data, right), **options)
    ):
        found, expected = results
        assert Counter(rows_of(found)) == Counter(rows_of(expected))


SCALAR_OPTIONS = [None, None, *(pc.ScalarAggregateOptions(skip_nulls=n % 2 > 0, min_count=n // 2) for n in range(6))]
COMBINED = {
    **dict.fromkeys(["sum", "mean", "min", "max", "min_max", "any", "all", "first", "last"], SCALAR_OPTIONS),
    **dict.fromkeys(["first_last", "product"], SCALAR_OPTIONS),
    **dict.fromkeys(["count", "count_distinct"], (None, pc.CountOptions("all"), pc.CountOptions("only_null"))),
    **dict.fromkeys(["variance", "stddev"], (None, pc.VarianceOptions(ddof=1), pc.VarianceOptions(min_count=3))),
    "count_all": [None],
}
FUNCTIONS = COMBINED | dict.fromkeys(["one", "list", "distinct", "approximate_median", "tdigest"], (None,))

UNSOUND = {"distinct": ("null", "dictionary"), "variance": "decimal", "stddev": "decimal"}


def is_close(found, expected, scale):
    if not (isinstance(found, float) and isinstance(expected, float) and math.isfinite(expected)):
        return repr(found) == repr(expected)
    return math.isclose(found, expected, rel_tol=1e-9, abs_tol=1e-12 * scale)


@settings(generated, max_examples=generated.max_examples * 3)
@given(data=st.data())
def test_a_grouping_is_pyarrows(monkeypatch, data):
    give_each_task(monkeypatch, data.draw(budgets))
    keys = {f"key{at}": data.draw(values) for at in range(data.draw(st.sampled_from([1, 0, 1, 2])))}
    whole = data.draw(whole_tables(keys | {"a": data.draw(values), "b": data.draw(st.sampled_from(VALUES[:8]))}))
    aggregations = []
    for function in data.draw(st.lists(st.sampled_from(list(FUNCTIONS)), min_size=not keys, max_size=3)):
        column = [] if function == "count_all" else data.draw(st.sampled_from(["a", "b", "b", *keys]))
        if function in UNSOUND and str(whole[column].type).startswith(UNSOUND[function]):
            with pytest.raises(UnsupportedError, match="Cast"):
                spread(data, whole).group_by(list(keys)).aggregate([(column, function)])
            return
        aggregations.append((column, function, data.draw(st.sampled_from(FUNCTIONS[function]))))
    if not (
        results := both(
            lambda: whole.group_by(list(keys), use_threads=False).aggregate(aggregations),
            lambda: spread(data, whole).group_by(list(keys)).aggregate(aggregations),
        )
    ):
        return

    def in_order(table):
        """Two NaNs are two keys if their signs differ."""
        columns = [column.to_pylist() for column in table.columns]
        signed = [
            [(it, math.copysign(1, it)) if isinstance(it, float) else it for it in key] for key in columns[: len(keys)]
        ]
        order = sorted(range(len(table)), key=lambda row: repr([key[row] for key in signed]))
        return [[column[row] for row in order] for column in columns]

    for at, (found, expected) in enumerate(zip(*map(in_order, results), strict=True)):
        column, function, _ = aggregations[at - len(keys)] if at >= len(keys) else ("", "key", None)
        if function in ("sum", "mean", "variance", "stddev"):
            numbers = [abs(it) for it in whole[column].to_pylist() if it and math.isfinite(it)]
            scale = float(max(numbers, default=0)) ** (2 if function == "variance" else 1)
            assert len(found) == len(expected)
            assert all(map(is_close, found, expected, [scale] * len(found))), (found, expected)
        elif function == "distinct":  # pyarrow's own order changes with the table's chunks.
            assert [sorted(map(repr, it)) for it in found] == [sorted(map(repr, it)) for it in expected]
        else:
            assert repr(found) == repr(expected)


@settings(generated, max_examples=generated.max_examples * 2)
@given(data=st.data())
def test_a_sort_is_pyarrows(monkeypatch, data):
    give_each_task(monkeypatch, data.draw(budgets))
    keys = {f"key{at}": data.draw(values) for at in range(data.draw(st.sampled_from([1, 1, 2, 3])))}
    whole = data.draw(whole_tables(keys | {"other": data.draw(values)})).replace_schema_metadata({"a": "b"})
    ways = st.tuples(st.sampled_from(["ascending", "descending"]), st.sampled_from(["at_start", "at_end"]))
    sorting = [(name, *data.draw(ways)) for name in keys]

    def on_whole():
        trial_table(whole.schema).sort_by(sorting)  # It lets any type pass if there are no rows.
        return whole.sort_by(sorting)

    if results := both(on_whole, lambda: spread(data, whole).sort_by(sorting)):
        found, expected = results
        assert rows_of(found) == rows_of(expected)
        assert found.schema.metadata == expected.schema.metadata


@generated
@given(data=st.data())
def test_a_grouping_after_a_shuffle_on_some_of_its_keys_is_pyarrows(monkeypatch, data):
    give_each_task(monkeypatch, data.draw(budgets))
    key = data.draw(st.sampled_from([VALUES[1], VALUES[8]]))
    left, right = (data.draw(whole_tables(dict.fromkeys(names, key))) for names in (["a", "b"], ["b", "c", "a"]))
    options = {"left_suffix": "_l", "right_suffix": data.draw(st.sampled_from(["_r", None]))}
    options |= {"join_type": data.draw(st.sampled_from(JOINS)), "coalesce_keys": data.draw(st.booleans())}
    found = spread(data, left).join(spread(data, right), "a", data.draw(st.sampled_from("abc")), **options)
    if data.draw(st.booleans()):
        found = found.map(lambda table: table).repartition(found.schema.names[:2])
    whole = found.map(lambda table: table).collect()
    for keys in [*([name] for name in whole.column_names), whole.column_names[:3]]:
        expected = whole.group_by(keys).aggregate([([], "count_all")])
        assert Counter(rows_of(found.group_by(keys).aggregate([([], "count_all")]).collect())) == Counter(
            rows_of(expected)
        )


def in_parts(table, count=20):
    size = -(-len(table) // count)
    return tables.Partitions(treadle.put(table.slice(start, size)) for start in range(0, len(table), size))


def sizes_of(partitions):
    return [table.nbytes for table in treadle.get(list(partitions))]


def skewed(rows, seed=0):
    """Key 0 has most of the rows."""
    random = np.random.default_rng(seed)
    return pa.table(
        {"key": np.where(random.random(rows) < 0.8, 0, random.integers(rows, size=rows)), "n": np.arange(rows)}
    )


def assert_same_rows(found, expected):
    order = [(name, "ascending") for name in expected.column_names]
    assert found.sort_by(order).equals(expected.sort_by(order))


SHARE = 32 << 10


@pytest.mark.parametrize("join_type", JOINS)
@pytest.mark.parametrize("is_left", [True, False])
def test_a_hot_key_of_one_side_is_cut(monkeypatch, join_type, is_left):
    give_each_task(monkeypatch, SHARE)
    sides = [skewed(40_000), pa.table({"key": np.arange(0, 20_000, 2), "m": np.arange(10_000)})][
        :: 1 if is_left else -1
    ]
    found = in_parts(sides[0]).join(in_parts(sides[1]), "key", join_type=join_type)
    assert max(sizes_of(found)) < 6 * SHARE
    assert_same_rows(found.collect(), sides[0].join(sides[1], "key", join_type=join_type))


@pytest.mark.parametrize("right_rows", [100, 1500])
def test_a_key_that_is_hot_on_both_sides_is_cut_although_its_rows_are_few(monkeypatch, right_rows):
    give_each_task(monkeypatch, SHARE)
    left, right = skewed(100_000 // right_rows * 2), skewed(right_rows, 1)
    found = in_parts(left).join(in_parts(right), "key", join_type="full outer", right_suffix="_r")
    assert max(sizes_of(found)) < 6 * SHARE < sum(sizes_of(found)) / 10
    assert_same_rows(found.collect(), left.join(right, "key", join_type="full outer", right_suffix="_r"))


def test_a_sort_cuts_a_run_of_equal_keys_and_a_range_of_wide_rows(monkeypatch):
    give_each_task(monkeypatch, SHARE)
    whole = skewed(20_000)
    whole = whole.append_column("text", pc.if_else(pc.greater(whole["key"], 19_000), "w" * 2000, ""))
    found = in_parts(whole, 40).sort_by("key")
    assert max(sizes_of(found)) < 3 * SHARE
    assert found.collect().equals(whole.sort_by("key"))


def test_repartition_keeps_each_key_whole_and_in_order_and_spreads_large_ids(monkeypatch):
    give_each_task(monkeypatch, SHARE)
    whole = pa.table({"key": 2**62 + np.arange(30_000) % 500, "n": np.arange(30_000)})
    found = treadle.get(list(in_parts(whole).repartition("key")))
    assert sum(len(table["key"].unique()) for table in found) == 500
    assert max(table.nbytes for table in found) < 3 * SHARE
    assert pa.concat_tables(found).sort_by("key").equals(whole.sort_by("key"))


@pytest.mark.parametrize("keys", [[], ["key"]])
def test_the_spread_of_large_values_is_not_lost_in_the_rounding_of_their_sums(monkeypatch, keys):
    give_each_task(monkeypatch, SHARE)
    random = np.random.default_rng(0)
    near = random.integers(400, size=20_000) * 256
    whole = pa.table(
        {"key": np.zeros(20_000, int), "at": 1_800_000_123 * 10**9 + near, "same": np.full(20_000, 1e18 / 3)}
    )
    found = in_parts(whole).group_by(keys).aggregate([("at", "stddev"), ("same", "variance")]).collect()
    assert found["at_stddev"].to_pylist() == [pytest.approx(near.std())] and found["same_variance"].to_pylist() == [0]


def test_names_that_are_there_twice_split_no_group(monkeypatch):
    give_each_task(monkeypatch, 1000)
    left, right = skewed(300), pa.table({"a": np.arange(300) % 7, "b": np.arange(300), "n": np.arange(300)})
    options = {"keys": ["key", "key"], "right_keys": ["b", "a"], "join_type": "full outer"}
    found, expected = in_parts(left).join(in_parts(right), **options), left.join(right, **options)
    count = [([], "count_all")]
    assert_same_rows(found.group_by("key").aggregate(count).collect(), expected.group_by("key").aggregate(count))
    twice = in_parts(left).join(in_parts(left), "n", coalesce_keys=False)
    assert twice.group_by([]).aggregate(count).collect().to_pydict() == {"count_all": [300]}


@pytest.mark.parametrize(("join_type", "rows"), [("left semi", 5000), ("right anti", 0)])
def test_a_semi_or_anti_join_of_large_strings_lists_no_pairs(monkeypatch, join_type, rows):
    hot, pairs, of = pa.table({"key": pa.array(["hot"] * 5000, pa.large_string())}), [], Join.of
    monkeypatch.setattr(
        Join, "of", lambda join, *both, **how: pairs.append(math.prod(map(len, both))) or of(join, *both, **how)
    )
    join = Join.checked((hot.schema, hot.schema), "key", None, join_type, {})
    assert len(join.cell((False, False), hot, hot)) == rows and max(pairs) == 5000


def test_a_long_chain_of_joins_does_not_grow_without_end():
    found, one = in_parts(skewed(100), 2), pa.table({"key": [0]})
    for _ in range(600):
        found = found.join(one, "key", join_type="left semi")
    assert_same_rows(found.collect(), skewed(100).filter(pc.field("key") == 0))


def test_what_cannot_be_sent_or_named_is_refused():
    table = in_parts(skewed(10), 2)
    with pytest.raises(UnsupportedError, match="Name its columns"):
        table.join(table, "key", filter_expression=pc.field(1) > 3)
    with pytest.raises(UnsupportedError, match="by their names"):
        table.sort_by([(pc.field("key"), "ascending")])
    with pytest.raises(pa.ArrowInvalid, match="'kye', but 0 columns"):
        table.group_by("kye")
    with pytest.raises(UnsupportedError, match="one quantile"):
        table.group_by([]).aggregate([("n", "tdigest", pc.TDigestOptions([0.1, 0.9]))])
    with pytest.raises(TypeError, match=r"from_pandas"):
        table.map(lambda it: it.to_pandas()).sort_by("key")
