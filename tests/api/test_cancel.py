"""Cancelling tasks and actor calls, and the `timeout` option, which cancels a task that runs for too long."""

import asyncio
import builtins
import contextlib
import ctypes
import functools
import importlib
import operator
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import pytest

import treadle
from support import eventually
from support.processes import is_gone
from support.tasks import Keeper, after, echo, on, stays_pending
from treadle import exceptions
from treadle.exceptions import TaskCancelledError, WorkerCrashedError

pytestmark = pytest.mark.usefixtures("job")


def assert_cancelled(ref):
    with pytest.raises(TaskCancelledError):
        treadle.get(ref)


@treadle.remote
def stubborn(gate):
    while True:
        with contextlib.suppress(BaseException):
            gate.hold()


@pytest.mark.differs_from_ray("on Ray 2.61 the driver's process sometimes dies here")
def test_a_task_cancelled_while_it_waits_for_an_input_never_runs(gate, log):
    source = after.remote(gate)
    ref = treadle.remote(lambda _: log.add()).remote(source)
    treadle.cancel(ref)
    assert_cancelled(ref)
    gate.open()
    treadle.get(echo.remote(source))
    assert log.lines() == []


@pytest.mark.treadle_only("Ray interrupts an import too")
def test_a_task_is_interrupted_only_after_the_import_that_it_has_begun(gate, log, tmp_path):
    (tmp_path / "slow_module.py").write_text("import builtins\nbuiltins.while_importing()\n")

    @treadle.remote
    def import_and_sleep():
        builtins.while_importing = lambda: (gate.hold(), log.add("imported"))
        sys.path.append(str(tmp_path))
        importlib.import_module("slow_module")
        time.sleep(600)

    ref = import_and_sleep.remote()
    gate.wait_for()
    treadle.cancel(ref)
    time.sleep(0.5)
    gate.open()
    assert_cancelled(ref)
    assert log.wait_for(1) == ["imported"]


def test_a_task_cancelled_while_it_waits_for_a_slot_never_runs(gate, log):
    on("a", after, num_cpus=2).remote(gate)
    gate.wait_for()
    ref = on("a", treadle.remote(lambda: log.add()), num_cpus=2).remote()
    assert stays_pending(ref)
    treadle.cancel(ref)
    assert_cancelled(ref)
    gate.open()
    treadle.get(on("a", echo, num_cpus=2).remote(1))
    assert log.lines() == []


@pytest.mark.differs_from_ray("Ray reports the returns that were yielded before the interrupt")
def test_a_task_that_yields_its_returns_can_be_interrupted(gate):
    @treadle.remote(num_returns=2)
    def pair():
        yield 1
        yield gate.hold()

    first, _ = pair.remote()
    gate.wait_for()
    treadle.cancel(first)
    with pytest.raises(TaskCancelledError):
        treadle.get(first, timeout=20)


def test_a_task_that_no_node_can_run_can_be_cancelled():
    ref = echo.options(resources={"unheard of": 1}).remote(1)
    treadle.cancel(ref)
    assert_cancelled(ref)


@pytest.mark.parametrize(
    "nap_s", [0.01, pytest.param(3600, marks=pytest.mark.differs_from_ray("Ray lets a sleep end"))]
)
def test_a_running_task_is_interrupted_and_not_retried(log, nap_s):
    @treadle.remote(retry_exceptions=True)
    def sleep():
        try:
            log.add("started")
            while True:
                time.sleep(nap_s)
        except KeyboardInterrupt:
            log.add("interrupted")
            raise

    ref = sleep.remote()
    log.wait_for(1)
    treadle.cancel(ref)
    assert_cancelled(ref)
    assert log.wait_for(2) == ["started", "interrupted"]


@pytest.mark.differs_from_ray("Ray lets a sleep end")
def test_a_cancellation_that_lands_just_before_a_sleep_still_ends_it(tmp_path):
    @treadle.remote
    def sleep():
        # Python looks for signals between bytecodes, and none runs between these. So the signal that ends the C
        # library's pause is still unseen when the sleep begins.
        started = functools.partial(os.mkdir, tmp_path / "started")
        list(map(operator.call, [started, ctypes.CDLL(None).pause, functools.partial(time.sleep, 3600)]))

    ref = sleep.remote()
    eventually((tmp_path / "started").exists)
    treadle.cancel(ref)
    with pytest.raises(TaskCancelledError):
        treadle.get(ref, timeout=30)


