"""What goes on when a task is replaced or cancelled, because it is another process's work. Ray does the same."""

import os
import queue
import signal
import sys
import threading
import time

import pytest

import treadle
from support import MIB, eventually
from treadle.exceptions import TaskCancelledError


@pytest.fixture(autouse=True)
def _job():
    treadle.init(num_cpus=1, object_store_memory=100 * MIB)


@treadle.remote(num_cpus=0, max_retries=0)
def write(gate, log):
    try:
        gate.hold()
        log.add("written")
    finally:
        log.add("cleaned up")


def test_what_a_finished_child_has_left_runs_on_beside_its_parents_retry(gate, log):
    @treadle.remote(num_cpus=0)
    def child():
        return [write.remote(gate, log)]

    @treadle.remote
    def parent():
        if not gate.arrivals():
            _left = treadle.get(child.remote())
            gate.wait_for()
            os.kill(os.getpid(), signal.SIGKILL)

    treadle.get(parent.remote())
    gate.open()
    assert log.wait_for(2) == ["written", "cleaned up"]


def test_the_handlers_of_a_crashed_attempts_children_run(gate, log):
    @treadle.remote
    def parent():
        if not gate.arrivals():
            _child = write.remote(gate, log)
            gate.wait_for()
            os.kill(os.getpid(), signal.SIGKILL)

    treadle.get(parent.remote())
    gate.open()
    eventually(lambda: "cleaned up" in log.lines())


def test_a_recursive_cancellation_spares_what_an_earlier_tasks_thread_has_submitted(gate, log):
    @treadle.remote
    def parent(is_first):
        def serve():
            sys.orders.get()
            sys.child = write.remote(gate, log)

        if is_first:
            sys.orders = queue.Queue()
            threading.Thread(target=serve, daemon=True).start()
        else:
            sys.orders.put(None)
            for _ in range(6000):
                time.sleep(0.01)

    treadle.get(parent.remote(is_first=True))
    ref = parent.remote(is_first=False)
    gate.wait_for()
    treadle.cancel(ref, recursive=True)
    with pytest.raises(TaskCancelledError):
        treadle.get(ref)
    gate.open()
    assert log.wait_for(2) == ["written", "cleaned up"]
