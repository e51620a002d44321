"""A `Queue` gives an item only to a reader that is still there to receive it."""

import asyncio
import concurrent.futures
import contextlib
import inspect
import os
import signal
import sys
import threading
import time
from pathlib import Path
from queue import SimpleQueue
from types import SimpleNamespace
from urllib.parse import urlsplit

import pandas as pd
import pytest

import treadle
from support import KIB, MIB, eventually
from support.fleets import connected_fleet
from support.processes import is_gone
from support.tasks import Keeper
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
        queue.size()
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
    # An attempt that has taken items is given no rival.
    time.sleep(4) if before_the_pause else log.wait_for(3)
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


def start_beside_the_queue(fleet, task, queue, earlier_task=None):
    """Starts the task on a new node, from which it may move to either of two others."""
    queue.size()
    fleet.start()
    [node] = fleet.start()
    eventually(lambda: len(treadle.nodes()) == 3)
    for member in fleet.members if earlier_task else ():
        there = NodeAffinitySchedulingStrategy(member.node_id, soft=False)
        treadle.get(treadle.remote(num_cpus=0, scheduling_strategy=there)(earlier_task).remote())
    return node, task.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True)).remote(queue)


@pytest.mark.parametrize("way", ["finds none", "waits on a thread", "never asks"])
def test_an_attempt_that_has_no_items_does_not_win_against_one_that_has(fleet, log, tmp_path, way):
    @treadle.remote
    def poll(queue):
        items = []
        if (tmp_path / "started").exists():
            log.add("asking again")
            items.append(queue.get())
        elif way == "finds none":
            with contextlib.suppress(Empty):
                items.append(queue.get_nowait())
        elif way == "waits on a thread":
            threading.Thread(target=queue.get, daemon=True).start()
        (tmp_path / "started").touch()
        log.add("asked")
        count = len(items)
        while not (tmp_path / str(count)).exists():
            time.sleep(0.05)
        log.add("ending")
        return items

    queue = Queue()
    node, polling = start_beside_the_queue(fleet, poll, queue)
    log.wait_for(1)
    node.freeze()
    log.wait_for(2)
    queue.put(1)
    log.wait_for(3)
    (tmp_path / "0").touch()
    node.thaw()
    log.wait_for(4)
    treadle.wait([polling], timeout=1)
    (tmp_path / "1").touch()
    assert treadle.get(polling, timeout=30) == [1]


@pytest.mark.parametrize("reader", ["a grandchild", "an actor", "an actor that another calls", "a kept thread's"])
def test_the_readers_that_two_attempts_have_started_do_not_share_the_items(fleet, log, gate, reader):
    def read(queue):
        log.add("reading")
        try:
            first = queue.get()
        finally:
            log.add("answered")
        gate.hold()  # The quicker reader could otherwise take every item.
        return [first, *iter(queue.get, "end")]

    @treadle.remote(num_cpus=0)
    def collect(queue):
        if reader == "an actor":
            return treadle.get(Keeper.options(resources={"reader": 0.1}).remote().call.remote(lambda _: read(queue)))
        if reader == "an actor that another calls":
            actor = Keeper.options(resources={"reader": 0.1}).remote()
            return treadle.get(treadle.get(shared.call.remote(lambda _: actor.call.remote(lambda _: read(queue)))))
        child = treadle.remote(num_cpus=0, max_retries=0, resources={"reader": 0.1})
        if reader == "a kept thread's":
            keep_a_thread()
            sys.orders.put(lambda: child(read).remote(queue))
            return treadle.get(sys.answers.get())
        return treadle.get(child(lambda: treadle.get(child(read).remote(queue))).remote())

    def keep_a_thread():
        def serve():
            while True:
                sys.answers.put(sys.orders.get()())

        if not hasattr(sys, "orders"):
            sys.orders, sys.answers = SimpleQueue(), SimpleQueue()
            threading.Thread(target=serve, daemon=True).start()

    queue, shared = Queue(), Keeper.remote()
    treadle.get(shared.pid.remote())
    node, reading = start_beside_the_queue(fleet, collect, queue, keep_a_thread if "thread" in reader else None)
    log.wait_for(1)
    node.freeze()
    log.wait_for(2)
    node.thaw()
    queue.put_nowait_batch([*range(40), "end"])
    log.wait_for(4)
    gate.open()
    assert treadle.get(reading, timeout=30) == list(range(40))