def test_force_kills_a_task_that_ignores_interrupts(gate):
    ref = stubborn.remote(gate)
    [pid] = gate.wait_for()
    treadle.cancel(ref, force=True)
    with pytest.raises((TaskCancelledError, WorkerCrashedError)):
        treadle.get(ref)
    eventually(lambda: is_gone(pid))
    assert set(gate.arrivals()) == {pid}


def test_cancelling_a_finished_task_changes_nothing():
    ref = echo.remote(1)
    treadle.get(ref)
    treadle.cancel(ref)
    treadle.cancel(ref, force=True)
    assert treadle.get(ref) == 1


def test_a_cancelled_task_is_ready_and_fails_its_dependents(gate):
    ref = after.remote(gate)
    dependent = echo.remote(ref)
    gate.wait_for()
    treadle.cancel(ref)
    assert treadle.wait([ref]) == ([ref], [])
    assert_cancelled(dependent)


def test_cancelling_some_tasks_never_hits_the_others():
    @treadle.remote
    def brief(number):
        time.sleep(0.002)
        return number

    refs = [brief.remote(number) for number in range(400)]
    for number in range(1, 400, 2):
        treadle.cancel(refs[number])
        assert treadle.get(refs[number - 1]) == number - 1
    assert len(treadle.wait(refs, num_returns=400)[0]) == 400


@pytest.mark.parametrize("recursive", [True, False])
def test_children_are_cancelled_only_if_recursive(gate, recursive):
    @treadle.remote
    def parent(keeper):
        child = after.remote(gate, "finished")
        treadle.get(keeper.add.remote([child]))
        return treadle.get(child)

    keeper = Keeper.remote()
    ref = parent.remote(keeper)
    [[child]] = eventually(lambda: treadle.get(keeper.all.remote()))
    gate.wait_for()
    treadle.cancel(ref, recursive=recursive)
    assert_cancelled(ref)
    if recursive:
        assert_cancelled(child)
    else:
        gate.open()
        assert treadle.get(child) == "finished"


@pytest.mark.parametrize("kind", ["executor", "pool"])
def test_what_a_thread_pool_submits_is_a_child_of_the_task_that_gave_it_the_work(gate, log, kind):
    @treadle.remote(resources={"a": 0.01})
    def parent(keeper):
        def submit():
            treadle.get(keeper.add.remote([after.options(num_cpus=0).remote(gate, "finished")]))

        # This runs the task again until it meets a pool that an earlier run has left.
        pools = vars(sys).setdefault("pools", {})
        if gate.path not in pools:
            pools[gate.path] = ThreadPoolExecutor(1).submit if kind == "executor" else ThreadPool(1).apply_async
            return pools[gate.path](int) and None
        pool = pools.pop(gate.path).__self__
        pool.submit(submit) if kind == "executor" else pool.apply(submit)
        log.add()
        gate.hold()

    keeper = Keeper.remote()
    ref = parent.remote(keeper)
    while not log.lines():
        if treadle.wait([ref], timeout=0.1)[0]:
            treadle.get(ref)
            ref = parent.remote(keeper)
    [[child]] = eventually(lambda: treadle.get(keeper.all.remote()))
    treadle.cancel(ref, recursive=True)
    assert_cancelled(child)


def test_a_borrower_may_cancel(gate):
    ref = on("a", after).remote(gate)
    gate.wait_for()
    treadle.get(on("b", treadle.remote(lambda refs: treadle.cancel(refs[0]))).remote([ref]))
    assert_cancelled(ref)


@pytest.mark.differs_from_ray("Ray may report it cancelled and run it all the same")
def test_a_queued_actor_call_is_cancelled_and_later_ones_still_run(gate):
    keeper = Keeper.remote()
    keeper.hold.remote(gate)
    gate.wait_for()
    cancelled, _ = keeper.add.remote("cancelled"), keeper.add.remote("kept")
    treadle.cancel(cancelled)
    assert_cancelled(cancelled)
    gate.open()
    assert treadle.get(keeper.all.remote()) == ["kept"]


