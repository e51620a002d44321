"""The executor and the joblib backend, with the libraries that people would give them to."""

import asyncio
import concurrent.futures
import os
import subprocess
import sys
import time
from unittest.mock import Mock

import numpy as np
import pytest

import treadle
from support import eventually
from support.tasks import Boom

pytestmark = [pytest.mark.treadle_only("Ray has no executor"), pytest.mark.usefixtures("job")]


def explode(*_):
    raise Boom("bang")


def test_it_behaves_as_the_standard_executors_do():
    with treadle.Executor() as executor:
        assert list(executor.map(pow, range(100), [2] * 100)) == [number**2 for number in range(100)]
        assert executor.submit(dict, fn=1, function=2, self=3).result() == {"fn": 1, "function": 2, "self": 3}
        assert isinstance(executor.submit(explode).exception(), Boom)
        unawaited = executor.submit(time.sleep, 0.2)
    assert unawaited.done()
    with pytest.raises(RuntimeError, match="after shutdown"):
        executor.submit(int)


def test_options_apply_and_refs_are_resolved(shared_cluster):
    executor = treadle.Executor(resources={"b": 1})
    node = executor.submit(lambda: treadle.get_runtime_context().get_node_id()).result()
    assert node == shared_cluster.list_all_nodes()[1].node_id
    assert executor.submit(len, treadle.put("abc")).result() == 3
    assert treadle.get(executor.submit(lambda refs: refs, [treadle.put(7)]).result()) == [7]
    with pytest.raises(ValueError, match="num_cpu"):
        treadle.Executor(num_cpu=1)


def test_arrays_are_copies_that_may_be_written_to():
    def add_one(array):
        array += 1
        return array

    result = treadle.Executor().submit(add_one, np.zeros(500_000)).result()
    result += 1
    assert (result == 2).all()


def test_a_shutdown_that_cancels_frees_the_slots_and_wakes_those_who_wait(gate, log):
    executor = treadle.Executor()
    started = [executor.submit(gate.hold) for _ in range(6)]
    gate.wait_for(6)
    other = treadle.Executor()
    futures = [other.submit(log.add) for _ in range(14)]
    other.shutdown(cancel_futures=True)
    assert all(future.cancelled() for future in futures)
    assert not concurrent.futures.wait(futures, timeout=0).not_done
    gate.open()
    executor.shutdown(cancel_futures=True)
    assert not concurrent.futures.wait(started, timeout=0).not_done
    eventually(lambda: treadle.available_resources().get("CPU") == 6)
    assert not log.lines()


def test_cancelling_frees_the_slots_and_wakes_those_who_wait(gate):
    executor = treadle.Executor()
    futures = [executor.submit(gate.hold) for _ in range(20)]
    gate.wait_for(6)
    assert all(future.cancel() for future in futures)
    executor.shutdown()
    assert all(future.cancelled() for future in futures)
    assert not concurrent.futures.wait(futures, timeout=0).not_done
    eventually(lambda: treadle.available_resources().get("CPU") == 6)


def test_futures_fail_when_their_job_ends(gate):
    future = treadle.Executor().submit(gate.hold)
    treadle.shutdown()
    assert isinstance(future.exception(), treadle.exceptions.RayError)


