"""A `Queue` gives an item only to a reader that is still there to receive it, and a retry misses none."""

import asyncio
import concurrent.futures
import contextlib
import gc
import os
import sys
import threading
import time
from queue import SimpleQueue
from types import SimpleNamespace

import pytest

import treadle
from support import KIB, MIB, eventually
from support.fleets import connected_fleet
from support.metrics import stored_bytes
from support.processes import is_gone
from support.tasks import Keeper
from treadle.util.queue import Empty, Queue
from treadle.util.queue._tickets import TakeTicket, read_blocking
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
@pytest.mark.usefixtures("idempotent_job")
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
    log.wait_for(4)
    node.thaw()
    for item in range(before_the_pause, 40):
        queue.put(item)
        time.sleep(0.02)
    queue.put("end")
    assert treadle.get(reading, timeout=30) == list(range(40))


@pytest.mark.parametrize("reader", ["itself", "a thread", "a coroutine", "a child", "an actor"])
def test_a_retry_is_given_what_a_crashed_attempt_took_and_reads_on_after_an_exception(fleet, log, reader):
    def read(queue, count):
        if reader == "a thread":
            with concurrent.futures.ThreadPoolExecutor(1) as thread:
                return thread.submit(queue.get_nowait_batch, count).result()
        if reader == "a coroutine":
            return [asyncio.run(queue.get_async()) for _ in range(count)]
        if reader == "a child":
            return treadle.get(treadle.remote(lambda: queue.get_nowait_batch(count)).remote())
        if reader == "an actor":
            return treadle.get(Keeper.remote().call.remote(lambda _: queue.get_nowait_batch(count)))
        return [queue.get() for _ in range(count)]

    @treadle.remote(retry_exceptions=True)
    def collect(queue):
        attempt = len(log.lines())
        log.add(str(items := read(queue, [4, 1, 4, 2][attempt])))
        if attempt == 1:
            raise ConnectionError
        return items if attempt == 3 else os._exit(1)

    queue = Queue()
    queue.put_nowait_batch(range(7))
    assert treadle.get(collect.remote(queue), timeout=30) == [1, 2]
    assert log.lines() == ["[0, 1, 2, 3]", "[0]", "[1, 2, 3, 4]", "[1, 2]"]
    assert drained(queue) == [3, 4, 5, 6]


def in_actor(queue, look):
    return treadle.get(queue.actor.__ray_call__.remote(look))


def test_the_items_of_a_long_read_wait_in_the_store_and_return_if_the_retry_does_not_ask(fleet, gate, log):
    @treadle.remote
    def collect(queue):
        if (attempt := log.add()) < 3:
            assert treadle.get(queue.get_nowait_batch(attempt + 1)) == list(range(attempt + 1))
            gate.hold()
            os._exit(1)

    queue = Queue()
    queue.put_nowait_batch(map(treadle.put, range(4)))
    reading = collect.remote(queue)
    gate.wait_for()
    eventually(lambda: in_actor(queue, lambda it: not any(task.ledger.log.recent for task in it._tasks.values())))
    gate.open()
    treadle.get(reading, timeout=30)
    assert treadle.get(drained(queue)) == list(range(4))


def test_a_task_that_is_cancelled_has_consumed_its_items(fleet, gate):
    queue = Queue()
    queue.put_nowait_batch(range(3))
    reading = treadle.remote(lambda: (queue.get(), gate.hold())).remote()
    gate.wait_for()
    treadle.cancel(reading, force=True)
    eventually(lambda: in_actor(queue, lambda it: not it._tasks))
    assert drained(queue) == [1, 2]


