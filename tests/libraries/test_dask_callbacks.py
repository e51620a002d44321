"""Callbacks that are registered with Dask are called, as by its local schedulers."""

import io

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.callbacks import Callback
from dask.diagnostics import CacheProfiler, Profiler, ProgressBar
from tqdm.dask import TqdmCallback

from treadle.util.dask import enable_dask_on_treadle

pytestmark = pytest.mark.treadle_only("tests Treadle's own scheduler for Dask")


@pytest.fixture(autouse=True)
def enabled(job):
    with enable_dask_on_treadle():
        yield


def recorder(events):
    return Callback(
        start=lambda _graph: events.append("start"),
        start_state=lambda _graph, state: events.append(len(state["waiting"]) + len(state["ready"])),
        pretask=lambda key, *_: events.append(key),
        posttask=lambda key, result, *_: events.append((key, result)),
        finish=lambda _graph, _state, has_failed: events.append(("finish", has_failed)),
    )


def test_each_task_is_reported_after_its_inputs_and_with_its_result():
    left, right = (dask.delayed(abs)(number, dask_key_name=name) for name, number in [("left", -1), ("right", -2)])
    with recorder(events := []):
        assert dask.delayed(max)(left, right, dask_key_name="top").compute(optimize_graph=False) == 2
    assert events[:2] == ["start", 3] and set(events[2:6]) == {"left", "right", ("left", 1), ("right", 2)}
    assert events[6:] == ["top", ("top", 2), ("finish", False)]


def test_a_failure_is_reported():
    with recorder(events := []), pytest.raises(ZeroDivisionError):
        dask.delayed(divmod)(1, 0, dask_key_name="bad").compute(optimize_graph=False)
    assert events == ["start", 1, "bad", ("finish", True)]


def test_dasks_own_callbacks_follow_shuffles_and_writers(tmp_path):
    frame, target = dd.from_pandas(pd.DataFrame({"a": range(100)}), npartitions=20), np.zeros((8, 8))
    with ProgressBar(out=(bar := io.StringIO())), Profiler() as times, CacheProfiler() as sizes:
        with TqdmCallback(file=io.StringIO()) as counter:
            frame.shuffle("a").to_parquet(tmp_path)
        assert counter.pbar.n == counter.pbar.total == len(times.results) == len(sizes.results) > 40
        da.store(da.ones((8, 8), chunks=(1, 8)).persist().rechunk((8, 1)), target)
    assert "100% Completed" in bar.getvalue()
    assert target.all() and sorted(pd.read_parquet(tmp_path).a) == list(range(100))
