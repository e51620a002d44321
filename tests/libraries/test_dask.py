"""Dask's collections give on Treadle what NumPy and pandas give, and their chunks stay on the cluster."""

import contextlib
import csv
import decimal
import gc
import itertools
import json
import operator
import os
import pickle
import threading
import time
import warnings

import dask
import dask.array as da
import dask.bag
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from pandas.testing import assert_frame_equal

import treadle
from support import MIB, eventually, metrics
from treadle.exceptions import SerializationError, UnsupportedError
from treadle.util.dask import disable_dask_on_treadle, enable_dask_on_treadle, get

pytestmark = pytest.mark.treadle_only("tests Treadle's own scheduler for Dask")


@pytest.fixture
def enabled(job):
    with enable_dask_on_treadle():
        yield


def sales(rows=3000, seed=0):
    """A few customers have most of the rows, so many pieces of a shuffle are empty."""
    random = np.random.default_rng(seed)
    notes = pd.array(random.choice(["red", "grå", "", None], rows), dtype="string[pyarrow]")
    return pd.DataFrame({"row": random.permutation(rows), "customer": random.zipf(1.3, rows) % 200, "note": notes})


def unordered(frame):
    return frame.sort_values(list(frame.columns)).reset_index(drop=True)


def tasks_run():
    return sum(event["ph"] == "X" and "_Claims" not in event["name"] for event in treadle.timeline())


def test_get_takes_a_plain_graph_and_nested_keys(job):
    graph = {
        "one": 1,
        "same": "one",
        "two": (operator.add, "one", "same"),
        "sum": (sum, ["one", "two"]),
        "unused": (1,),
    }
    assert get(graph, "sum") == 3
    assert get(graph, [["same", "two"], "sum", "sum"]) == ((1, 2), 3, 3)
    assert get(graph | {"one": treadle.put(10)}, "sum") == 30


def test_enabling_lasts_until_it_is_undone(job):
    pid = dask.delayed(os.getpid)()
    with enable_dask_on_treadle():
        assert pid.compute() != os.getpid()
    assert pid.compute() == os.getpid()
    enable_dask_on_treadle()
    try:
        assert pid.compute() != os.getpid()
    finally:
        disable_dask_on_treadle()
    assert pid.compute() == os.getpid()


def test_arrays_and_bags(enabled):
    matrix = np.random.default_rng(0).random((600, 600))
    chunked = da.from_array(matrix, chunks=150)
    result = (chunked @ chunked.T - chunked.mean(axis=0)).compute()
    np.testing.assert_allclose(result, matrix @ matrix.T - matrix.mean(axis=0))
    result[0] = 0
    da.assert_eq(chunked + 1, matrix + 1, scheduler=get)

    groups = dask.bag.range(100, npartitions=5).groupby(lambda number: number % 3).compute()
    assert {key: sorted(numbers) for key, numbers in groups} == {key: list(range(key, 100, 3)) for key in range(3)}


def test_a_list_may_hold_delayed_values(enabled):
    found = dd.from_pandas(pd.Series([1, 2, 3]), npartitions=2).isin([dask.delayed(1), 2])
    assert found.compute().tolist() == [True, True, False]


def test_every_kind_of_shuffle_agrees_with_pandas(enabled):
    left, right = sales(), sales(150, seed=1).rename(columns={"row": "other", "note": "label"})
    ours, theirs = dd.from_pandas(left, npartitions=7), dd.from_pandas(right, npartitions=4)
    for how in ("inner", "left", "outer"):
        merged = ours.merge(theirs, on="customer", how=how).compute()
        assert_frame_equal(unordered(merged), unordered(left.merge(right, on="customer", how=how)))

    keys = ["customer", "note"]
    assert_frame_equal(ours.groupby(keys).sum(split_out=3).compute().sort_index(), left.groupby(keys).sum())
    # Without `persist`, Dask would put all the rows in one partition first, and then need no shuffle.
    assert_frame_equal(ours.sort_values("row").persist().compute(), left.sort_values("row"))
    assert_frame_equal(ours.set_index("row").persist().compute(), left.set_index("row").sort_index())
    assert_frame_equal(ours.drop_duplicates("customer").compute().sort_index(), left.drop_duplicates("customer"))
    assert_frame_equal(ours.shuffle("customer", npartitions=1).compute(), left)

    shuffled = ours.shuffle("customer", npartitions=9)
    expected = shuffled.partitions[[5, 2]].compute(scheduler="sync")
    assert len(expected)
    assert_frame_equal(shuffled.partitions[[5, 2]].compute(), expected)


