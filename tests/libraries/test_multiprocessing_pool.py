"""`util.multiprocessing.Pool` has the methods of the standard library's pool, on actors."""

import concurrent.futures
import contextlib
import copy
import itertools
import multiprocessing.util
import os
import queue
import signal
import subprocess
import sys
import threading
import time

import pytest

import treadle
from support import eventually
from support.processes import is_gone
from treadle.exceptions import RayError
from treadle.util.multiprocessing import Pool, TimeoutError


@pytest.fixture
def pool(job):
    with Pool(2) as pool:
        yield pool


def refuse_three(number):
    if number == 3:
        raise KeyError(number)
    return number


def test_each_method_gives_its_results_in_order(pool):
    assert pool.apply(int, ("11",), {"base": 2}) == 3
    assert pool.map(abs, range(0, -50, -1)) == pool.map(abs, iter(range(50)), chunksize=7) == list(range(50))
    assert pool.starmap(pow, [(2, 3), (3, 2)]) == pool.starmap_async(pow, [(2, 3), (3, 2)]).get() == [8, 9]
    assert list(pool.imap(abs, range(20), chunksize=3)) == sorted(pool.imap_unordered(abs, range(20))) == [*range(20)]
    assert pool.map(abs, []) == list(pool.imap(abs, [])) == []
    assert len(set(pool.map(lambda _: os.getpid(), range(8)))) == 2


@pytest.mark.differs_from_ray("Ray's imap gives an exception as a result")
def test_map_raises_an_exception_and_imap_raises_it_in_its_turn(pool):
    with pytest.raises(KeyError):
        pool.map(refuse_three, range(9))
    results = pool.imap(refuse_three, range(5))
    assert list(itertools.islice(results, 3)) == [0, 1, 2]
    with pytest.raises(KeyError):
        next(results)
    assert list(results) == [4]

    results = pool.imap(abs, map(refuse_three, range(5)))
    assert list(itertools.islice(results, 3)) == [0, 1, 2]
    with pytest.raises(KeyError):
        next(results)


SCRIPT = """
import sys
from treadle.util.multiprocessing import Pool

RATE, CACHE = 1, {}

class Settings:
    fee = 0

def prepare(rate):
    global RATE
    RATE, CACHE["bonus"], Settings.fee = rate, 5, 2

def rate():
    return RATE

def convert(cents):
    return cents * rate() + CACHE.get("bonus", 0) + Settings.fee

with Pool(2, prepare, (100,), ray_address=sys.argv[1]) as pool:
    for _ in range(2):
        assert pool.map(convert, [1, 2, 3]) == list(pool.imap(convert, [1, 2, 3])) == [107, 207, 307]
        assert pool.apply(convert, [1]) == 107
    for factor in (2, 3):
        assert pool.map(lambda number: number * factor, range(8)) == [number * factor for number in range(8)]
"""


@pytest.mark.differs_from_ray("in Ray each function has globals of its own")
def test_a_scripts_functions_see_the_globals_that_the_initializer_set(shared_cluster):
    subprocess.run([sys.executable, "-c", SCRIPT, shared_cluster.address], check=True)


ALIAS_SCRIPT = """
import sys
from functools import partial
import numpy as np
import treadle
from treadle.util.multiprocessing import Pool

treadle.init(sys.argv[1])
CONFIG = {"rates": {}}
RATES = CONFIG["rates"]
rate_of, TABLES, ONES, ONE = RATES.get, [RATES], np.ones(100_000), treadle.put(1)

class Model:
    def __init__(self):
        self.weights = []

MODEL, SEEN = Model(), []
WEIGHTS, note = MODEL.weights, SEEN.append

def load():
    CONFIG["rates"]["EUR"] = 2
    MODEL.weights.append(1)
    note(1)

def read(_, given=None, default=RATES):
    factor = WEIGHTS[0] * SEEN[0] * ONES[-1] * treadle.get(ONE)
    return [factor * rate for rate in (RATES["EUR"], rate_of("EUR"), TABLES[0]["EUR"], default["EUR"])], given

with Pool(2, load, maxtasksperchild=2) as pool:
    answer = [2] * 4, None
    assert pool.map(read, range(6), 1) == list(pool.imap(read, range(6))) == [answer] * 6
    RATES["USD"] = 3
    assert pool.apply(read, [0], {"given": RATES}) == ([2] * 4, {"USD": 3})
    assert pool.map(partial(read, given=RATES), [0]) == [([2] * 4, {"USD": 3})]
"""


