"""Refs as asyncio awaitables, as concurrent futures, and in order of completion."""

import asyncio
import concurrent.futures
import gc
import itertools
import queue
import subprocess
import sys
import threading
import time
import weakref

import pytest

import treadle
from support import MIB, eventually
from support.signals import Gate
from support.tasks import Boom, after, echo, fail, on

pytestmark = pytest.mark.usefixtures("job")


def test_a_ref_can_be_awaited_again_and_in_another_loop():
    async def twice(ref):
        return [await ref, await ref]

    ref = on("c", echo).remote(bytes(2 * MIB))
    assert asyncio.run(twice(ref)) == asyncio.run(twice(ref)) == [bytes(2 * MIB)] * 2


def test_gather_returns_values_and_exceptions():
    async def gather():
        return await asyncio.gather(*map(echo.remote, range(100)), fail.remote(), return_exceptions=True)

    *values, error = asyncio.run(gather())
    assert values == list(range(100))
    assert isinstance(error, Boom)


def test_awaiting_leaves_the_loop_running_and_giving_up_leaves_the_task_running(gate):
    async def impatient():
        ref = after.remote(gate, 1)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(ref, 0.05)
        asyncio.get_running_loop().call_soon(gate.open)
        return await ref

    assert asyncio.run(impatient()) == 1


def test_a_future_gives_the_value_or_the_exception(gate):
    slow, failed = after.remote(gate, 1).future(), fail.remote().future()
    assert concurrent.futures.wait([slow, failed], return_when="FIRST_COMPLETED") == ({failed}, {slow})
    assert isinstance(failed.exception(), Boom)
    gate.open()
    assert slow.result() == 1


def test_cancelling_a_future_does_not_cancel_its_task(gate):
    ref = after.remote(gate, 1)
    assert ref.future().cancel()
    gate.open()
    assert ref.future().result() == 1


@pytest.mark.differs_from_ray("Ray leaves them waiting")
def test_cancelling_a_future_wakes_those_who_wait_for_it(gate):
    future = after.remote(gate).future()
    assert future.cancel()
    assert concurrent.futures.wait([future], timeout=0).done == {future}


@pytest.mark.differs_from_ray("Ray runs callbacks on the thread that would deliver the result")
def test_a_callback_may_submit_and_get(gate):
    results = queue.Queue()
    after.remote(gate, 1).future().add_done_callback(lambda done: results.put(treadle.get(echo.remote(done.result()))))
    gate.open()
    assert results.get(timeout=25) == 1


@pytest.mark.treadle_only("as_completed")
class TestAsCompleted:
    def test_refs_come_in_the_order_they_finish(self, gate):
        slow, failed = after.remote(gate), fail.remote()
        completed = treadle.as_completed([slow, failed])
        assert next(completed) == failed
        gate.open()
        assert list(completed) == [slow]

    def test_every_ref_comes_once(self):
        refs = [
            *map(echo.remote, range(2000)),
            *echo.options(num_returns=50).remote(range(2000, 2050)),
            treadle.put(2050),
        ]
        assert sorted(treadle.get(list(treadle.as_completed(refs)))) == list(range(2051))
        assert list(treadle.as_completed([])) == []

    def test_more_refs_can_be_added_on_the_way(self):
        completed, seen = treadle.as_completed([echo.remote(0)]), []
        for ref in completed:
            seen.append(treadle.get(ref))
            if len(seen) < 50:
                completed.add(echo.remote(len(seen)))
        assert seen == list(range(50))

    def test_a_task_may_use_it_on_borrowed_refs_and_gives_up_its_slot(self, gate):
        @treadle.remote
        def collect(borrowed):
            own = on("a", treadle.remote(lambda: gate.open() or 2), num_cpus=2).remote()
            return sorted(map(treadle.get, treadle.as_completed([*borrowed, own])))

        assert treadle.get(on("a", collect, num_cpus=2).remote([on("b", after).remote(gate, 1)])) == [1, 2]


@pytest.mark.differs_from_ray("Ray runs callbacks on the thread that would deliver the result")
def test_callbacks_may_wait_for_another_future(gate):
    first, results = after.remote(gate, 1), queue.Queue()
    later = echo.remote(echo.remote(first)).future()
    for _ in range(100):
        first.future().add_done_callback(lambda _: results.put(later.result()))
    gate.open()
    assert [results.get(timeout=25) for _ in range(100)] == [1] * 100