def test_an_empty_partition_of_a_shuffle_has_no_made_up_rows(enabled):
    records = [{"town": ["Leeds", "Lyon", "Oslo"][number % 3], "cents": 100} for number in range(600)]
    frame = dask.bag.from_sequence(records, npartitions=10).to_dataframe()
    assert len(frame.shuffle("town").compute()) == frame.town.value_counts().compute().sum() == 600
    assert len(frame.drop_duplicates().compute()) == frame.town.nunique().compute() == 3
    assert frame.groupby("town").cents.apply(pd.Series.sum, meta=("cents", "int64")).compute().sum() == 60_000


@pytest.mark.filterwarnings("ignore")
def test_an_empty_partition_of_a_shuffle_has_no_made_up_categories(enabled, tmp_path):
    local = pd.DataFrame({"town": ["Leeds", "Lyon", "Oslo"] * 400, "customer": [0, 1, 2, 3] * 300, "cents": 1})
    known = dd.from_pandas(local.astype({"town": "category"}), npartitions=8)
    known.to_parquet(tmp_path / "parquet")
    known.to_csv(f"{tmp_path}/*.csv", index=False)
    customers = dd.from_pandas(pd.DataFrame({"customer": range(4), "name": list("abcd")}), npartitions=2)
    joined = dd.read_parquet(tmp_path / "parquet").merge(customers, on="customer", broadcast=False)
    for query in (
        dd.read_csv(f"{tmp_path}/*.csv", dtype={"town": "category"}).town.value_counts(),
        joined.groupby("town", observed=False).cents.sum(),
        known.town.value_counts(split_out=4),
        dd.from_pandas(local, npartitions=8).astype({"town": "category"}).town.value_counts(),
    ):
        assert sorted(query.compute().items()) == [("Leeds", 400), ("Lyon", 400), ("Oslo", 400)]


def test_the_workers_of_all_nodes_hash_alike_and_so_keep_a_bags_groups_whole(enabled):
    order = treadle.remote(lambda: list({f"word{number}" for number in range(100)}))
    first, *others = treadle.get([order.options(resources={name: 1}).remote() for name in "abc"])
    assert others == [first, first]

    baskets = list(itertools.combinations(["milk", "bread", "eggs", "tea", "jam"], 3)) * 60
    bag = dask.bag.from_sequence(baskets, npartitions=12).map_partitions(lambda part: time.sleep(0.3) or list(part))
    assert [len(members) for _, members in bag.groupby(frozenset).compute()] == [60] * 10


def test_a_bags_groups_stay_whole_where_a_keys_order_depends_on_addresses(enabled):
    baskets = list(itertools.combinations([(name, None) for name in ("milk", "bread", "eggs", "tea", "jam")], 3)) * 60
    bag = dask.bag.from_sequence(baskets, npartitions=12).map_partitions(lambda part: time.sleep(0.3) or list(part))
    assert [len(members) for _, members in bag.groupby(frozenset).compute()] == [60] * 10


@pytest.mark.parametrize("key", [frozenset, lambda members: (1, frozenset(members))], ids=["alone", "in a tuple"])
def test_a_frames_equal_frozen_sets_are_shuffled_together(enabled, key):
    """These members collide in a set's table, so equal sets list them in different orders."""
    baskets = [key(order) for order in itertools.permutations([0, 8, 16, 24])] * 5
    with dask.config.set({"dataframe.convert-string": False}):
        frame = dd.from_pandas(pd.DataFrame({"row": range(len(baskets)), "name": "x"}, dtype=object), npartitions=12)
        frame["basket"] = frame.row.map(lambda row: baskets[row], meta=("basket", object))
        for columns in ("basket", ["name", "basket"]):
            assert sorted(frame.shuffle(columns).map_partitions(len).compute()) == [0] * 11 + [len(baskets)]