def test_a_cancelled_call_stays_cancelled_if_its_actor_restarts(gate):
    keeper = Keeper.options(max_restarts=1, max_task_retries=1).remote()
    ref = keeper.hold.remote(gate)
    gate.wait_for()
    treadle.cancel(ref)
    treadle.kill(keeper, no_restart=False)
    assert_cancelled(ref)


def test_an_actor_call_cannot_be_cancelled_by_force(gate):
    keeper = Keeper.remote()
    with pytest.raises(ValueError, match="force"):
        treadle.cancel(keeper.hold.remote(gate), force=True)


def test_an_async_method_gets_asyncio_cancellation(log):
    @treadle.remote
    class Sleeper:
        async def sleep(self, seconds):
            try:
                log.add("started")
                await asyncio.sleep(seconds)
            except asyncio.CancelledError:
                log.add("cancelled")
                raise

    sleeper = Sleeper.remote()
    ref = sleeper.sleep.remote(3600)
    log.wait_for(1)
    treadle.cancel(ref)
    assert_cancelled(ref)
    assert log.wait_for(2) == ["started", "cancelled"]
    treadle.get(sleeper.sleep.remote(0))


def test_a_sync_method_can_see_that_it_was_cancelled(log):
    def run_until_cancelled(_):
        log.add("started")
        eventually(treadle.get_runtime_context().is_canceled)
        log.add("noticed")

    keeper = Keeper.remote()
    ref = keeper.call.remote(run_until_cancelled)
    log.wait_for(1)
    treadle.cancel(ref)
    assert log.wait_for(2) == ["started", "noticed"]


def stop_when_cancelled(log):
    log.add("started")
    eventually(treadle.get_runtime_context().is_canceled)
    return "partial"


@treadle.remote
class Quitter:
    def value(self, log):
        return stop_when_cancelled(log)

    def last_item(self, log):
        yield stop_when_cancelled(log)

    def no_more_items(self, log):
        stop_when_cancelled(log)
        yield from ()


@treadle.remote
class AsyncQuitter:
    async def value(self, log):
        with contextlib.suppress(asyncio.CancelledError):
            log.add("started")
            await asyncio.sleep(3600)
        return "partial"


@pytest.mark.parametrize(
    "cls", [Quitter, Quitter.options(max_concurrency=2), AsyncQuitter], ids=["sync", "threaded", "async"]
)
def test_what_a_cancelled_method_returns_is_not_its_result(log, cls):
    ref = cls.remote().value.remote(log)
    dependent = echo.remote(ref)
    log.wait_for(1)
    treadle.cancel(ref)
    assert_cancelled(ref)
    assert_cancelled(dependent)


@pytest.mark.parametrize("method", ["last_item", "no_more_items"])
def test_a_stream_that_stops_early_when_cancelled_ends_with_the_error(log, method):
    stream = getattr(Quitter.remote(), method).remote(log)
    log.wait_for(1)
    treadle.cancel(stream)
    assert_cancelled(next(stream))


def test_a_function_that_catches_the_interrupt_keeps_its_result(gate):
    @treadle.remote
    def best_so_far():
        with contextlib.suppress(KeyboardInterrupt):
            gate.hold()
        return "partial"

    ref = best_so_far.remote()
    gate.wait_for()
    treadle.cancel(ref)
    assert treadle.get(ref) == "partial"


@pytest.mark.treadle_only("the interrupt is a signal of its own")
def test_a_function_that_returns_just_ahead_of_the_interrupt_is_cancelled(log):
    @treadle.remote(max_calls=1)
    def quit_early():
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        return stop_when_cancelled(log)

    ref = quit_early.remote()
    log.wait_for(1)
    treadle.cancel(ref)
    assert_cancelled(ref)


@pytest.mark.treadle_only("the timeout option")
def test_a_task_that_overruns_its_timeout_fails_and_frees_its_slot(gate):
    with pytest.raises(exceptions.TaskTimeoutError):
        treadle.get(on("a", stubborn, num_cpus=2, timeout=0.3).remote(gate))
    assert treadle.get(on("a", echo, num_cpus=2).remote(1)) == 1
    eventually(lambda: all(map(is_gone, gate.arrivals())))


