"""Shuffles and rechunks give what Dask's own scheduler gives, and sibling tasks' constants are pickled once."""

import gc
from decimal import Decimal

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask._task_spec import Task
from pandas.testing import assert_frame_equal

import treadle
from support import MIB, eventually, metrics
from treadle.util.dask import enable_dask_on_treadle, get

pytestmark = pytest.mark.treadle_only("tests Treadle's own scheduler for Dask")

COLUMNS = {
    "float": lambda numbers: numbers.where(numbers % 5 > 0),
    "masked": lambda numbers: numbers.astype("Int16").where(numbers % 5 > 0),
    "truth": lambda numbers: numbers % 2 == 0,
    "str": lambda numbers: numbers.astype("str").where(numbers % 5 > 0),
    "zoned": lambda numbers: pd.to_datetime(numbers, unit="s", utc=True),
    "known": lambda numbers: numbers.astype(pd.CategoricalDtype(range(40, -1, -1))),
    "unknown": lambda numbers: numbers.astype("str"),
    "texts": lambda numbers: numbers.astype("str").astype(object).where(numbers % 5 > 0, None),
    "decimals": lambda numbers: numbers.map(Decimal).astype(object),
    "sometimes mixed": lambda numbers: numbers.astype("str").astype(object).where(numbers != 7, 7),
}


def partition(seed, names, index):
    random = np.random.default_rng(seed)
    rows = random.choice([0, 1, 10, 300])
    frame = pd.DataFrame({name: COLUMNS[name](pd.Series(random.zipf(1.3, rows) % 40)) for name in names})
    frame["row"] = random.permutation(rows) * 1000 + seed
    return frame.set_axis(frame.set_index(index).index.set_names([None] * len(index))) if index else frame


@pytest.mark.parametrize("seed", range(len(COLUMNS)))
def test_generated_frames_are_shuffled_joined_and_sorted_as_by_dasks_own_scheduler(job, seed):
    random, key = np.random.default_rng(seed), list(COLUMNS)[seed]
    names = list(dict.fromkeys([key, *random.choice(list(COLUMNS), 3).tolist()]))
    index = [[], ["row"], ["row", names[-1]]][seed % 3]

    def answers():
        meta = partition(0, names, index).iloc[:0]
        frame = dd.from_map(partition, range(6 * seed, 6 * seed + 6), args=[names, index], meta=meta)
        frame = frame.astype({"unknown": "category"} if "unknown" in names else {})
        shuffled = frame.shuffle(key, npartitions=seed + 1)
        joined = frame.merge(frame[["row", key]].repartition(npartitions=4), on="row", broadcast=False)
        queries = shuffled, shuffled.partitions[[seed, 0]], joined, frame.sort_values("row"), frame.set_index("row")
        return [part for query in queries for part in dask.compute(*query.to_delayed())]

    with dask.config.set({"dataframe.convert-string": False, "dataframe.shuffle.method": "tasks", "scheduler": "sync"}):
        expected = answers()
        with enable_dask_on_treadle():
            for ours, theirs in zip(answers(), expected, strict=True):
                assert_frame_equal(ours, theirs, check_exact=True)


@pytest.mark.parametrize(("inputs", "outputs", "branches"), [(6, 6, 32), (6, 3, 32), (3, 9, 32), (7, 7, 2), (7, 9, 3)])
@pytest.mark.parametrize("names", [["float", "known"], ["float", "sometimes mixed"]], ids=str)
def test_an_ignored_index_is_numbered_as_by_dasks_own_scheduler(job, names, inputs, outputs, branches):
    def answers():
        frame = dd.from_map(partition, range(inputs), args=[names, ["row"]], meta=partition(0, names, ["row"]).iloc[:0])
        options = {"npartitions": outputs, "ignore_index": True, "max_branch": branches}
        shuffled = frame.shuffle("float", **options)
        queries = shuffled, shuffled.partitions[[2, 0]], frame.sort_values("row", ignore_index=True)
        return [part for query in queries for part in dask.compute(*query.to_delayed())]

    with dask.config.set({"dataframe.convert-string": False, "dataframe.shuffle.method": "tasks", "scheduler": "sync"}):
        expected = answers()
        with enable_dask_on_treadle():
            for ours, theirs in zip(answers(), expected, strict=True):
                assert_frame_equal(ours, theirs, check_exact=True)