def test_frozen_sets_of_equal_numbers_of_different_types_are_shuffled_together(enabled):
    baskets = [frozenset({number, (number, "x")}) for number in (1, 1.0, True, np.int64(1))] * 6
    with dask.config.set({"dataframe.convert-string": False}):
        frame = dd.from_pandas(pd.DataFrame({"row": range(len(baskets))}), npartitions=6)
        frame["basket"] = frame.row.map(lambda row: baskets[row], meta=("basket", object))
        assert sorted(frame.shuffle("basket").map_partitions(len).compute()) == [0] * 5 + [len(baskets)]


def test_a_join_is_three_tasks_for_each_partition_even_without_enabling(job):
    left, right = dd.from_pandas(sales(), npartitions=40), dd.from_pandas(sales(seed=1), npartitions=40)
    joined = left.merge(right, on="row")
    joined = joined[joined.customer_x + joined.customer_y >= 0].compute(scheduler=get)
    assert sorted(joined.row) == list(range(3000))
    eventually(lambda: tasks_run() == 3 * 40 + 1)


def test_a_graph_that_is_built_early_has_our_shuffle_too(enabled):
    parts = dd.from_pandas(sales(), npartitions=30).shuffle("row").to_delayed()
    graph = parts[0].__dask_graph__()
    assert len(graph) < 10 * 30
    assert sorted(pd.concat(dask.compute(*parts)).row) == list(range(3000))


def test_shuffles_that_cannot_run_on_a_cluster_are_refused(job):
    with pytest.raises(UnsupportedError, match="enable_dask_on_treadle"):
        dask.bag.range(10, npartitions=2).groupby(bool).compute(scheduler=get)
    with pytest.raises(UnsupportedError, match="p2p"):
        dd.from_pandas(sales(), npartitions=2).sort_values("row", shuffle_method="p2p").persist(scheduler=get)