def test_a_function_sees_what_the_initializer_filled_by_whichever_way_it_reaches_that(shared_cluster):
    subprocess.run([sys.executable, "-c", ALIAS_SCRIPT, shared_cluster.address], check=True)


SAME_VALUE_SCRIPT = """
import sys
from treadle.util.multiprocessing import Pool

class Model:
    bias = None

def prepare(given):
    global weights
    weights = Model.bias = given

def read(_):
    global rate
    if rate is None:
        rate = 1
    return weights, Model.bias, rate

weights = Model.bias = [1]
rate = 2
with Pool(2, prepare, (weights,), ray_address=sys.argv[1]) as pool:
    pool.apply(read, [0])
    weights, Model.bias, rate = None, None, 3
    assert pool.map(read, range(4), 1) == [([1], [1], 2)] * 4
    assert pool.map(lambda _: read(0), range(4), 1) == [([1], [1], 3)] * 4
"""


@pytest.mark.differs_from_ray("in Ray each function has globals of its own")
def test_a_process_keeps_a_global_that_it_set_to_the_value_that_the_script_then_had(shared_cluster):
    subprocess.run([sys.executable, "-c", SAME_VALUE_SCRIPT, shared_cluster.address], check=True)


@pytest.mark.differs_from_ray("Ray's join does not wait for the rest of an imap")
def test_join_waits_for_the_whole_of_an_imap_whether_or_not_it_is_read(job, log):
    with Pool(2) as pool:
        pool.imap_unordered(log.add, range(50))
        results = pool.imap(abs, range(40))
        pool.close()
        pool.join()
    assert len(log.lines()) == 50 and list(results) == list(range(40))


@pytest.mark.treadle_only("this follows the standard library")
def test_imap_takes_each_item_as_it_was_yielded_although_the_pool_is_busy(pool):
    def refilled():
        batch = []
        for number in range(8):
            batch[:] = [number]
            yield batch

    pool.map_async(time.sleep, [0.1] * 16, chunksize=1)
    assert list(pool.imap(sum, refilled())) == list(range(8))


@pytest.mark.differs_from_ray("Ray's imap gives an exception as a result")
def test_an_imap_that_is_read_after_terminate_raises(job):
    with Pool(2) as pool:
        results = pool.imap(abs, range(40))
    with pytest.raises(RayError):
        list(results)


@pytest.mark.differs_from_ray("Ray's callbacks may overlap")
def test_callbacks_run_one_at_a_time(pool):
    total = [0]

    def add(value):
        before = total[0]
        time.sleep(0.03)
        total[0] = before + value

    for _ in range(40):
        pool.apply_async(abs, (1,), callback=add)
    pool.close()
    pool.join()
    assert total == [40]


def test_exactly_one_callback_is_called(pool):
    values, errors = queue.SimpleQueue(), queue.SimpleQueue()
    good, bad = (pool.map_async(refuse_three, range(count), 1, values.put, errors.put) for count in (3, 9))
    good.wait()
    bad.wait()
    assert good.successful() and not bad.successful()
    assert sorted(values.get()) == [0, 1, 2] and isinstance(errors.get(), Exception)
    assert values.empty() and errors.empty()


def test_a_result_that_is_not_ready_times_out_and_can_be_asked_for_again(pool, gate):
    result, results = pool.apply_async(gate.hold), pool.imap(lambda _: gate.hold(), [0])
    for get in (result.get, results.next):
        with pytest.raises(TimeoutError):
            get(timeout=0.01)
    with pytest.raises(ValueError, match="not ready"):
        result.successful()
    gate.open()
    assert result.get() is results.next() is None


def test_imap_reads_an_endless_input_only_as_it_is_needed(pool):
    numbers = itertools.count()
    assert next(pool.imap(abs, numbers)) == 0
    assert next(numbers) < 1000


def test_each_process_is_initialized_and_is_replaced_after_its_last_chunk(job, log):
    with Pool(2, initializer=log.add, initargs=["ready"], maxtasksperchild=1) as pool:
        assert log.lines() == ["ready"] * 2
        assert len(set(pool.map(lambda _: os.getpid(), range(6), chunksize=1))) == 6