@pytest.mark.parametrize("way", ["timeout", "async", "given up", "cancelled"])
def test_an_attempt_that_has_only_waited_can_be_retried(fleet, tmp_path, way):
    @treadle.remote(max_retries=1)
    def first_item(queue):
        if (crashed := tmp_path / "crashed").exists():
            queue.put("item")
        elif way in ("given up", "cancelled"):
            crashed.touch()
            with contextlib.suppress(Empty, TimeoutError):
                queue.get(timeout=0.2) if way == "given up" else asyncio.run(asyncio.wait_for(queue.get_async(), 0.2))
            os._exit(1)
        else:
            crashed.touch()
            # The attempt dies once the queue has answered its first try, as it begins to wait.
            sys.modules[Queue.__module__]._Deadline.time_left = lambda _: os._exit(1)
        return asyncio.run(queue.get_async()) if way == "async" else queue.get(timeout=600)

    queue = Queue()
    assert treadle.get(first_item.remote(queue), timeout=30) == "item"
    assert drained(queue) == []


@pytest.mark.parametrize("actor", ["the driver's", "named", "the first attempt's"])
def test_a_retry_can_use_a_shared_actor_to_read(fleet, actor):
    @treadle.remote(max_retries=1, retry_exceptions=True)
    def drain(queue, keeper):
        if actor == "the first attempt's":
            keeper.add.remote(Keeper.remote())
            keeper, *others = treadle.get(keeper.all.remote())
            assert others
            return treadle.get(keeper.call.remote(lambda _: queue.get_nowait_batch(2)))
        sys.kept = keeper = keeper or Keeper.options(name="reader", get_if_exists=True).remote()
        items = treadle.get(keeper.call.remote(lambda items: items.append(queue.get()) or items))
        assert len(items) == 2
        return items

    queue = Queue()
    queue.put_nowait_batch([0, 1])
    assert treadle.get(drain.remote(queue, None if actor == "named" else Keeper.remote()), timeout=30) == [0, 1]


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


def test_the_actors_of_an_actor_end_with_it_although_its_thread_waits_for_its_own_queue(fleet):
    def serve(items):
        helper, queue = Keeper.options(resources={"reader": 1}).remote(), Queue()
        items += [helper, queue, queue.qsize(), treadle.get(helper.pid.remote())]
        threading.Thread(target=lambda: helper.add.remote(queue.get()), daemon=True).start()
        time.sleep(1)  # The thread begins to wait in this time.

    service = Keeper.remote()
    treadle.get(service.call.remote(serve))
    del service
    assert treadle.get(Keeper.options(resources={"reader": 1}).remote().pid.remote(), timeout=40)


def test_a_ticket_is_given_back_once_although_the_queue_is_out_of_reach():
    def give_back(ticket):
        calls.append(ticket)
        (answer := concurrent.futures.Future()).set_exception(treadle.exceptions.ActorUnreachableError("silent"))
        return SimpleNamespace(future=lambda: answer)

    calls, queue = [], object.__new__(Queue)
    queue.actor = SimpleNamespace(give_back=SimpleNamespace(remote=give_back))
    with pytest.raises(KeyboardInterrupt), queue._ticket() as ticket:
        raise KeyboardInterrupt
    assert calls == [ticket]


def test_a_tasks_concurrent_reads_are_served_in_order(fleet):
    @treadle.remote
    def batch(queue):
        async def gather():
            return await asyncio.gather(*(queue.get_async() for _ in range(20)))

        return asyncio.run(gather())

    queue = Queue()
    for _ in range(10):
        queue.put_nowait_batch(range(20))
        assert treadle.get(batch.remote(queue), timeout=30) == list(range(20))


def test_the_child_of_an_attempt_that_has_lost_takes_nothing_after_its_task_has_finished(fleet, log, gate):
    @treadle.remote(num_cpus=0)
    def read(queue, is_first):
        if not is_first:
            gate.hold()
        try:
            return list(iter(queue.get, "end"))
        finally:
            log.add("read")

    @treadle.remote(retry_exceptions=True)
    def start(queue):
        reader = read.remote(queue, is_first := log.add("started") == 1)
        if is_first:
            raise ConnectionError
        return reader

    queue = Queue()
    reader = treadle.get(start.remote(queue), timeout=30)
    queue.put_nowait_batch([0, 1, "end"])
    log.wait_for(3)
    gate.open()
    assert treadle.get(reader, timeout=30) == [0, 1]


@pytest.mark.parametrize("source", ["a new queue", "the queue that it found empty"])
def test_a_rerun_takes_items_only_from_a_queue_that_its_task_has_not_asked(fleet, source):
    def new_queue(_):
        queue = Queue(actor_options={"resources": {"reader": 0.1}})
        queue.put(1)
        return queue

    @treadle.remote(copies=1)
    def load(service, queue):
        queue = treadle.get(service.call.remote(new_queue)) if queue is None else queue
        return (0 if queue.empty() else queue.get()), bytes(300 * KIB)

    service, shared = Keeper.remote(), Queue()
    treadle.get([service.pid.remote(), shared.actor.empty.remote()])
    [node] = fleet.start()
    eventually(lambda: len(treadle.nodes()) == 2)
    there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    ref = load.options(scheduling_strategy=there).remote(service, None if source == "a new queue" else shared)
    treadle.wait([ref], fetch_local=False)
    shared.put(1)
    node.kill()
    if source == "a new queue":
        assert treadle.get(ref, timeout=60)[0] == 1
    else:
        with pytest.raises(treadle.exceptions.ObjectLostError):
            treadle.get(ref, timeout=60)
    assert drained(shared) == [1]