def test_a_queue_forgets_the_tasks_that_cannot_run_again(fleet):
    queue, take = Queue(), treadle.remote(lambda queue: queue.get())
    queue.put_nowait_batch(range(51))
    treadle.get(Keeper.remote().call.remote(lambda _: setattr(TakeTicket, "_tell", lambda *_: None) or queue.get()))
    assert sorted(treadle.get([take.remote(queue) for _ in range(50)])) == list(range(1, 51))
    eventually(lambda: in_actor(queue, lambda it: not any(v for v in vars(it).values() if isinstance(v, dict | set))))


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
@pytest.mark.usefixtures("idempotent_job")
def test_an_attempt_that_wins_with_no_items_loses_none_that_its_rival_has_taken(fleet, log, tmp_path, way):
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
            threading.Thread(target=lambda: (tmp_path / "taken").write_text(str(queue.get())), daemon=True).start()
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
    assert treadle.get(polling, timeout=30) == []
    (tmp_path / "1").touch()
    if way == "waits on a thread":
        eventually(lambda: (tmp_path / "taken").exists() and (tmp_path / "taken").read_text() == "1")
    else:
        assert queue.get(timeout=30) == 1


@pytest.mark.parametrize("reader", ["a grandchild", "an actor", "an actor that another calls", "a kept thread's"])
@pytest.mark.usefixtures("idempotent_job")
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

    async def interrupt():
        async with ticket:
            raise KeyboardInterrupt

    calls, ticket = [], TakeTicket(SimpleNamespace(give_back=SimpleNamespace(remote=give_back)), read_blocking)
    with pytest.raises(KeyboardInterrupt):
        interrupt().send(None)
    assert calls == [ticket.name]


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


@pytest.mark.parametrize("source", ["a new queue", "a queue that it found empty", "a queue that had an item"])
def test_a_rerun_is_given_what_its_task_was_and_takes_nothing_more(fleet, source):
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
    shared.put_nowait_batch([1] * (source == "a queue that had an item"))
    [node] = fleet.start()
    eventually(lambda: len(treadle.nodes()) == 2)
    there = NodeAffinitySchedulingStrategy(node.node_id, soft=True)
    ref = load.options(scheduling_strategy=there).remote(service, None if source == "a new queue" else shared)
    treadle.wait([ref], fetch_local=False)
    shared.put(2)
    node.kill()
    assert treadle.get(ref, timeout=60)[0] == (source != "a queue that it found empty")
    assert drained(shared) == [2]


def test_a_rerun_that_wants_more_than_its_task_took_fails_and_does_not_wait_for_ever(fleet, log):
    @treadle.remote(copies=1)
    def load(queue):
        return [queue.get() for _ in range(log.add())], bytes(300 * KIB)

    queue = Queue()
    queue.put_nowait_batch([0, 1])
    [node] = fleet.start()
    eventually(lambda: len(treadle.nodes()) == 2)
    ref = load.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.node_id, soft=True)).remote(queue)
    treadle.wait([ref], fetch_local=False)
    node.kill()
    assert ref.future().exception(60).is_final
    assert drained(queue) == [1]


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
        assert treadle.get(reading, timeout=30) == [0, 1]


def test_the_items_of_a_reader_that_was_killed_for_memory_return_if_its_second_run_does_not_ask(gate, log):
    @treadle.remote
    def neighbour():
        _held = b"x" * (200 * MIB)
        gate.hold()

    @treadle.remote
    def collect(queue):
        if not log.lines():
            queue.get()
            log.add(os.getpid())
            _held = b"x" * (430 * MIB)
            time.sleep(600)

    with treadle.init(address="local", num_cpus=2, _memory=600 * MIB):
        queue, _other = Queue(), neighbour.remote()
        queue.put(0)
        gate.wait_for()
        reading = collect.remote(queue)
        [pid] = log.wait_for(1)
        eventually(lambda: is_gone(int(pid)))
        gate.open()
        treadle.get(reading, timeout=30)
        assert queue.get(timeout=30) == 0


def test_a_child_that_has_read_takes_nothing_once_its_attempt_has_raised(fleet, log):
    @treadle.remote(num_cpus=0)
    def read(queue):
        try:
            while True:
                log.add(queue.get())
        finally:
            log.add("refused")

    @treadle.remote(retry_exceptions=True)
    def collect(queue):
        if not log.lines():
            read.remote(queue)
            log.wait_for(1)
            raise ConnectionError
        queue.put("second")
        log.wait_for(2)
        return queue.get_nowait_batch(queue.size())

    queue = Queue()
    in_actor(queue, lambda it: setattr(sys.modules[type(it).__module__], "_SWEEP_S", 600))  # It would hide the race.
    queue.put("first")
    assert treadle.get(collect.remote(queue), timeout=30) == ["second"]


