"""joblib's calls do on the cluster what they do with its own backends, or else raise."""

import concurrent.futures
import gc
import weakref
from functools import partial
from unittest.mock import Mock

import joblib
import numpy as np
import pytest

import treadle
from treadle.exceptions import UnsupportedError
from treadle.util.joblib import TreadleBackend, register_treadle

pytestmark = pytest.mark.treadle_only("tests Treadle's own backend for joblib")


@pytest.fixture
def parallel(job):
    register_treadle()
    with joblib.parallel_config("treadle"):
        yield joblib.Parallel(n_jobs=2, batch_size=1)


def write(output, index):
    (output["array"] if isinstance(output, dict) else output)[index] = 1


@pytest.mark.parametrize("items", [4, 1 << 18])
def test_a_memmap_can_be_read_and_a_write_to_it_raises(parallel, tmp_path, items):
    output = np.memmap(tmp_path / "file", dtype=int, shape=items, mode="w+")
    output[:] = 7
    strided = np.lib.stride_tricks.as_strided(output, (items // 2,), (2 * output.itemsize,))
    views = output[1:], np.asarray(output), np.asarray(output)[::2], strided
    views += np.ma.masked_array(output), output.view(np.recarray)
    for call in (partial(write, output), *(partial(write, {"array": view}) for view in views)):
        with pytest.raises(ValueError, match="read-only"):
            parallel(joblib.delayed(call)(index) for index in range(2))
    for array in (output, *views):
        with pytest.raises(ValueError, match="read-only"):
            parallel(joblib.delayed(write)(array, index) for index in range(2))
        assert parallel(joblib.delayed(np.max)(array) for _ in range(2)) == [7, 7]


@pytest.mark.parametrize("items", [4, 1 << 18])
def test_a_write_to_a_frame_that_is_a_view_of_a_memmap_raises(parallel, tmp_path, items):
    import pandas as pd

    output = np.memmap(tmp_path / "file", dtype=int, shape=items, mode="w+")
    output[:] = 7
    for frame in (pd.DataFrame(output.reshape(-1, 1), copy=False), pd.Series(np.asarray(output), copy=False)):
        with pytest.raises(ValueError, match="read-only"):
            parallel(joblib.delayed(lambda rows, row: write(rows.iloc, row))(frame, row) for row in range(2))
        assert parallel(joblib.delayed(np.max)(frame) for _ in range(2)) == [7, 7]


@pytest.mark.parametrize("rows", [10, 1 << 18])
def test_a_frames_other_columns_stay_writable_beside_a_memmap(parallel, tmp_path, rows):
    import pandas as pd

    frame = pd.DataFrame(np.memmap(tmp_path / "file", dtype=float, shape=(rows, 2), mode="w+"), copy=False)
    frame[2] = 1.0

    def write_to(frame, column):
        frame.iloc[0, column] = 5
        return frame.iloc[0].tolist()

    assert parallel([joblib.delayed(write_to)(frame, 2)]) == [[0, 0, 5]]
    with pytest.raises(ValueError, match="read-only"):
        parallel([joblib.delayed(write_to)(frame, 1)])


def test_the_arrays_of_a_stream_are_freed_while_it_goes_on(parallel):
    made, alive_at_end = [], []

    def stream():
        for number in range(200):
            block = np.full(1 << 18, float(number))
            made.append(weakref.ref(block))
            yield joblib.delayed(np.max)(block)
        gc.collect()
        alive_at_end.append(sum(block() is not None for block in made))

    assert parallel(stream()) == list(range(200))
    assert alive_at_end[0] <= 50


def test_a_call_gets_no_results_of_an_earlier_call_that_failed(parallel, monkeypatch):
    """joblib prepares two batches at a time. Here the first has failed before the second is sent."""
    submit = TreadleBackend.submit

    def submit_and_wait(backend, batch, callback):
        future = submit(backend, batch)
        concurrent.futures.wait([future])
        callback(future)
        return future

    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(TreadleBackend, "submit", submit_and_wait)
        parallel(joblib.delayed(divmod)(1, number) for number in range(4))
    assert parallel(joblib.delayed(abs)(number) for number in range(2)) == [0, 1]


def test_a_call_sees_a_large_array_as_it_is_although_an_earlier_call_is_still_open(parallel, gate):
    def step(_weights, is_held):
        return gate.hold() if is_held else None

    weights = np.zeros(1 << 18)
    steps = joblib.Parallel(2, batch_size=1, return_as="generator")(joblib.delayed(step)(weights, it) for it in (0, 1))
    next(steps)
    weights += 1
    seen = parallel([joblib.delayed(np.max)(weights)])
    gate.open()
    assert (seen, list(steps)) == ([1], [None])


@pytest.mark.parametrize("keywords", [{"initializer": print}, {"num_gpus": 1}])
@pytest.mark.usefixtures("parallel")
def test_a_keyword_that_the_backend_would_ignore_is_refused(keywords):
    with pytest.raises(UnsupportedError, match=next(iter(keywords))):
        joblib.Parallel(n_jobs=2, **keywords)([joblib.delayed(abs)(-1)])
    assert joblib.Parallel(n_jobs=2, initializer=None, max_nbytes=None)([joblib.delayed(abs)(-1)]) == [1]


@pytest.mark.parametrize(
    "options", [{"max_nbytes": None}, {"max_nbytes": "2M"}, {"mmap_mode": "c"}, {"mmap_mode": None}]
)
@pytest.mark.usefixtures("parallel")
def test_a_call_can_change_an_array_that_joblib_would_have_copied(options):
    array = np.zeros(1 << 18)
    calls = (joblib.delayed(lambda it, index: write(it, index) or it.sum())(array, index) for index in range(2))
    assert joblib.Parallel(2, batch_size=1, **options)(calls) == [1, 1]
    assert not array.any()


@pytest.mark.usefixtures("parallel")
def test_an_array_that_is_copied_on_write_is_stored_once(monkeypatch):
    monkeypatch.setattr(treadle, "put", put := Mock(wraps=treadle.put))
    array = np.ones(1 << 18)
    sums = joblib.Parallel(2, batch_size=1, mmap_mode="c")(joblib.delayed(np.sum)(array) for _ in range(4))
    assert (sums, put.call_count) == ([len(array)] * 4, 1)