def test_a_shuffle_into_fewer_partitions_casts_unlike_partitions_as_dasks_own_scheduler_does(job):
    def one_row(number):
        return pd.DataFrame({"key": [number], "value": [2**53 + 2 * number + 1 if number else 0.5]})

    def values():
        frame = dd.from_map(one_row, range(12), meta=one_row(1).iloc[:0])
        return sorted(frame.shuffle("key", npartitions=3).value.astype(str).compute())

    with enable_dask_on_treadle():
        ours = values()
    assert ours == values()


def irregular_chunks(random, shape):
    """Some chunks may be empty."""
    cuts = [np.sort(random.integers(0, length + 1, random.integers(0, 5))) for length in shape]
    return tuple(tuple(np.diff([0, *at, length]).tolist()) for at, length in zip(cuts, shape, strict=True))


@pytest.mark.parametrize("seed", range(15))
def test_an_array_with_irregular_chunks_is_rechunked_as_by_dasks_own_scheduler(job, seed):
    random = np.random.default_rng(seed)
    shape = random.integers(5, 30, seed % 3 + 1).tolist()
    values = random.integers(0, 1000, shape).astype(["f4", ">i8", "M8[s]", "U3", object][seed % 5], "CF"[seed % 2])
    values = np.ma.masked_array(values, random.random(shape) < 0.3) if seed % 4 == 0 else values
    old, new = irregular_chunks(random, shape), irregular_chunks(random, shape)

    def queries():
        array = da.from_array(values, old).rechunk(new)
        return [*array.to_delayed().ravel(), array[2:4], array.rechunk(old)]

    expected = dask.compute(*queries(), scheduler="sync")
    with enable_dask_on_treadle():
        *blocks, sliced, back = queries()
    for scheduler in (get, "sync"):
        found = dask.compute(*blocks, scheduler=scheduler)
        found += tuple(query.compute(scheduler=scheduler) for query in (sliced, back))
        assert [(type(it), it.dtype, it.shape, it.tolist()) for it in found] == [
            (type(it), it.dtype, it.shape, it.tolist()) for it in expected
        ]


def tasks_run():
    return sum(event["ph"] == "X" and "_Claims" not in event["name"] for event in treadle.timeline())


def test_a_rechunk_is_one_task_for_each_old_chunk_and_each_new_one(job):
    with enable_dask_on_treadle():
        (da.ones((1200, 1200), chunks=(60, -1)).rechunk((-1, 40)) + 1).persist()
    eventually(lambda: tasks_run() == 20 + 30)


def test_a_chunk_that_a_rechunk_leaves_whole_stays_in_its_task(job):
    with enable_dask_on_treadle():
        array = (da.arange(100, chunks=10).rechunk(((10,) * 9 + (4, 6),)) + 1).persist()
        eventually(lambda: tasks_run() == 10 + 2)
        assert array.compute().tolist() == list(range(1, 101))


def test_a_slice_of_a_rechunked_array_makes_only_the_chunks_that_it_needs(job, log):
    array = da.arange(100, chunks=10).map_blocks(lambda chunk: (log.add("made"), chunk)[1], meta=np.empty(0, int))
    with enable_dask_on_treadle():
        assert array.rechunk(7)[7:14].compute().tolist() == list(range(7, 14))
    assert len(log.lines()) == 2


def test_what_siblings_share_is_pickled_once_and_each_has_a_copy_that_keeps_its_identities(job):
    pickled, missing = [], object()

    class Counted(list):
        def __reduce__(self):
            pickled.append(1)
            return list, ()

    def look(seen, value):
        seen.append(value)
        return len(seen), value is missing

    shared = Counted()
    graph = {("look", n): Task(("look", n), look, shared, n % 2 or missing) for n in range(20)}
    assert get(graph, list(graph)) == ((1, True), (1, False)) * 10
    assert len(pickled) == 2  # The first task has no sibling yet.


@pytest.mark.parametrize("padding", [0, MIB])
def test_a_ref_that_siblings_share_is_kept_and_then_freed(job, padding):
    def total(shared):
        graph = {("size", n): Task(("size", n), lambda it: len(treadle.get(it[0])), shared) for n in range(6)}
        return sum(get(graph, list(graph)))

    assert total((treadle.put(bytes(MIB)), bytes(padding))) == 6 * MIB
    gc.collect()
    eventually(lambda: metrics.stored_bytes() == 0)
