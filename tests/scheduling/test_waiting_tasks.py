"""A task that waits releases what the awaited work needs, however it waits, and waiting tasks do not fill the node."""

import asyncio
import concurrent.futures
import itertools
import os
import subprocess
import sys
import threading
import time

import joblib
import numpy as np
import pytest

import treadle
from support import MIB, metrics
from support.signals import Log
from treadle.util.joblib import register_treadle

pytestmark = pytest.mark.treadle_only("Ray releases a task's CPUs only for a wait on its main thread")


def start(cluster, **options):
    cluster.add_node(object_store_memory=100 * MIB, **options)
    cluster.connect()


def by_await(ref):
    async def wait():
        return await ref

    return asyncio.run(wait())


def by_future(ref):
    return ref.future().result()


def on_a_thread(ref):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        return pool.submit(treadle.get, ref).result()


SPIN = "import time\nuntil = time.monotonic() + 1\nwhile time.monotonic() < until: pass"
WAYS = [by_await, by_future, on_a_thread]
size = treadle.remote(lambda data: len(data))


@pytest.mark.parametrize("cpus", [1, 4])
def test_a_task_releases_its_cpu_and_the_room_for_its_inputs_however_it_waits(cluster, cpus):
    @treadle.remote
    def parent(data, others, wait):
        return wait(size.remote(others[0]))

    @treadle.remote(_generator_backpressure_num_objects=1)
    def batches(data):
        yield from range(3)

    start(cluster, num_cpus=cpus)
    first, second = (treadle.put(np.ones(60 * MIB, np.uint8)) for _ in range(2))
    for wait in 2 * WAYS:
        assert treadle.get(parent.remote(first, [second], wait), timeout=30) == 60 * MIB
    assert [treadle.get(size.remote(second), timeout=30) for _ in batches.remote(first)] == [60 * MIB] * 3


def test_a_constructor_with_a_large_input_may_wait_for_a_task_with_another(cluster):
    @treadle.remote
    class Loader:
        def __init__(self, data, others):
            self.found = treadle.get(size.remote(others[0]))

        def read(self):
            return self.found

    start(cluster, num_cpus=2)
    first, second = (treadle.put(np.ones(60 * MIB, np.uint8)) for _ in range(2))
    assert treadle.get(Loader.remote(first, [second]).read.remote(), timeout=30) == 60 * MIB


def test_a_task_whose_futures_are_done_holds_its_cpu_again(cluster, gate):
    @treadle.remote
    def parent():
        by_future(size.remote("weft"))
        gate.hold()

    start(cluster, num_cpus=1)
    ref = parent.remote()
    gate.wait_for()
    later = size.remote("warp")
    assert not treadle.wait([later], timeout=1)[0]
    gate.open()
    assert treadle.get([ref, later]) == [None, 4]


@pytest.mark.parametrize("how", ["future", "thread"])
def test_a_task_that_computes_beside_a_wait_keeps_its_cpu(cluster, how):
    @treadle.remote
    def compute(pending):
        if how == "future":
            pending[0].future()
        else:
            threading.Thread(target=treadle.wait, args=[pending], daemon=True).start()
        began = time.monotonic()
        while time.monotonic() < began + 0.7:
            pass
        return began, began + 0.7

    start(cluster, num_cpus=1)
    never = size.options(resources={"absent": 1}).remote("")
    runs = sorted(treadle.get([compute.remote([never]) for _ in range(3)], timeout=30))
    assert all(earlier[1] <= later[0] for earlier, later in itertools.pairwise(runs))


def spin(seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        pass


@pytest.mark.parametrize("how", ["thread", "process", "sleep"])
def test_a_task_that_is_busy_elsewhere_or_asleep_beside_a_future_keeps_its_cpu(cluster, how):
    @treadle.remote
    def busy(pending):
        began = time.monotonic()
        if how == "thread":
            helper = threading.Thread(target=spin, args=[1])
            helper.start()
            pending[0].future()
            helper.join()
        elif how == "process":
            with subprocess.Popen([sys.executable, "-S", "-c", SPIN]):
                pending[0].future()
        else:
            pending[0].future()
            time.sleep(1)
        return began, began + 0.9

    start(cluster, num_cpus=1)
    never = size.options(resources={"absent": 1}).remote("")
    runs = sorted(treadle.get([busy.remote([never]) for _ in range(3)], timeout=30))
    assert all(earlier[1] <= later[0] for earlier, later in itertools.pairwise(runs))


@pytest.mark.disruptive
def test_a_task_whose_threads_poll_on_a_crowded_core_releases_its_cpu(cluster):
    def poll(future):
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), 19)
        while not future.done():
            time.sleep(0.001)

    @treadle.remote
    def parent(core):
        os.sched_setaffinity(0, [core])
        future = size.remote("weft").future()
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            list(pool.map(poll, [future] * 32))
        return future.result()

    start(cluster, num_cpus=1)
    core = max(os.sched_getaffinity(0))
    with subprocess.Popen([sys.executable, "-S", "-c", "while True: pass"]) as crowd:
        try:
            os.sched_setaffinity(crowd.pid, [core])
            assert treadle.get(parent.remote(core), timeout=60) == 4
        finally:
            crowd.kill()


