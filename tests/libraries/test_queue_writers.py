"""A put to a `Queue` that raises has added nothing, and one that returns has added its item, in order."""

import asyncio
import contextlib
import inspect
import os
import signal

import pytest

import treadle
from support import eventually
from support.fleets import connected_fleet
from support.processes import freeze
from support.tasks import Keeper
from treadle.util.queue import Queue
from treadle.util.queue._tickets import PutTicket

pytestmark = pytest.mark.treadle_only("Ray's queue adds these items twice")


@pytest.fixture
def fleet():
    with connected_fleet(1, cpus=2) as fleet:
        yield fleet


def drained(queue):
    return queue.get_nowait_batch(queue.size())


async def time_out(put):
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(put, 0.2)


@pytest.mark.parametrize("ending", ["an error that is not final", "a cancellation"])
def test_a_put_that_is_repeated_because_it_had_no_answer_adds_its_item_once(fleet, ending):
    [host] = fleet.start(resources="queue=1")
    queue = Queue(maxsize=3, actor_options={"resources": {"queue": 1}})
    queue.put([0])
    host.freeze()
    if ending == "a cancellation":
        asyncio.run(time_out(queue.put_async([1])))
    else:
        with pytest.raises(treadle.exceptions.ActorUnreachableError):
            queue.put([1])
    host.thaw()

    def put_again():
        with contextlib.suppress(treadle.exceptions.ActorUnreachableError):
            queue.put([1])
            return True

    eventually(put_again)
    queue.put([1])
    assert drained(queue) == [[0], [1], [1]]


def test_a_put_that_was_cancelled_adds_nothing_whoever_repeats_it_and_whatever_its_item(fleet):
    async def send(item):
        await queue.put_async(item)

    async def produce():
        prepared = queue.put_async(lambda: 2)
        await time_out(asyncio.create_task(send(lambda: 1)))
        await asyncio.gather(*(time_out(queue.put_async(lambda: "dropped")) for _ in range(3)))
        fleet.start(resources="queue=1")
        await asyncio.create_task(prepared)
        await asyncio.create_task(send(lambda: 1))

    queue = Queue(maxsize=2, actor_options={"resources": {"queue": 1}})
    asyncio.run(produce())
    assert [item() for item in drained(queue)] == [2, 1]


def test_the_put_of_a_call_that_is_cancelled_adds_nothing_and_holds_nobody_up(fleet, log):
    @treadle.remote
    class Sender:
        async def send(self, queue):
            asyncio.get_running_loop().call_soon(log.add)
            await queue.put_async("tick")

    queue, sender = Queue(actor_options={"resources": {"queue": 1}}), Sender.remote()
    first = sender.send.remote(queue)
    log.wait_for(1)
    treadle.cancel(first)
    treadle.wait([first], timeout=30)
    fleet.start(resources="queue=1")
    treadle.get(sender.send.remote(queue), timeout=30)
    assert drained(queue) == ["tick"]


def put_without_the_last_message(producer, queue, item):
    def put(_):
        PutTicket._tell = lambda *_: None
        queue.put(item)

    treadle.get(producer.call.remote(put))


def test_a_put_that_has_returned_is_not_lost_or_overtaken_although_its_producer_dies(fleet):
    queue, producer = Queue(), Keeper.remote()
    put_without_the_last_message(producer, queue, "item")
    queue.put("end")
    treadle.kill(producer)
    assert [queue.get_nowait(), queue.get_nowait()] == ["item", "end"]


def test_a_silent_producer_holds_readers_up_only_until_it_is_given_up_on_and_may_still_withdraw(fleet):
    queue, producer = Queue(maxsize=4), Keeper.remote()
    process = treadle.get(producer.call.remote(lambda _: treadle._native.this_process()))
    assert all(treadle.get([queue.actor.stage.remote(it.encode(), process, it) for it in ("raised", "late")]))
    put_without_the_last_message(producer, queue, "returned")
    freeze(pid := treadle.get(producer.pid.remote()))
    try:
        queue.put("another's")
        assert drained(queue) == ["returned", "another's"]
        queue.put_nowait_batch(range(4))
        assert drained(queue) == list(range(4))
    finally:
        os.kill(pid, signal.SIGCONT)
    treadle.get([queue.actor.withdraw.remote(b"raised"), queue.actor.publish.remote(b"late")])
    assert drained(queue) == ["late"]


def test_a_put_whose_item_is_pending_does_not_hold_up_an_earlier_one(fleet):
    async def produce():
        await asyncio.gather(queue.put_async(1), queue.put_async(treadle.remote(lambda: queue.get() + 1).remote()))

    queue = Queue()
    asyncio.run(asyncio.wait_for(produce(), 30))
    assert drained(queue) == [2]


def test_a_put_runs_its_items_reducer_once(fleet):
    class Item:
        def __reduce__(self):
            return int, (next(numbers),)

    queue, numbers = Queue(), iter(range(2))
    queue.put(Item())
    assert drained(queue) == [0]


def test_put_async_can_be_sent_and_is_a_method_of_an_actor_that_is_a_queue(fleet):
    queue, actor = Queue(), treadle.remote(Queue).remote()
    assert inspect.iscoroutinefunction(queue.put_async)
    treadle.get(treadle.remote(lambda put: asyncio.run(put(1))).remote(queue.put_async))
    treadle.get(actor.put_async.remote(1))
    assert drained(queue) == [treadle.get(actor.get_async.remote())] == [1]