def has_cut_a_log(queue):
    return in_actor(queue, lambda it: any(task.ledger.is_cut for task in it._tasks.values()))


@pytest.mark.parametrize("kind", ["values", "puts", "results"])
def test_a_reader_that_never_ends_does_not_fill_the_store_and_its_retry_is_refused(kind):
    @treadle.remote
    def consume(queue):
        while queue.get() is not None:
            pass
        os._exit(1)

    make = {"values": bytes, "puts": treadle.put, "results": treadle.remote(lambda it: it).remote}[kind]
    with connected_fleet(1, cpus=2, object_store_memory="32MiB", spill_limit="32MiB"):
        queue = Queue()
        reading = consume.remote(queue)
        for megabytes in (40, 10):
            for _ in range(megabytes):
                queue.put([make(bytes(MIB))])
            eventually(lambda: has_cut_a_log(queue) and queue.empty() and stored_bytes() < 5 * MIB)
        queue.put_nowait_batch([None, "next"])
        with pytest.raises(treadle.exceptions.DuplicateAttemptError, match="more items than the queue can keep"):
            treadle.get(reading, timeout=30)
        assert drained(queue)[-1] == "next"


def test_a_short_reader_keeps_its_items_when_a_long_one_is_cut_and_that_one_reads_on_after_an_exception(gate, log):
    @treadle.remote(retry_exceptions=True, num_cpus=0)
    def read(queue, count, end):
        if str(count) in log.lines():
            return queue.get()[0]
        queue.get_nowait_batch(count)
        log.add(count)
        gate.hold()
        end()

    with connected_fleet(1, cpus=2, object_store_memory="16MiB", spill_limit="48MiB"):
        queue = Queue()
        for number in range(42):
            queue.put((number, bytes(MIB)))
        short = read.remote(queue, 1, lambda: os._exit(1))
        log.wait_for(1)
        long = read.remote(queue, 40, lambda: 1 / 0)
        eventually(lambda: has_cut_a_log(queue))
        gate.open()
        assert treadle.get([short, long], timeout=30) == [0, 41]


def test_the_rerun_of_a_gone_workers_task_fails_and_takes_no_other_items():
    @treadle.remote(copies=1)
    def load(queue):
        return list(iter(queue.get, "end")), bytes(3000 * KIB)

    @treadle.remote(max_calls=1, max_retries=0, resources={"reader": 1})
    def start(queue, there):
        ref = load.options(scheduling_strategy=there).remote(queue)
        treadle.wait([ref], fetch_local=False)
        return ref

    # The result's further copy does not fit on the node that survives.
    with connected_fleet(1, cpus=2, resources="reader=1", object_store_memory="1MiB", spill_limit="1MiB") as fleet:
        queue = Queue()
        queue.put_nowait_batch([0, "end", 1])
        [node] = fleet.start(object_store_memory="100MiB", resources="other=1")
        eventually(lambda: len(treadle.nodes()) == 2)
        ref = treadle.get(start.remote(queue, NodeAffinitySchedulingStrategy(node.node_id, soft=True)))
        eventually(lambda: in_actor(queue, lambda it: not it._tasks))
        node.kill()
        assert ref.future().exception(60).is_final
        assert drained(queue) == [1]


def test_an_actor_that_was_an_item_ends_once_its_reader_cannot_run_again(fleet):
    queue, actor = Queue(), Keeper.remote()
    in_actor(queue, lambda _: gc.disable())  # An idle actor may never collect.
    pid = treadle.get(actor.pid.remote())
    queue.put(actor)
    del actor
    treadle.get(treadle.remote(lambda: bool(queue.get())).remote())
    eventually(lambda: is_gone(pid))