def test_close_lets_the_work_finish_and_terminate_fails_it(job, gate):
    closed, terminated = Pool(1), Pool(1)
    finished, failed = (pool.map_async(lambda _: gate.hold(), range(4)) for pool in (closed, terminated))
    with pytest.raises(ValueError, match="still running"):
        closed.join()
    closed.close()
    terminated.terminate()
    terminated.join()
    with pytest.raises(RayError):
        failed.get()
    with pytest.raises(ValueError, match="not running"):
        closed.apply(abs, [1])
    gate.open()
    closed.join()
    assert finished.get() == [None] * 4


@pytest.mark.differs_from_ray("Ray's pool keeps sending work to a process that has died or ended")
def test_a_dead_process_is_replaced_and_an_iterator_outlives_close(pool):
    with pytest.raises(RayError):
        pool.apply(os._exit, [1])
    results = pool.imap(abs, range(20))
    pool.close()
    pool.join()
    assert list(results) == list(range(20))


@pytest.mark.differs_from_ray("Ray deals the chunks out in turn")
def test_a_slow_chunk_holds_up_at_most_one_other(pool, gate):
    slow = pool.apply_async(gate.hold)
    done = queue.SimpleQueue()
    for number in range(20):
        pool.apply_async(abs, [number], callback=done.put)
    assert len({done.get() for _ in range(19)}) == 19
    gate.open()
    slow.get()


@pytest.mark.parametrize("processes", [0, -1, 7])
def test_a_size_that_the_cluster_cannot_have_is_refused(job, processes):
    with pytest.raises(ValueError):
        Pool(processes)


def test_a_pool_connects_by_itself(shared_cluster):
    with Pool(1, ray_address=shared_cluster.address) as pool:
        assert pool.apply(abs, [-1]) == 1
        assert treadle.cluster_resources()["CPU"] == 6


@pytest.mark.treadle_only("Ray's pool keeps the job's first folder")
def test_a_new_pool_has_the_present_folder_and_variables(job, tmp_path, monkeypatch):
    for month in ("january", "february"):
        (tmp_path / month).mkdir()
        monkeypatch.chdir(tmp_path / month)
        monkeypatch.setenv("MONTH", f"${month}")
        monkeypatch.setenv("OWN", month)
        with Pool(1, ray_remote_args={"runtime_env": {"env_vars": {"OWN": "kept"}}}) as pool:
            assert pool.apply(os.getcwd) == os.getcwd()
            assert pool.map(os.getenv, ["MONTH", "OWN"]) == [f"${month}", "kept"]


@pytest.mark.treadle_only("Ray's pool runs no exit handlers")
@pytest.mark.parametrize("ending", ["join", "shutdown"])
def test_join_waits_for_what_the_processes_do_as_they_exit(job, tmp_path, ending):
    def write_late(name, seconds):
        time.sleep(seconds)
        (tmp_path / f"{name}-{os.getpid()}").touch()

    def start(_):
        multiprocessing.util.Finalize(None, write_late, ("handler", 0.3), exitpriority=1)
        threading.Thread(target=write_late, args=("thread", 0.6)).start()

    pool = Pool(2, maxtasksperchild=2)
    pool.map(start, range(3), 1)
    pool.close()
    if ending == "join":
        pool.join()
    else:
        pool._closer.join()
        treadle.shutdown()
    assert sorted(path.name.partition("-")[0] for path in tmp_path.iterdir()) == ["handler"] * 2 + ["thread"] * 2


@pytest.mark.treadle_only("Ray's pool runs no exit handlers")
@pytest.mark.parametrize("child", ["of an executor", "endless"])
def test_join_returns_although_a_process_has_a_child(job, tmp_path, child):
    def start():
        multiprocessing.util.Finalize(None, (tmp_path / "handled").touch, exitpriority=1)
        if child == "endless":
            sys.modules["treadle._worker.wind_down"]._WAIT_FOR_THREADS_SECONDS = 0.5
            (process := multiprocessing.Process(target=time.sleep, args=[600])).start()
            return process.pid
        sys.helpers = concurrent.futures.ProcessPoolExecutor(1)
        return sys.helpers.submit(os.getpid).result()

    pool = Pool(1)
    pid = pool.apply(start)
    pool.close()
    (joiner := threading.Thread(target=pool.join, daemon=True)).start()
    joiner.join(15)
    has_returned = not joiner.is_alive()
    if child == "endless" or not has_returned:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    assert has_returned and (tmp_path / "handled").exists()