def test_a_reader_that_was_killed_for_memory_does_not_go_on_without_its_items(gate, log):
    @treadle.remote
    def neighbour():
        _held = b"x" * (200 * MIB)
        gate.hold()

    @treadle.remote
    def collect(queue):
        items = [queue.get()]
        if log.add(os.getpid()) == 1:
            _held = b"x" * (430 * MIB)
            time.sleep(600)
        return items + list(iter(queue.get, "end"))

    with treadle.init(address="local", num_cpus=2, _memory=600 * MIB):
        queue, _other = Queue(), neighbour.remote()
        queue.put_nowait_batch([0, 1, "end"])
        gate.wait_for()
        reading = collect.remote(queue)
        [pid] = log.wait_for(1)
        eventually(lambda: is_gone(int(pid)))
        gate.open()
        with pytest.raises(treadle.exceptions.DuplicateAttemptError):
            treadle.get(reading, timeout=30)


@pytest.mark.parametrize("ending", ["an error that is not final", "a cancellation"])
def test_a_put_that_is_repeated_because_it_had_no_answer_adds_its_item_once(fleet, ending):
    [host] = fleet.start(resources='{"queue": 1}')
    queue = Queue(actor_options={"resources": {"queue": 1}})
    queue.put([0])
    host.freeze()
    if ending == "a cancellation":
        with pytest.raises(TimeoutError):
            asyncio.run(asyncio.wait_for(queue.put_async([1]), 0.5))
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


def test_a_later_put_is_not_taken_for_the_repeat_of_one_that_was_given_up(fleet):
    [host] = fleet.start(resources='{"queue": 1}')
    queue = Queue(actor_options={"resources": {"queue": 1}})
    queue.size()
    host.freeze()
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(queue.put_async(0), 0.5))
    host.thaw()
    treadle.get(treadle.put(queue)).put(0)
    queue.put(1)
    queue.put(0)
    assert drained(queue) == [0, 0, 1, 0]


def test_a_put_is_no_repeat_if_its_item_has_changed_since_an_unanswered_put_sent_it(fleet):
    async def report():
        reporter = asyncio.create_task(queue.put_async(state))
        await asyncio.sleep(0.1)
        state["done"] = True
        reporter.cancel()
        await asyncio.wait([reporter])

    [host] = fleet.start(resources='{"queue": 1}')
    queue, state = Queue(actor_options={"resources": {"queue": 1}}), {"done": False}
    queue.size()
    host.freeze()
    asyncio.run(report())
    host.thaw()
    queue.put(state)
    assert drained(queue) == [{"done": False}, {"done": True}]


def test_a_put_is_sent_again_if_the_unanswered_one_has_been_cancelled(fleet, log):
    @treadle.remote
    class Sender:
        def __init__(self, queue):
            self.queue = queue

        async def send(self):
            asyncio.get_running_loop().call_soon(log.add)
            await self.queue.put_async("tick")

    queue = Queue(actor_options={"resources": {"queue": 1}})
    sender = Sender.remote(queue)
    first = sender.send.remote()
    log.wait_for(1)
    treadle.cancel(first)
    treadle.wait([first], timeout=30)
    fleet.start(resources='{"queue": 1}')
    treadle.get(sender.send.remote(), timeout=30)
    assert drained(queue) == ["tick"]


def test_a_put_runs_its_items_reducer_once(fleet):
    class Item:
        def __reduce__(self):
            return int, (next(numbers),)

    queue, numbers = Queue(), iter(range(2))
    queue.put(Item())
    assert drained(queue) == [0]


def test_a_repeated_put_is_known_although_a_library_pickles_its_item_in_python(fleet):
    queue = Queue(actor_options={"resources": {"queue": 1}})
    item = [Path("part-0"), signal.SIGINT, urlsplit("file:///"), pd.DataFrame({"rows": [1]})]
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(queue.put_async(item), 0.2))
    fleet.start(resources='{"queue": 1}')
    queue.put(item)
    assert queue.size() == 1


class _Opaque:
    def __init__(self, number):
        self.number = number

    def __reduce__(self):
        return int, (self.number,)


async def time_out(queue, item):
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0.2):
            await queue.put_async(item)