def test_an_interrupted_submit_leaves_nothing_for_shutdown_to_wait_for(monkeypatch):
    monkeypatch.setattr("treadle._objects.futures.resolve", Mock(side_effect=KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt), treadle.Executor() as executor:
        executor.submit(int)


def test_shutdown_waits_for_callbacks_but_not_from_inside_one(gate):
    saved = []

    def save(future):
        executor.shutdown()
        time.sleep(0.3)
        saved.append(future)

    with treadle.Executor() as executor:
        for future in [executor.submit(gate.hold) for _ in range(3)]:
            future.add_done_callback(save)
        gate.open()
    assert len(saved) == 3


EXITING_EARLY = """
import atexit, threading, time, treadle

def submit(name):
    treadle.Executor().submit(time.sleep, 0.3).add_done_callback(lambda it: print(name, it.result(), flush=True))

treadle.init("local", num_cpus=1)
atexit.register(print, "atexit", flush=True)
submit("main")
threading.Thread(target=lambda: (threading.main_thread().join(), submit("thread"))).start()
"""


def test_a_program_does_not_exit_before_its_calls_and_their_callbacks_have_ended():
    lines = subprocess.check_output([sys.executable, "-c", EXITING_EARLY], text=True, timeout=60).splitlines()
    assert lines[0] == "main None" and sorted(lines[1:]) == ["atexit", "thread None"]


FAILING = """
import treadle

treadle.init("local", num_cpus=1)
treadle.Executor(resources={"absent": 1}).submit(int).result(0.1)
"""


def test_a_program_that_has_failed_does_not_wait_for_a_call_that_can_never_run():
    ended = subprocess.run([sys.executable, "-c", FAILING], capture_output=True, text=True, timeout=30, check=False)
    assert ended.returncode == 1 and "TimeoutError" in ended.stderr


def test_asyncio_can_use_it():
    async def main():
        return await asyncio.get_running_loop().run_in_executor(treadle.Executor(), os.getpid)

    assert asyncio.run(main()) != os.getpid()


def test_a_dask_array_computation():
    import dask.array

    matrix = np.random.default_rng(0).random((600, 600))
    chunked = dask.array.from_array(matrix, chunks=150)
    result = (chunked @ chunked.T - chunked.mean(axis=0)).std(axis=1).compute(scheduler=treadle.Executor())
    np.testing.assert_allclose(result, (matrix @ matrix.T - matrix.mean(axis=0)).std(axis=1))
    assert sum(event["ph"] == "X" for event in treadle.timeline()) > 16


@pytest.fixture
def joblib():
    import joblib

    from treadle.util.joblib import register_treadle

    register_treadle()
    return joblib


def test_a_scikit_learn_grid_search(joblib):
    from sklearn.datasets import load_digits
    from sklearn.model_selection import GridSearchCV
    from sklearn.svm import SVC

    def search():
        return GridSearchCV(SVC(), {"C": [0.1, 10], "gamma": [1e-4, 1e-3]}, cv=3).fit(*load_digits(return_X_y=True))

    with joblib.parallel_config("treadle"):
        on_the_cluster = search()
    assert sum(event["ph"] == "X" for event in treadle.timeline()) > 1
    np.testing.assert_array_equal(
        on_the_cluster.cv_results_["mean_test_score"], search().cv_results_["mean_test_score"]
    )


def test_joblib_shares_large_arrays_takes_options_and_carries_on_after_an_error(joblib, shared_cluster):
    def look(array):
        return array.sum(), array.flags.writeable, treadle.get_runtime_context().get_node_id()

    large, node = np.ones(1 << 18), shared_cluster.list_all_nodes()[2].node_id
    with joblib.parallel_config("treadle", resources={"c": 1}), joblib.Parallel() as parallel:
        with pytest.raises(Boom):
            parallel(joblib.delayed(explode)(number) for number in range(100))
        assert set(parallel(joblib.delayed(look)(large) for _ in range(30))) == {(1 << 18, False, node)}
        assert parallel(joblib.delayed(abs)(-number) for number in range(3000)) == list(range(3000))


def test_a_new_executors_calls_have_the_present_folder_and_variables_and_other_tasks_lack_those_variables(
    tmp_path, monkeypatch
):
    def look():
        return os.getcwd(), os.getenv("MONTH")

    def seen_by_tasks():
        return set(treadle.get([treadle.remote(look).remote() for _ in range(20)]))

    assert seen_by_tasks() == {(os.getcwd(), None)}
    for month in ("january", "february"):
        (tmp_path / month).mkdir()
        monkeypatch.chdir(tmp_path / month)
        monkeypatch.setenv("MONTH", month)
        with treadle.Executor() as executor:
            assert {call.result() for call in [executor.submit(look) for _ in range(20)]} == {look()}
            assert isinstance(executor.submit(explode).exception(), Boom)
    assert seen_by_tasks() == {(os.getcwd(), None)}
    with treadle.Executor(runtime_env={"env_vars": {"MONTH": "kept"}}) as executor:
        assert executor.submit(look).result() == (os.getcwd(), "kept")


def test_a_call_and_its_arguments_share_what_they_shared():
    shared = []

    def look(first, number, *, second, text):
        return first is second is shared, number, text

    with treadle.Executor() as executor:
        call = executor.submit(look, shared, treadle.put(1), text=treadle.put("two"), second=shared)
        assert call.result() == (True, 1, "two")