@pytest.mark.treadle_only("Ray's pool runs no exit handlers")
def test_a_late_handler_runs_on_the_thread_of_the_calls_although_the_process_has_a_child(job, tmp_path):
    def start():
        def handle():
            (tmp_path / "thread").write_text(str(threading.get_ident()))

        multiprocessing.util.Finalize(None, handle, exitpriority=-1)
        sys.helpers = concurrent.futures.ProcessPoolExecutor(1)
        sys.helpers.submit(os.getpid).result()
        return threading.get_ident()

    pool = Pool(1)
    thread = pool.apply(start)
    pool.close()
    pool.join()
    assert (tmp_path / "thread").read_text() == str(thread)


@pytest.mark.treadle_only("Ray's pool runs no exit handlers")
def test_a_late_handler_waits_for_a_child_that_outlasts_the_limit(job, tmp_path):
    def start():
        sys.modules["treadle._worker.wind_down"]._WAIT_FOR_THREADS_SECONDS = 0.01
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[1])
        child.start()
        report = tmp_path / "exit code"
        multiprocessing.util.Finalize(None, lambda: report.write_text(str(child.exitcode)), exitpriority=-1)

    pool = Pool(1)
    pool.apply(start)
    pool.close()
    pool.join()
    assert (tmp_path / "exit code").read_text() == "0"


@pytest.mark.treadle_only("Ray's pool runs no exit handlers")
def test_a_late_handler_waits_for_an_executor_that_outlasts_the_limit(job, tmp_path):
    def start():
        sys.modules["treadle._worker.wind_down"]._WAIT_FOR_THREADS_SECONDS = 0.01
        sys.helpers = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
        call, report = sys.helpers.submit(time.sleep, 1), tmp_path / "is done"
        multiprocessing.util.Finalize(None, lambda: report.write_text(str(call.done())), exitpriority=-1)

    with Pool(1) as pool:
        pool.apply(start)
        pool.close()
        (joiner := threading.Thread(target=pool.join, daemon=True)).start()
        joiner.join(30)
        assert not joiner.is_alive() and (tmp_path / "is done").read_text() == "True"


@pytest.mark.treadle_only("Ray's pool runs no exit handlers")
def test_terminate_ends_a_process_that_is_stuck_in_an_exit_handler(job, tmp_path):
    def start():
        multiprocessing.util.Finalize(None, lambda: ((tmp_path / "begun").touch(), time.sleep(600)), exitpriority=1)
        return os.getpid()

    pool = Pool(1)
    pid = pool.apply(start)
    pool.close()
    eventually((tmp_path / "begun").exists)
    pool.terminate()
    eventually(lambda: is_gone(pid))


def test_an_initializer_may_use_a_dict_whose_keys_are_its_attributes(job):
    script = {"__name__": "__main__"}
    exec("class Settings(dict): pass\nSETTINGS = Settings()\ndef start(): SETTINGS.values.append(1)", script)
    script["SETTINGS"].__dict__ = script["SETTINGS"]
    script["SETTINGS"]["values"] = []
    with Pool(1, script["start"]) as pool:
        assert pool.apply(abs, [-1]) == 1


def test_a_lambda_has_the_present_value_of_an_object_that_the_initializer_uses(job):
    script = {"__name__": "__main__"}
    exec("RATES = [1]\ndef start(): len(RATES)\nread = lambda rates=RATES: rates", script)
    with Pool(1, script["start"]) as pool:
        script["RATES"].append(2)
        assert pool.apply(script["read"]) == [1, 2]


@pytest.mark.treadle_only("it counts Treadle's own calls")
def test_plain_items_for_a_named_function_are_not_stored_and_come_back_as_they_were(pool, monkeypatch):
    items = [b"", b"\x80\x05N.", None, (1, "a"), {"rows": [{1.5}, bytearray(3)]}]
    assert pool.map(copy.copy, [*items, range(3)], 4) == [*items, range(3)]
    monkeypatch.delattr(treadle, "put")
    assert list(pool.imap(copy.copy, items)) == pool.map(copy.copy, items) == pool.apply(copy.copy, [items]) == items
