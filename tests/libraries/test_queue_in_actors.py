"""The retry of an actor's call or constructor is given the items that its lost attempt took from a `Queue`."""

import os

import pytest

import treadle
from support.fleets import connected_fleet
from support.tasks import Keeper
from treadle.util.queue import Queue

pytestmark = pytest.mark.treadle_only("In Ray a retry misses these items")


@pytest.fixture
def fleet():
    with connected_fleet(1, cpus=2) as fleet:
        yield fleet


@pytest.fixture
def queue(fleet):
    (queue := Queue()).put_nowait_batch(range(8))
    return queue


@treadle.remote(max_restarts=3, max_task_retries=3)
class Runner:
    def __init__(self, construct=list):
        self.state = construct()

    @treadle.method(retry_exceptions=[ConnectionError])
    def run(self, function):
        return function(self.state)


@treadle.remote(max_restarts=3, max_task_retries=3)
class AsyncRunner:
    @treadle.method(retry_exceptions=[ConnectionError])
    async def run(self, function):
        return function([])


@pytest.mark.parametrize("reader", ["itself", "a coroutine", "a child", "an actor that it keeps"])
@pytest.mark.parametrize("creator", ["the driver", "a task"])
def test_a_retried_call_gets_the_same_items_after_a_crash_and_reads_on_after_an_exception(queue, log, creator, reader):
    def read(state, count):
        if reader == "a child":
            return treadle.get(treadle.remote(lambda: queue.get_nowait_batch(count)).remote())
        if reader == "an actor that it keeps":
            state[:] = state or [Keeper.remote()]
            return treadle.get(state[0].call.remote(lambda _: queue.get_nowait_batch(count)))
        return [queue.get() for _ in range(count)]

    def collect(state):
        attempt = len(log.lines())
        log.add(str(items := read(state, [4, 1, 4, 2][attempt])))
        if attempt == 1:
            raise ConnectionError
        return items if attempt == 3 else os._exit(1)

    def start():
        actor = (AsyncRunner if reader == "a coroutine" else Runner).remote()
        return [
            treadle.get(actor.run.remote(it), timeout=60) for it in (collect, lambda it: read(it, queue.size() - 4))
        ]

    assert (start() if creator == "the driver" else treadle.get(treadle.remote(start).remote())) == [[1, 2], [3]]
    assert log.lines() == ["[0, 1, 2, 3]", "[0]", "[1, 2, 3, 4]", "[1, 2]"]
    assert queue.get_nowait_batch(queue.size()) == [4, 5, 6, 7]


def test_a_constructor_that_crashed_gets_the_same_items_and_a_later_life_reads_on(queue, log):
    def construct():
        items = [queue.get(), queue.get()]
        return items if log.add() > 1 else os._exit(1)

    actor = Runner.remote(construct)
    assert treadle.get(actor.run.remote(list), timeout=60) == [0, 1]
    assert treadle.get(actor.run.remote(lambda state: state if log.add() > 3 else os._exit(1)), timeout=60) == [2, 3]
    assert queue.get_nowait_batch(queue.size()) == [4, 5, 6, 7]
