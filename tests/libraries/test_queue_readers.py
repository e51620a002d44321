"""A `Queue` gives an item only to a reader that is still there to receive it."""

import asyncio
import contextlib
import os
import sys
import threading
import time

import pytest

import treadle
from support import eventually
from support.fleets import connected_fleet
from treadle.util.queue import Empty, Queue
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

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


@pytest.mark.parametrize("before_the_pause", [0, 3])
def test_a_reader_that_runs_twice_at_once_gets_every_item(fleet, log, before_the_pause):
    @treadle.remote
    def collect(queue):
        log.add("started")
        items = [queue.get() for _ in range(before_the_pause)]
        log.add("reading")
        return items + list(iter(queue.get, "end"))

    queue = Queue()
    queue.put_nowait_batch(range(before_the_pause))
    fleet.start()
    [node] = fleet.start()
    eventually(lambda: len(treadle.nodes()) == 3)
    there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    reading = collect.options(scheduling_strategy=there).remote(queue)
    log.wait_for(2)
    node.freeze()
    log.wait_for(3)
    node.thaw()
    for item in range(before_the_pause, 40):
        queue.put(item)
        time.sleep(0.02)
    queue.put("end")
    assert treadle.get(reading, timeout=30) == list(range(40))


def test_a_retry_does_not_pass_over_the_items_that_its_task_has_lost(fleet, tmp_path):
    @treadle.remote(max_retries=-1)
    def collect(queue, taken_before_crash):
        if not (crashed := tmp_path / str(taken_before_crash)).exists():
            crashed.touch()
            queue.get_nowait_batch(taken_before_crash)
            os._exit(1)
        return list(iter(queue.get, "end"))

    queue = Queue()
    queue.put_nowait_batch([0, 1, "end"] * 2)
    assert treadle.get(collect.remote(queue, 0)) == [0, 1]
    with pytest.raises(treadle.exceptions.RayError, match="run again"):
        treadle.get(collect.remote(queue, 1))
    assert drained(queue) == [1, "end"]


def test_no_item_is_taken_while_an_attempt_that_found_none_may_still_win(fleet, log, tmp_path):
    @treadle.remote
    def poll(queue):
        try:
            items = [queue.get_nowait()]
        except Empty:
            items = []
        finally:
            log.add("asked")
        while not (tmp_path / str(len(items))).exists():
            time.sleep(0.05)
        return items

    queue = Queue()
    queue.size()
    fleet.start()
    [node] = fleet.start()
    eventually(lambda: len(treadle.nodes()) == 3)
    polling = poll.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True)).remote(queue)
    log.wait_for(1)
    node.freeze()
    queue.put(1)
    log.wait_for(2)
    (tmp_path / "0").touch()
    node.thaw()
    assert treadle.get(polling, timeout=30) + drained(queue) == [1]


@pytest.mark.parametrize("way", ["timeout", "async"])
def test_an_attempt_that_may_stop_waiting_keeps_others_from_taking(fleet, tmp_path, way):
    @treadle.remote(max_retries=1)
    def first_item(queue):
        if (crashed := tmp_path / "crashed").exists():
            queue.put("item")
        else:
            crashed.touch()
            # The attempt dies once the queue has answered its first try, as it begins to wait.
            sys.modules[Queue.__module__]._Deadline.time_left = lambda _: os._exit(1)
        return queue.get(timeout=600) if way == "timeout" else asyncio.run(queue.get_async())

    queue = Queue()
    queue.size()
    with pytest.raises(treadle.exceptions.DuplicateAttemptError):
        treadle.get(first_item.remote(queue), timeout=30)
    assert drained(queue) == ["item"]


@pytest.mark.parametrize("way", ["timeout", "cancellation"])
def test_an_attempt_that_has_given_up_waiting_keeps_others_from_taking(fleet, tmp_path, way):
    @treadle.remote(max_retries=1)
    def first_item(queue):
        if (crashed := tmp_path / "crashed").exists():
            queue.put("item")
            return queue.get()
        crashed.touch()
        with contextlib.suppress(Empty, TimeoutError):
            queue.get(timeout=0.2) if way == "timeout" else asyncio.run(asyncio.wait_for(queue.get_async(), 0.2))
        os._exit(1)

    queue = Queue()
    with pytest.raises(treadle.exceptions.DuplicateAttemptError):
        treadle.get(first_item.remote(queue), timeout=30)
    assert drained(queue) == ["item"]


@pytest.mark.parametrize("ending", ["return", "yield", "raise"])
def test_a_refused_attempt_gives_no_result_although_only_its_thread_saw_the_error(fleet, tmp_path, ending):
    def collect(queue):
        if not (crashed := tmp_path / "crashed").exists():
            crashed.touch()
            queue.get()
            os._exit(1)
        items = []
        (reader := threading.Thread(target=lambda: items.append(queue.get()))).start()
        reader.join()
        return items[0] if ending == "raise" else items

    def stream(queue):
        yield collect(queue)

    queue = Queue()
    queue.put_nowait_batch([0, 1])
    result = treadle.remote(max_retries=1)(stream if ending == "yield" else collect).remote(queue)
    with pytest.raises(treadle.exceptions.DuplicateAttemptError):
        treadle.get(next(result) if ending == "yield" else result, timeout=30)


def test_a_wait_times_out_although_the_queues_actor_cannot_start(fleet):
    @treadle.remote
    def poll(queue):
        with contextlib.suppress(TimeoutError):
            return asyncio.run(asyncio.wait_for(queue.get_async(), 0.2))
        return "timed out"

    queue = Queue(actor_options={"resources": {"absent": 1}})
    assert treadle.get(poll.remote(queue), timeout=20) == "timed out"