@pytest.mark.treadle_only("the timeout option")
def test_a_timeout_counts_only_running_time(gate):
    blocker = on("a", after, num_cpus=2).remote(gate, 1)
    gate.wait_for()
    refs = [echo.options(timeout=2).remote(blocker), on("a", echo, timeout=2).remote(2)]
    assert treadle.wait(refs, timeout=2.5) == ([], refs)
    gate.open()
    assert treadle.get(refs) == [1, 2]


@pytest.mark.differs_from_ray("Ray confirms the cancellation only at the call's turn")
def test_a_call_that_waits_for_one_of_an_actors_threads_is_cancelled_at_once(gate):
    keeper = Keeper.options(max_concurrency=2).remote()
    busy = [keeper.hold.remote(gate) for _ in range(2)]
    gate.wait_for(2)
    queued = keeper.add.remote(1)
    assert stays_pending(queued, *busy)
    treadle.cancel(queued)
    assert_cancelled(queued)


def test_the_error_is_also_a_task_error_only_if_the_task_had_started_or_was_an_input(gate):
    running = treadle.remote(lambda: gate.hold()).remote()
    queued = echo.remote(running)
    dependent = echo.remote(queued)
    gate.wait_for()
    for ref, is_task_error in [(queued, False), (dependent, True), (running, True)]:
        treadle.cancel(queued if ref is dependent else ref)
        with pytest.raises(TaskCancelledError) as caught:
            treadle.get(ref)
        assert isinstance(caught.value, treadle.exceptions.RayTaskError) == is_task_error


@pytest.mark.treadle_only("Ray cancels only the children that exist when the request arrives")
def test_a_recursive_cancellation_reaches_the_children_that_are_submitted_after_it(gate, log):
    @treadle.remote
    def parent():
        with contextlib.suppress(KeyboardInterrupt):
            gate.hold()
        return [treadle.remote(lambda: log.add()).remote()]

    ref = parent.remote()
    gate.wait_for()
    treadle.cancel(ref, recursive=True)
    with pytest.raises(TaskCancelledError):
        treadle.get(treadle.get(ref))
    assert not log.lines()


def test_cancelled_tasks_that_share_a_worker_all_end():
    @treadle.remote(num_cpus=2, resources={"a": 1})
    def usually_brief(seconds):
        if seconds:
            time.sleep(seconds)

    for round_number in range(25):
        treadle.get([usually_brief.remote(0) for _ in range(200)], timeout=30)
        refs = [usually_brief.remote(600) for _ in range(4)]
        time.sleep(0.001 + round_number % 5 * 0.0005)
        for ref in refs:
            treadle.cancel(ref, force=True)
        assert not treadle.wait(refs, num_returns=4, timeout=30)[1]


@pytest.mark.treadle_only("Ray ends these tasks by killing their workers when their owners die")
@pytest.mark.parametrize("is_native", [False, True])
@pytest.mark.parametrize("how", ["cancel", "crash"])
def test_the_descendants_of_a_killed_task_are_stopped(gate, log, how, is_native):
    @treadle.remote(num_cpus=0.5, max_retries=0)
    def tree(depth):
        log.add(os.getpid())
        if depth:
            ref = tree.remote(depth - 1)
            return treadle.get(ref)
        if is_native:
            # Locking a mutex twice stands for any deadlock in a C library.
            libc, mutex = ctypes.CDLL(None), ctypes.create_string_buffer(64)
            libc.pthread_mutex_lock(mutex)
            libc.pthread_mutex_lock(mutex)
        return gate.hold()

    ref = tree.remote(3)
    workers = [int(pid) for pid in log.wait_for(4)]
    if how == "cancel":
        treadle.cancel(ref, force=True, recursive=True)
    else:
        os.kill(workers[0], signal.SIGKILL)
    eventually(lambda: all(map(is_gone, workers)), 60)


