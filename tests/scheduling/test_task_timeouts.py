"""A task's timeout kills its worker, so that worker must own nothing that an earlier task made."""

import os
import threading
import time

import psutil
import pytest

import treadle
from support import MIB, eventually, metrics
from support.signals import Gate
from treadle.exceptions import TaskTimeoutError

pytestmark = pytest.mark.treadle_only("Ray's tasks have no timeout")

VALUE = b"x" * (2 * MIB)


@pytest.fixture(autouse=True)
def one_cpu(cluster):
    cluster.add_node(num_cpus=1, object_store_memory=100 * MIB)
    cluster.connect()


@treadle.remote(num_cpus=0)
class Keeper:
    refs = None

    def keep(self, refs):
        self.refs = refs

    def has_refs(self):
        return self.refs is not None

    def read(self):
        return treadle.get(self.refs)


def overrun():
    for _ in range(3):
        with pytest.raises(TaskTimeoutError):
            treadle.get(treadle.remote(timeout=0.3, max_retries=0)(lambda: time.sleep(60)).remote())


@pytest.mark.parametrize("timeout", [None, 100])
def test_another_tasks_timeout_loses_neither_a_put_nor_a_running_child(gate, timeout):
    @treadle.remote(timeout=timeout)
    def produce(keeper):
        treadle.get(keeper.keep.remote([treadle.put(VALUE)]))
        child = treadle.remote(num_cpus=0)(lambda: gate.hold() or "done").remote()
        gate.wait_for()
        return [child]

    keeper = Keeper.remote()
    [child] = treadle.get(produce.remote(keeper))
    overrun()
    gate.open()
    assert treadle.get([keeper.read.remote(), child]) == [[VALUE], "done"]


def test_another_tasks_timeout_does_not_end_an_actor():
    keeper = treadle.get(treadle.remote(lambda: Keeper.remote()).remote())
    treadle.get(keeper.keep.remote([treadle.put(VALUE)]))
    overrun()
    assert treadle.get(keeper.read.remote()) == [VALUE]


def test_another_tasks_timeout_does_not_lose_what_a_thread_put_after_its_task_had_ended(gate):
    @treadle.remote
    def leave_thread(keeper):
        threading.Thread(target=lambda: gate.hold() or keeper.keep.remote([treadle.put(VALUE)])).start()

    keeper = Keeper.remote()
    treadle.get(leave_thread.remote(keeper))
    gate.open()
    eventually(lambda: treadle.get(keeper.has_refs.remote()))
    overrun()
    assert psutil.pid_exists(*gate.arrivals())
    assert treadle.get(keeper.read.remote()) == [VALUE]


@pytest.mark.parametrize("timeout", [4, None], ids=["timeout", "forced cancel"])
def test_stopping_a_task_does_not_lose_what_an_earlier_tasks_thread_put_while_it_ran(gate, timeout):
    def saved():
        return treadle.wait([treadle.put(VALUE)])[0][0]

    @treadle.remote
    def leave_thread(keeper):
        threading.Thread(target=lambda: gate.hold() or keeper.keep.remote([saved()])).start()

    keeper = Keeper.remote()
    assert not treadle.get(keeper.has_refs.remote())
    treadle.get(leave_thread.remote(keeper))
    stopped = treadle.remote(timeout=timeout)(lambda: gate.open() or time.sleep(600)).remote()
    eventually(lambda: treadle.get(keeper.has_refs.remote()))
    if timeout is None:
        treadle.cancel(stopped, force=True)
    treadle.wait([stopped])
    assert treadle.get(treadle.get(keeper.__ray_call__.remote(lambda self: self.refs))) == [VALUE]


def test_a_timeout_does_not_end_the_task_that_an_earlier_tasks_thread_submitted_meanwhile(gate, log):
    timed_out = Gate(log.path)

    @treadle.remote(num_cpus=0, max_retries=0)
    def child():
        timed_out.hold()
        return "finished"

    @treadle.remote
    def leave_thread(keeper):
        threading.Thread(target=lambda: gate.hold() or keeper.keep.remote([child.remote()])).start()

    keeper = Keeper.remote()
    assert not treadle.get(keeper.has_refs.remote())
    treadle.get(leave_thread.remote(keeper))
    with pytest.raises(TaskTimeoutError):
        treadle.get(treadle.remote(timeout=3, max_retries=0)(lambda: gate.open() or time.sleep(600)).remote())
    timed_out.open()
    eventually(lambda: treadle.get(keeper.has_refs.remote()))
    assert treadle.get(keeper.read.remote()) == ["finished"]


def test_a_short_pause_of_its_worker_does_not_time_a_task_out(gate):
    ref = treadle.remote(timeout=3, max_retries=0)(lambda: gate.hold() or "done").remote()
    worker = psutil.Process(*gate.wait_for())
    worker.suspend()
    gate.open()
    time.sleep(4)
    worker.resume()
    assert treadle.get(ref, timeout=60) == "done"


def test_a_task_that_is_sent_to_a_worker_that_has_just_been_paused_does_not_time_out():
    timed = treadle.remote(timeout=1, max_retries=0)(lambda: os.getpid())
    worker = psutil.Process(treadle.get(timed.options(timeout=60).remote()))
    worker.suspend()
    time.sleep(0.2)  # The node usually hears of the stop in this time, and does not yet suspect the worker.
    ref = timed.remote()
    time.sleep(2)
    worker.resume()
    assert treadle.get(ref, timeout=60)


@pytest.mark.disruptive
def test_timed_tasks_that_each_use_up_a_worker_leave_few_behind():
    store = treadle.remote(timeout=60)(lambda number: treadle.put(number))
    refs, most = [store.remote(number) for number in range(300)], 0
    while treadle.wait(refs, num_returns=len(refs), timeout=0.2)[1]:
        most = max(most, metrics.workers())
    assert treadle.get(treadle.get(refs)) == [*range(300)]
    assert most < 40
