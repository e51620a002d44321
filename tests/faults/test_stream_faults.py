"""A stream is the output of one run of its generator, and all of it. Its lost items are computed again."""

import contextlib
import os
import random
import signal
import threading
import time
from functools import partial

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.processes import freeze, is_gone
from support.tasks import Keeper, echo

if ON_RAY:
    pytest.skip("treadle_only: these tests inject faults with the fault kit", allow_module_level=True)

from support.fleets import connected_fleet
from treadle import exceptions

ITEM_BYTES = 300_000


@treadle.remote
def shuffled(gate):
    numbers = list(range(100))
    random.SystemRandom().shuffle(numbers)
    yield from numbers[:10]
    gate.hold()
    yield from numbers[10:]


def read_ten(generator, gate):
    return [treadle.get(next(generator)) for _ in range(10)], gate.wait_for()[0]


def test_a_retry_that_yields_other_items_ends_the_stream_with_an_error(gate):
    treadle.init(num_cpus=2, object_store_memory=100 * MIB)
    generator = shuffled.remote(gate)
    _, worker = read_ten(generator, gate)
    os.kill(worker, signal.SIGKILL)
    gate.open()
    [last] = generator
    with pytest.raises(exceptions.GeneratorDivergedError):
        treadle.get(last)


@pytest.mark.parametrize("is_method", [False, True])
def test_a_retry_that_ends_early_ends_the_stream_with_an_error(log, is_method):
    def shrinking(*_):
        yield 1
        if log.add() == 1:
            yield 2
            log.wait_for(2)
            os._exit(1)

    treadle.init(num_cpus=2, object_store_memory=100 * MIB)
    actor = treadle.remote(max_restarts=1, max_task_retries=1)(type("Source", (), {"items": shrinking})).remote()
    generator = (actor.items if is_method else treadle.remote(shrinking)).remote()
    assert treadle.get([next(generator), next(generator)]) == [1, 2]
    log.add()
    with pytest.raises(exceptions.GeneratorDivergedError):
        treadle.get(generator.completed())


def test_a_paused_generator_keeps_its_stream(gate):
    treadle.init(num_cpus=2, object_store_memory=100 * MIB)
    generator = shuffled.remote(gate)
    numbers, worker = read_ten(generator, gate)
    freeze(worker)
    gate.open()
    time.sleep(6)
    os.kill(worker, signal.SIGCONT)
    assert sorted(numbers + treadle.get(list(generator))) == list(range(100))


@treadle.remote
def brief(node=None, log=None):
    if node:
        log.add(os.getpid())
        time.sleep(0.1)
        freeze(node)
    yield "first"
    if node:
        yield [treadle.put(1), treadle.put(2)]
        yield "last"
        threading.Timer(0.1, os._exit, [1]).start()


def test_a_brief_generator_whose_worker_crashes_at_its_end_is_not_cut_short(cluster, log):
    cluster.add_node(num_cpus=0, object_store_memory=100 * MIB)
    node = cluster.add_node(num_cpus=1, resources={"licence": 4}, object_store_memory=100 * MIB)
    cluster.wait_for_nodes()
    cluster.connect()
    # A node batches results only while more of the job's tasks are queued on it.
    holder = Keeper.options(num_cpus=0, resources={"licence": 4}).remote()
    treadle.get(holder.pid.remote())
    _queued = [echo.options(num_cpus=0, resources={"licence": 1}).remote(0) for _ in range(4)]
    for count in range(1, 9):
        # These runs teach the driver that the generator is brief.
        for _ in range(40):
            treadle.get(brief.remote().completed())
        generator = brief.options(max_retries=0).remote(node.pid, log)
        eventually(partial(is_gone, int(log.wait_for(count)[-1])))
        os.kill(node.pid, signal.SIGCONT)
        with contextlib.suppress(exceptions.WorkerCrashedError):
            treadle.get(generator.completed(), timeout=30)
            assert len(list(generator)) == 3


@treadle.remote(copies=1)
def tables(seed, raises):
    yield random.Random(seed).randbytes(ITEM_BYTES)
    if raises:
        raise ValueError


@pytest.mark.parametrize("returns", ["streaming", "dynamic"])
@pytest.mark.parametrize(("seed", "raises"), [(7, False), (7, True), (None, False)])
def test_a_lost_item_is_computed_again_if_it_comes_out_the_same(seed, raises, returns):
    with connected_fleet(1, cpus=0, object_store_memory="64MiB") as fleet:
        workers = fleet.start(2, cpus=2)
        item, *_ = treadle.get(tables.options(num_returns=returns).remote(seed, raises))
        [holder] = eventually(lambda: [node for node in workers if node.metrics()["store_memory_bytes"] >= ITEM_BYTES])
        fleet.kill(holder)
        if seed is None:
            with pytest.raises(exceptions.ObjectLostError):
                treadle.get(item, timeout=30)
        else:
            assert treadle.get(item, timeout=30) == random.Random(seed).randbytes(ITEM_BYTES)