def test_persisted_chunks_are_computed_once_and_freed_with_their_collection(enabled, log):
    def noted(chunk):
        log.add("computed")
        return chunk

    eventually(lambda: metrics.stored_bytes() == 0)
    numbers = da.arange(MIB, chunks=MIB // 4)
    array = numbers.map_blocks(noted, meta=np.empty(0, int)).persist()
    frame = numbers.to_dask_dataframe(columns="number").to_frame().shuffle("number").persist()
    assert metrics.stored_bytes() >= 2 * 8 * MIB
    total = MIB * (MIB - 1) // 2
    assert array.sum().compute() == (array + 0).persist().sum().compute(scheduler="sync") == total
    assert frame.number.sum().compute() == frame.persist().number.sum().compute() == total
    assert len(log.lines()) == 4
    del array, frame
    gc.collect()
    eventually(lambda: metrics.stored_bytes() == 0)


def test_chunks_are_freed_while_the_graph_runs(enabled):
    """Each chunk has two readers, so it must be stored. Their copies together are 800 MiB."""
    urls = metrics.metrics_urls()
    chunks = [dask.delayed(np.full)(MIB // 4, number) for number in range(200)]
    firsts = [chunk[0] for chunk in chunks]
    stored = [dask.delayed(lambda _: metrics.stored_bytes(urls))(chunk) for chunk in chunks]
    firsts, stored = dask.compute(firsts, stored)
    assert firsts == list(range(200))
    assert 0 < max(stored) < 300 * MIB
    eventually(lambda: metrics.stored_bytes() == 0)


def test_chunks_are_not_made_while_earlier_ones_are_unread(enabled, log):
    """Every reader also needs one slow input, which says how many chunks were made while it ran."""

    def count_chunks(_ready):
        time.sleep(1)
        return len(log.lines())

    limit = 2 * int(treadle.cluster_resources()["CPU"])
    slow = dask.delayed(count_chunks)(dask.delayed(abs)(0))
    chunks = [dask.delayed(log.add)("made") for _ in range(4 * limit)]
    assert max(dask.compute(*(dask.delayed(lambda _, made: made)(chunk, slow) for chunk in chunks))) <= 2 * limit


def failing(log, name, times):
    def call(value=0):
        log.add(name)
        if log.lines().count(name) <= times:
            raise ConnectionError(name)
        return value

    return call


def test_a_task_has_exactly_the_retries_of_its_annotation(enabled, log):
    before = dask.delayed(failing(log, "before", 0))()
    with dask.annotate(retries=2):
        second = dask.delayed(failing(log, "second", 2))(dask.delayed(failing(log, "first", 2))(before))
        hopeless = dask.delayed(failing(log, "hopeless", 3))()
    with pytest.raises(ConnectionError, match="after"):
        dask.delayed(failing(log, "after", 1))(second).compute()
    with pytest.raises(ConnectionError, match="hopeless"):
        hopeless.compute()
    assert log.lines() == ["before", *["first"] * 3, *["second"] * 3, "after", *["hopeless"] * 3]


def test_retries_survive_dasks_optimisers_and_may_be_given_for_a_whole_graph(enabled, log):
    table = sales(20)
    with dask.annotate(retries=1):
        array = da.ones(4, chunks=2).map_blocks(failing(log, "array", 1), meta=np.empty(0))
        bag = dask.bag.range(4, npartitions=2).map(failing(log, "bag", 1))
    with dask.annotate(retries=lambda _key: 1):
        part = dask.delayed(failing(log, "part", 1))(table)
    assert (array + 1)[1:].sum().compute() == bag.map(abs).sum().compute() == 6
    assert len(dd.from_delayed([part], meta=table.iloc[:0]).compute()) == 20
    frame = dd.from_pandas(table, npartitions=2)
    assert len(frame.map_partitions(failing(log, "option", 1), meta=table).shuffle("row").compute(retries=1)) == 20
    with dask.annotate(retries=1):
        assert len(frame.map_partitions(failing(log, "block", 1), meta=table).persist()) == 20


def test_a_task_can_pass_the_drivers_warning_filters_on(enabled):
    class Stale(Warning): ...

    def warn_as_scikit_learns_jobs_do():
        action, text, category, *_ = pickle.loads(pickle.dumps(warnings.filters))[0]
        warnings.resetwarnings()
        warnings.filterwarnings(action, text.pattern, category)
        warnings.warn("old data", Stale, stacklevel=1)

    with warnings.catch_warnings(), pytest.raises(Stale):
        warnings.filterwarnings("error", "old", Stale)
        dask.delayed(warn_as_scikit_learns_jobs_do)().compute()


def test_tasks_have_the_drivers_settings_and_leave_none_in_their_workers(enabled, monkeypatch):
    class Stale(Warning): ...

    def look():
        with contextlib.suppress(Stale):
            warnings.warn("old", Stale, stacklevel=1)
            return "only warned"

    def settings():
        options = pd.get_option("future.distinguish_nan_and_na"), dask.config.get("array.chunk-size")
        numbers = round(decimal.Decimal("0.125"), 2), np.geterr()["divide"], str(np.array([1 / 3]))
        return *options, *numbers, csv.field_size_limit(), time.localtime(0).tm_hour, xr.get_options()["keep_attrs"]

    defaults, limit = treadle.get(treadle.remote(settings).remote()), csv.field_size_limit(5)
    with (
        contextlib.ExitStack() as undoing,
        monkeypatch.context() as patch,
        decimal.localcontext(rounding=decimal.ROUND_HALF_UP),
        pd.option_context("future.distinguish_nan_and_na", True),
        dask.config.set({"array.chunk-size": "1kB", "mine": {"a.b": 1, 2: 3}}),
        np.errstate(divide="raise"),
        np.printoptions(precision=2),
        xr.set_options(keep_attrs=False),
        warnings.catch_warnings(action="error", category=Stale),
    ):
        undoing.callback(csv.field_size_limit, limit)
        undoing.callback(time.tzset)
        patch.setenv("TZ", "EAST-9")
        time.tzset()
        assert not any(map(operator.eq, settings(), defaults))
        assert dask.compute(dask.delayed(settings)(), dask.delayed(look)()) == (settings(), None)
    assert treadle.get([treadle.remote(settings).remote() for _ in range(8)]) == [defaults] * 8
    assert dask.compute(dask.delayed(settings)(), dask.delayed(look)()) == (defaults, "only warned")


def test_a_setting_that_cannot_be_sent_is_refused(enabled):
    with dask.config.set(mine=threading.Lock()), pytest.raises(SerializationError, match="one for Dask"):
        dask.delayed(abs)(1).compute()


def test_the_first_error_is_raised_and_the_other_tasks_are_cancelled(enabled, gate):
    def fail():
        gate.wait_for()
        raise ZeroDivisionError("in a task")

    with pytest.raises(ZeroDivisionError, match="in a task"):
        dask.compute(dask.delayed(gate.hold)(), dask.delayed(fail)())
    eventually(lambda: treadle.available_resources() == treadle.cluster_resources())


def test_a_join_that_was_lost_with_two_nodes_is_made_again(cluster):
    """The join's pieces have been freed, so the maps run again too. A rerun counts only if it gives the same bytes."""
    doomed = [cluster.add_node(num_cpus=2) for _ in range(2)]
    cluster.add_node(num_cpus=0)
    cluster.wait_for_nodes()
    treadle.init(address=cluster.list_all_nodes()[-1].address)

    def make(seed):
        return sales(50_000, seed).assign(row=lambda frame: frame.row + seed * 50_000)

    with enable_dask_on_treadle():
        table = dd.from_map(make, range(4), meta=make(0).iloc[:0])
        joined = table.merge(table[["row"]], on="row").persist()
        for node in doomed:
            cluster.remove_node(node, allow_graceful=False)
        cluster.add_node(num_cpus=2)
        assert_frame_equal(unordered(joined.compute()), unordered(pd.concat(map(make, range(4)))))


def test_a_shuffled_partition_computes_and_changes_as_the_original_does(enabled):
    def use(partition):
        if len(partition):
            partition.loc[partition.index[0], "when"] = partition.when.max()
        return (partition.ns // partition.step).astype(str)

    frame = pd.DataFrame({"key": 0, "ns": 1_700_000_000_123_456_789, "step": pd.array([7, None] * 2, "Int64")})
    frame["when"] = pd.date_range("2020", periods=4, tz="UTC")
    lazy = dd.from_pandas(frame, npartitions=2)
    assert lazy.shuffle("key").map_partitions(use, meta=(None, str)).compute().equals(use(frame.copy()))
    assert lazy.step.cumsum().compute().equals(frame.step.copy().cumsum())


def two_keys(kind):
    def first(): ...

    class Plain: ...

    return {
        "functions of the script": [first, lambda: None],
        "plain instances": [Plain(), object()],
        "tuples of them": [(1, first), (1, Plain())],
        "importable functions": [json.dumps, json.loads],
        "NumPy's functions": [np.mean, np.sum],
    }[kind]


def bag_of_keys(keys):
    return dask.bag.from_sequence(keys * 20, npartitions=8)


def frame_of_keys(keys, partitions=8):
    return dd.from_pandas(pd.DataFrame({"key": pd.Series(keys * 20, dtype=object)}), npartitions=partitions, sort=False)


MATCHING = {
    "groupby": lambda keys: bag_of_keys(keys).groupby(lambda key: key),
    "frequencies": lambda keys: bag_of_keys(keys).frequencies(),
    "distinct": lambda keys: bag_of_keys(keys).map(lambda key: {"key": key}).distinct("key"),
    "foldby": lambda keys: bag_of_keys(keys).foldby(lambda key: key, lambda one, _: one),
    "join": lambda keys: bag_of_keys(keys).join(keys, lambda key: key),
    "drop_duplicates": lambda keys: frame_of_keys(keys).drop_duplicates(),
    "drop_duplicates in a tree": lambda keys: frame_of_keys(keys).drop_duplicates(split_out=1),
    "unique": lambda keys: frame_of_keys(keys).key.unique(split_out=1),
    "merge": lambda keys: frame_of_keys(keys).merge(frame_of_keys(keys, 7), on="key"),
    "broadcast merge": lambda keys: frame_of_keys(keys).merge(frame_of_keys(keys, 1), on="key"),
}


@pytest.mark.parametrize("kind", ["functions of the script", "plain instances", "tuples of them"])
def test_a_key_that_is_not_equal_to_its_copy_is_refused(enabled, kind):
    with dask.config.set({"dataframe.convert-string": False}):
        for query in MATCHING.values():
            with pytest.raises(UnsupportedError, match="cannot be a key"):
                query(two_keys(kind)).compute()


@pytest.mark.parametrize("nan", [np.nan, np.float32("nan"), (1, np.nan)], ids=["float", "NumPy's", "in a tuple"])
def test_a_bag_refuses_nan_as_a_key(enabled, nan):
    for name in ("groupby", "frequencies", "distinct", "foldby", "join"):
        with pytest.raises(UnsupportedError, match="Use `None`"):
            MATCHING[name]([nan, 1.5]).compute()
    assert sorted(MATCHING["frequencies"]([0.5, 1.5]).compute()) == [(0.5, 20), (1.5, 20)]


def test_a_frame_matches_nan_or_refuses_it_where_pandas_goes_by_identity(enabled):
    with dask.config.set({"dataframe.convert-string": False}):
        assert len(MATCHING["drop_duplicates"]([np.nan, 1.5]).compute()) == 2
        frame = frame_of_keys([np.float32("nan"), 1.5]).assign(number=1)
        assert len(frame.drop_duplicates().compute()) == 2
        for query in (frame.drop_duplicates("key"), frame.key.drop_duplicates()):
            with pytest.raises(UnsupportedError, match="Use `None`"):
                query.compute()


def test_looking_for_a_key_that_is_not_equal_to_its_copy_is_refused(enabled):
    def lookups(key):
        frame = frame_of_keys([key, "other"], 2)
        found = [frame.key.isin([key, "absent"]), frame.isin({"key": [key, "absent"]})]
        return [*found, frame.key.map({key: 1, "other": 0}, meta=("key", int))]

    def comparisons(key):
        column = frame_of_keys([key, "other"], 2).key
        return [column == key, column.ne(key), column.replace({key: "found"}) == "found"]

    with dask.config.set({"dataframe.convert-string": False}):
        plain = two_keys("plain instances")[0]
        for query in (*lookups(plain), *comparisons(plain), *lookups(np.datetime64("NaT", "s"))):
            with pytest.raises(UnsupportedError, match="cannot be a key"):
                query.compute()
        for query in (*lookups(np.nan), *lookups((1, "pair")), *comparisons(5)):
            assert query.compute().to_numpy().sum() == 20


def test_a_nan_can_be_looked_for_in_a_column_of_floats_beside_one_of_objects(enabled):
    with dask.config.set({"dataframe.convert-string": False}):
        frame, nan = frame_of_keys(["text", 1], 2).assign(price=np.nan)[["key", "price"]], np.float64("nan")
        assert frame.isin({"price": [nan]}).compute().price.all()
        assert (frame.replace({"price": {nan: 1.0}}).compute().price == 1).all()


@pytest.mark.parametrize("kind", ["importable functions", "NumPy's functions"])
def test_rows_are_matched_by_importable_functions_and_may_carry_any_object(enabled, kind):
    with dask.config.set({"dataframe.convert-string": False}):
        for name, query in MATCHING.items():
            keys = two_keys(kind)
            assert len(query(keys).compute()) == {"join": 40, "merge": 800, "broadcast merge": 800}.get(name, 2), name
        levels = dd.from_pandas(pd.DataFrame({("number", ""): [1, 2]}), npartitions=1)
        assert len(levels.merge(levels, on="number").compute()) == 2
        carrying = frame_of_keys(two_keys("plain instances")).assign(number=1)
        assert len(carrying.drop_duplicates("number").merge(carrying, on="number").compute()) == 40


@pytest.mark.parametrize("count", [0, 1, 3])
def test_a_partition_may_be_a_generator(enabled, count):
    def summaries(words):
        yield from [{"words": list(words)}] * count

    bag = dask.bag.from_sequence("abcd", npartitions=2).map_partitions(summaries)
    assert bag.compute() == bag.compute(scheduler="sync")
    assert bag.persist().count().compute() == 2 * count
    assert list(dask.delayed(summaries)("ab").compute()) == list(summaries("ab"))