def test_a_task_with_many_waiting_threads_releases_its_cpu(cluster):
    @treadle.remote
    def parent():
        with concurrent.futures.ThreadPoolExecutor(200) as pool:
            return sum(pool.map(treadle.get, [size.remote("weft") for _ in range(200)]))

    start(cluster, num_cpus=1)
    assert treadle.get(parent.remote(), timeout=60) == 800


def test_a_task_that_polls_a_future_releases_its_cpu(cluster):
    @treadle.remote
    def parent(pause):
        future = size.remote("weft").future()
        while not future.done():
            time.sleep(pause)
        return future.result()

    start(cluster, num_cpus=1)
    assert treadle.get([parent.remote(pause) for pause in (0.01, 0.0001, 1)], timeout=30) == [4, 4, 4]


@pytest.mark.disruptive
def test_busy_children_do_not_hold_back_a_task_that_their_parents_need(cluster, gate):
    @treadle.remote
    class Flag:
        is_set = False

        def read(self):
            time.sleep(0.01)
            return self.is_set

        def set(self):
            self.is_set = True

    check = treadle.remote(lambda flag: treadle.get(flag.read.remote()))

    @treadle.remote
    def poll(flag):
        gate.hold()
        while not treadle.get(check.remote(flag)):
            pass

    @treadle.remote
    def wait(flag, pollers):
        Log(gate.path).add(os.getpid())
        treadle.get(pollers)

    start(cluster, num_cpus=2)
    flag = Flag.remote()
    pollers = [poll.remote(flag)]
    waiters = [wait.remote(flag, pollers) for _ in range(39)]
    gate.wait_for(40)
    gate.open()
    treadle.wait(pollers, timeout=1)
    # No worker that the others have used can run a task that has a timeout.
    finish = treadle.remote(timeout=60)(lambda flag: treadle.get(flag.set.remote()))
    treadle.get([finish.remote(flag), *waiters], timeout=40)


def test_a_child_that_was_killed_for_memory_does_not_wait_for_a_parent_that_awaits_it(cluster):
    @treadle.remote
    def child():
        data = b"x" * (300 * MIB)
        time.sleep(2)
        return len(data)

    @treadle.remote
    def parent():
        table, refs = b"x" * (100 * MIB), [child.remote(), child.remote()]
        concurrent.futures.wait([ref.future() for ref in refs])
        return sum(treadle.get(refs)) + len(table)

    start(cluster, num_cpus=4, memory=600 * MIB)
    assert treadle.get(parent.remote(), timeout=60) == 700 * MIB


def test_a_get_while_the_function_is_being_loaded_releases_the_cpu(cluster, tmp_path, monkeypatch):
    (tmp_path / "rates_at_import.py").write_text(
        "import treadle\nRATE = treadle.get(treadle.remote(lambda: 7).remote())\ndef convert(n): return n * RATE\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    start(cluster, num_cpus=2)
    convert = __import__("rates_at_import").convert
    try:
        task = treadle.remote(lambda: convert(2))
        assert treadle.get([task.remote(), task.remote()], timeout=30) == [14, 14]
    finally:
        del sys.modules["rates_at_import"]


@pytest.mark.disruptive
def test_tasks_that_wait_for_one_busy_actor_do_not_each_get_a_process(cluster):
    @treadle.remote
    class Log:
        def write(self, number):
            time.sleep(0.02)
            return number

    start(cluster, num_cpus=2, memory=512 * MIB)
    log, work = Log.remote(), treadle.remote(lambda log, number: treadle.get(log.write.remote(number)))
    treadle.get(log.write.remote(0))
    refs, most = [work.remote(log, number) for number in range(700)], 0
    while treadle.wait(refs, num_returns=len(refs), timeout=0.5)[1]:
        most = max(most, metrics.workers())
    assert treadle.get(refs) == [*range(700)]
    assert most < 150


@pytest.mark.disruptive
def test_tasks_that_all_wait_for_each_other_all_get_a_process(cluster):
    @treadle.remote
    class Barrier:
        def __init__(self):
            self.arrived, self.is_open = 0, asyncio.Event()

        async def meet(self, count):
            self.arrived += 1
            if self.arrived == count:
                self.is_open.set()
            await self.is_open.wait()

    start(cluster, num_cpus=2)
    barrier, meet = Barrier.remote(), treadle.remote(lambda barrier: treadle.get(barrier.meet.remote(120)))
    treadle.get([meet.remote(barrier) for _ in range(120)], timeout=60)


def test_tasks_that_hold_every_cpu_can_each_use_joblib(cluster, gate):
    @treadle.remote
    def fit():
        register_treadle()
        gate.hold()
        with joblib.parallel_config("treadle"):
            return joblib.Parallel(n_jobs=2)(joblib.delayed(abs)(-number) for number in range(3))

    start(cluster, num_cpus=2)
    refs = [fit.remote(), fit.remote()]
    gate.wait_for(2)
    gate.open()
    assert treadle.get(refs, timeout=45) == [[0, 1, 2]] * 2