@pytest.mark.treadle_only("Ray leaves an actor's calls alone when it kills their caller")
def test_a_forced_recursive_cancellation_reaches_the_calls_that_the_task_made(gate, log):
    keeper = Keeper.remote()
    keeper.hold.remote(gate)
    gate.wait_for()

    @treadle.remote
    def parent():
        calls = [keeper.add.remote("cancelled")]
        log.add()
        treadle.get(calls)

    ref = parent.remote()
    log.wait_for(1)
    assert stays_pending(ref)
    treadle.cancel(ref, force=True, recursive=True)
    with pytest.raises(TaskCancelledError):
        treadle.get(ref)
    # The actor's node may hear of the cancellation a moment after this process.
    time.sleep(1)
    gate.open()
    assert treadle.get(keeper.all.remote()) == []


@pytest.mark.treadle_only("Ray raises its interruption only once")
def test_a_task_that_is_cancelled_while_it_runs_a_finalizer_is_interrupted(gate):
    class Slow:
        def __del__(self):
            gate.hold()

    @treadle.remote
    def work():
        Slow()
        time.sleep(600)

    ref = work.remote()
    gate.wait_for()
    treadle.cancel(ref)
    with pytest.raises(TaskCancelledError):
        treadle.get(ref, timeout=30)


@pytest.mark.treadle_only("Ray forgets the children of an attempt that has ended")
@pytest.mark.parametrize("force", [False, True])
def test_a_recursive_cancellation_reaches_the_children_of_an_attempt_that_has_ended(job, gate, log, force):
    @treadle.remote(num_cpus=0, max_retries=1, retry_exceptions=True)
    def parent(keeper):
        if log.add() == 1:
            treadle.get(keeper.add.remote([after.options(num_cpus=0).remote(gate)]))
            raise ValueError
        time.sleep(600)

    keeper = Keeper.remote()
    ref = parent.remote(keeper)
    log.wait_for(2)
    gate.wait_for()
    [[child]] = treadle.get(keeper.all.remote())
    treadle.cancel(ref, recursive=True, force=force)
    with pytest.raises((treadle.exceptions.TaskCancelledError, treadle.exceptions.WorkerCrashedError)):
        treadle.get(child, timeout=20)


@pytest.mark.treadle_only("Ray forgets the children of an attempt that has ended")
def test_force_reaches_the_children_of_an_ended_attempt_after_a_gentle_cancellation(job, gate, log):
    def hold_stubbornly():
        while True:
            with contextlib.suppress(KeyboardInterrupt):
                gate.hold()

    @treadle.remote(num_cpus=0, max_retries=1, retry_exceptions=True)
    def parent():
        if log.add() == 1:
            treadle.remote(num_cpus=0)(hold_stubbornly).remote()
            gate.wait_for()
            raise ValueError
        hold_stubbornly()

    ref = parent.remote()
    child, _ = gate.wait_for(2)
    treadle.cancel(ref, recursive=True)
    eventually(lambda: gate.arrivals().count(child) > 1)
    treadle.cancel(ref, recursive=True, force=True)
    eventually(lambda: is_gone(child))


@pytest.mark.treadle_only("Ray does not follow a callback")
def test_what_a_futures_callback_submits_is_a_child_of_the_task_that_added_it(job, gate, log):
    @treadle.remote(resources={"a": 0.01})
    def parent(keeper):
        def submit(_):
            treadle.get(keeper.add.remote([after.options(num_cpus=0).remote(gate, "finished")]))

        # This runs the task again until it meets a thread for callbacks that an earlier run has left.
        future = treadle.remote(num_cpus=0, resources={"b": 0.01})(lambda: time.sleep(0.2)).remote().future()
        if vars(sys).setdefault("first_run", {}).setdefault(gate.path, future) is future:
            return future.result()
        future.add_done_callback(submit)
        log.add()
        gate.hold()

    keeper = Keeper.remote()
    ref = parent.remote(keeper)
    while not log.lines():
        if treadle.wait([ref], timeout=0.1)[0]:
            treadle.get(ref)
            ref = parent.remote(keeper)
    [[child]] = eventually(lambda: treadle.get(keeper.all.remote()))
    treadle.cancel(ref, recursive=True)
    with pytest.raises(TaskCancelledError):
        treadle.get(child, timeout=20)