@pytest.mark.parametrize("is_async", [False, True])
def test_a_put_that_may_be_a_repeat_is_refused_once_if_its_item_cannot_be_compared(fleet, is_async):
    def put(item):
        asyncio.run(queue.put_async(item)) if is_async else queue.put(item)

    queue, item = Queue(actor_options={"resources": {"queue": 1}}), _Opaque(1)
    asyncio.run(time_out(queue, item))
    asyncio.run(time_out(queue, item))
    fleet.start(resources='{"queue": 1}')
    with pytest.raises(treadle.exceptions.RayError, match="may be a repeat"):
        put(item)
    assert queue.size() == 1
    put(_Opaque(2))
    assert drained(queue) == [1, 2]


def test_an_item_that_cannot_be_compared_is_put_again_if_it_had_found_no_room(fleet):
    [host] = fleet.start(resources='{"queue": 1}')
    queue = Queue(maxsize=1, actor_options={"resources": {"queue": 1}})
    queue.put(0)
    host.freeze()
    asyncio.run(time_out(queue, _Opaque(1)))
    host.thaw()
    assert queue.get() == 0
    queue.put(_Opaque(1))
    assert drained(queue) == [1]


@pytest.mark.parametrize("kind", [int, _Opaque])
def test_a_coroutines_repeat_is_known_although_another_has_put_meanwhile(fleet, kind):
    async def put_unless_refused(number):
        with contextlib.suppress(treadle.exceptions.RayError):
            return await queue.put_async(kind(number)) is None

    async def put_another():
        assert await put_unless_refused(2) or await put_unless_refused(2)

    async def repeat():
        await time_out(queue, kind(1))
        fleet.start(resources='{"queue": 1}')
        await asyncio.create_task(put_another())
        assert await put_unless_refused(1) or kind is _Opaque

    queue = Queue(actor_options={"resources": {"queue": 1}})
    asyncio.run(repeat())
    assert drained(queue) == [1, 2]


@pytest.mark.parametrize("has_own_task", [False, True])
@pytest.mark.parametrize("kind", [int, _Opaque])
def test_coroutines_that_repeat_their_own_puts_add_each_item_once(fleet, kind, has_own_task):
    async def produce(number):
        put = queue.put_async(kind(number))
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0.2):
                await (asyncio.create_task(put) if has_own_task else put)
        timed_out.append(number)
        await has_started.wait()
        with contextlib.suppress(treadle.exceptions.AmbiguousPutError):
            await queue.put_async(kind(number))

    async def produce_all():
        producers = []
        for number in range(3):
            producers.append(asyncio.create_task(produce(number)))
            while number not in timed_out and not producers[-1].done():
                await asyncio.sleep(0.05)
        fleet.start(resources='{"queue": 1}')
        has_started.set()
        await asyncio.gather(*producers)

    queue, timed_out, has_started = Queue(actor_options={"resources": {"queue": 1}}), [], asyncio.Event()
    asyncio.run(produce_all())
    assert drained(queue) == [0, 1, 2]


def test_put_async_passes_for_a_coroutine_function_and_can_be_sent(fleet):
    queue = Queue()
    assert inspect.iscoroutinefunction(queue.put_async)
    treadle.get(treadle.remote(lambda put: asyncio.run(put(1))).remote(queue.put_async))
    assert drained(queue) == [1]


def test_an_actor_that_is_a_queue_has_put_async(fleet):
    actor = treadle.remote(Queue).remote()
    treadle.get(actor.put_async.remote(1))
    assert treadle.get(actor.get_async.remote()) == 1


@pytest.mark.parametrize("kind", [int, _Opaque])
def test_threads_that_repeat_their_puts_through_one_loop_add_each_item_once(fleet, kind):
    def put(number, timeout):
        limited = asyncio.wait_for(queue.put_async(kind(number)), timeout)
        with contextlib.suppress(TimeoutError, treadle.exceptions.AmbiguousPutError):
            asyncio.run_coroutine_threadsafe(limited, loop).result()

    queue, loop = Queue(actor_options={"resources": {"queue": 1}}), asyncio.new_event_loop()
    with concurrent.futures.ThreadPoolExecutor(1) as other, concurrent.futures.ThreadPoolExecutor(1) as server:
        server.submit(loop.run_forever)
        try:
            put(0, 0.2)
            other.submit(put, 1, 0.2).result()
            fleet.start(resources='{"queue": 1}')
            other.submit(put, 1, 30).result()
            put(0, 30)
        finally:
            loop.call_soon_threadsafe(loop.stop)
    loop.close()
    assert drained(queue) == [0, 1]


def test_a_put_is_no_repeat_if_another_came_between_although_all_were_called_beforehand(fleet):
    async def send():
        first, *others = map(queue.put_async, ["on", "off", "on"])
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(first, 0.2)
        fleet.start(resources='{"queue": 1}')
        for put in others:
            await put

    queue = Queue(actor_options={"resources": {"queue": 1}})
    asyncio.run(send())
    assert drained(queue) == ["on", "off", "on"]