@pytest.mark.differs_from_ray("Ray leaves it pending")
def test_shutdown_fails_a_pending_future(gate):
    future = after.remote(gate).future()
    treadle.shutdown()
    assert isinstance(future.exception(timeout=25), treadle.exceptions.RayError)


@pytest.mark.treadle_only("Ray's futures are in a cycle with their errors")
@pytest.mark.parametrize("is_ready", [False, True], ids=["pending", "ready"])
@pytest.mark.parametrize("way", ["await", "result"])
def test_a_caller_that_has_caught_a_refs_error_is_freed_without_the_collector(way, is_ready):
    async def catch():
        local, ref = {"stream"}, fail.remote()
        if is_ready:
            treadle.wait([ref])
        try:
            await ref if way == "await" else ref.future().result()
        except Boom:
            return weakref.ref(local)

    gc.disable()
    try:
        local = asyncio.run(catch())
        eventually(lambda: local() is None, within_s=10)
    finally:
        gc.enable()


LATE_THREAD = """
import asyncio, sys, threading, treadle
from treadle.util.multiprocessing import Pool

async def awaited(ref):
    return await ref

def later():
    threading.main_thread().join()
    treadle.init(address="local", num_cpus=1)
    one = treadle.remote(lambda: 1)
    print(one.remote().future().result(), asyncio.run(awaited(one.remote())))
    pool = Pool(1)
    print(pool.map(abs, [-1]), list(pool.imap(abs, [-2])))
    pool.close()
    pool.join()

threading.Thread(target=later).start()
"""


@pytest.mark.treadle_only("it starts a node of its own")
def test_futures_and_pools_work_in_a_thread_that_outlives_the_main_one():
    done = subprocess.run([sys.executable, "-c", LATE_THREAD], capture_output=True, text=True, timeout=120)
    assert done.stdout == "1 1\n[1] [2]\n", done.stderr


@pytest.mark.treadle_only("it counts the objects in Treadle's futures")
def test_a_pending_future_gives_the_collector_few_objects_to_visit(gate):
    """Every thread of a process stands still during a collection, whatever it is waiting for."""
    ref = after.remote(gate, 1)
    ref.future()
    gc.collect()
    before = len(gc.get_objects())
    futures = [ref.future() for _ in range(2000)]
    assert len(gc.get_objects()) - before < 7 * len(futures)
    with pytest.raises(TimeoutError):
        futures[0].result(0.01)
    gate.open()
    assert [future.result(30) for future in futures] == [1] * len(futures)


@pytest.mark.treadle_only("it counts Treadle's own threads")
def test_the_threads_that_were_started_for_stuck_callbacks_leave_during_a_backlog(gate, tmp_path):
    ref, all_stuck, runners = after.remote(gate, 1), threading.Barrier(8), []

    def note_runner(_):
        runners.append(threading.get_ident())
        time.sleep(0.0002)

    def one_thread_runs_a_whole_backlog():
        runners.clear()
        pending = after.remote(closed := Gate(tmp_path / f"gate-{next(rounds)}"), 1)
        for _ in range(1000):
            pending.future().add_done_callback(note_runner)
        closed.open()
        eventually(lambda: len(runners) == 1000)
        return len(set(runners[-100:])) == 1

    rounds = itertools.count()
    for _ in range(all_stuck.parties - 1):
        ref.future().add_done_callback(lambda _: all_stuck.wait(60))
    gate.open()
    all_stuck.wait(60)
    eventually(one_thread_runs_a_whole_backlog)


@pytest.mark.treadle_only("Ray settles futures in one queue")
def test_a_new_future_does_not_wait_behind_thousands_of_old_ones(gate):
    ref, settled = after.remote(gate, 1), []
    old = [ref.future() for _ in range(5000)]
    for _ in range(5000):
        ref.future().cancel()
    has_ended = threading.Event()
    for future in old:
        future.add_done_callback(lambda _: settled.append(has_ended.wait(0.005)))
    gate.open()
    eventually(lambda: settled)
    assert echo.remote(2).future().result(60) == 2
    assert len(settled) < len(old) // 2
    has_ended.set()
