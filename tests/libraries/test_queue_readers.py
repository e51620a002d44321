"""A `Queue` gives an item only to a reader that is still there to receive it."""

import asyncio
import contextlib
import time

import pytest

import treadle
from support.fleets import connected_fleet
from treadle.util.queue import Queue

pytestmark = pytest.mark.treadle_only("Ray's queue loses these items")


@pytest.fixture
def fleet():
    with connected_fleet(1, cpus=2, resources='{"reader": 1}') as fleet:
        yield fleet


def drained(queue):
    return queue.get_nowait_batch(queue.size())


def test_a_reader_that_was_killed_takes_nothing(fleet, log):
    @treadle.remote
    class Reader:
        def read(self, queue):
            log.add("reading")
            return queue.get()

    queue, reader = Queue(), Reader.remote()
    queue.size()
    reading = reader.read.remote(queue)
    log.wait_for(1)
    time.sleep(1)
    treadle.kill(reader)
    with pytest.raises(treadle.exceptions.RayActorError):
        treadle.get(reading)
    queue.put_nowait_batch(range(5))
    assert drained(queue) == list(range(5))


def test_a_coroutine_that_has_stopped_waiting_takes_nothing_and_adds_nothing(fleet):
    async def give_up_on(call):
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(call, 0.5)

    queue = Queue(maxsize=5)
    queue.size()
    asyncio.run(give_up_on(queue.get_async()))
    queue.put_nowait_batch(range(5))
    asyncio.run(give_up_on(queue.put_async("late")))
    assert drained(queue) == list(range(5))
    assert drained(queue) == []


def test_an_item_whose_reader_gave_up_while_it_was_on_its_way_is_put_back(fleet):
    [host] = fleet.start(resources='{"queue": 1}')
    queue = Queue(actor_options={"resources": {"queue": 1}})
    queue.put_nowait_batch(range(3))
    host.freeze()
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(queue.get_async(), 0.5))
    host.thaw()
    assert [queue.get(timeout=20) for _ in range(3)] == [0, 1, 2]


def test_a_long_pause_of_the_queues_node_loses_no_item(fleet, log):
    @treadle.remote(resources={"reader": 1})
    def read_until_end(queue):
        log.add("reading")
        return list(iter(queue.get, "end"))

    fleet.start()
    [host] = fleet.start(resources='{"queue": 1}')
    queue = Queue(actor_options={"resources": {"queue": 1}})
    queue.size()
    reading = read_until_end.remote(queue)
    log.wait_for(1)
    time.sleep(1)
    host.freeze()
    time.sleep(20)
    host.thaw()
    time.sleep(12)
    for item in [0, 1, 2, 3, 4, "end"]:
        queue.put(item)
    try:
        assert treadle.get(reading, timeout=40) == [0, 1, 2, 3, 4]
    except treadle.exceptions.RayActorError:
        assert drained(queue) == [0, 1, 2, 3, 4, "end"]
