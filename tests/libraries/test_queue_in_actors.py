"""The retry of an actor's call or constructor is given the items that its lost attempt took from a `Queue`."""

import asyncio
import contextlib
import os
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from queue import SimpleQueue

import pytest

import treadle
from support import eventually
from support.fleets import connected_fleet
from support.tasks import Keeper
from treadle.exceptions import DuplicateAttemptError
from treadle.util.queue import Empty, Queue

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


@pytest.mark.parametrize("starter", ["the constructor", "an earlier call"])
def test_what_a_background_thread_took_does_not_come_back_when_another_call_is_retried(queue, gate, log, starter):
    def start_thread(state):
        state.append(threading.Thread(target=lambda: (gate.hold(), queue.get_nowait_batch(5))))
        state[0].start()

    def construct():
        state = []
        if starter == "the constructor" and not log.lines():
            start_thread(state)
        return state

    def wait(state):
        if log.add() == 1:
            gate.open()
            state[0].join()
            os._exit(1)

    actor = Runner.remote(construct)
    if starter == "an earlier call":
        treadle.get(actor.run.remote(start_thread))
    treadle.get(actor.run.remote(wait), timeout=60)
    eventually(lambda: treadle.get(queue.actor.__ray_call__.remote(lambda it: not it._tasks)))
    assert queue.get_nowait_batch(queue.size()) == [5, 6, 7]


def start_loop():
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return [loop]


@pytest.mark.parametrize("starter", ["the constructor", "the first call"])
def test_a_retried_call_gets_the_items_that_it_took_on_a_kept_event_loop(queue, log, starter):
    async def take():
        own = await queue.get_async()
        return [own, await asyncio.create_task(queue.get_async()), await asyncio.to_thread(queue.get)]

    def read(state):
        state[:] = state or start_loop()
        items = asyncio.run_coroutine_threadsafe(take(), state[0]).result()
        return os._exit(1) if log.add() == 2 else items

    actor = Runner.remote(start_loop if starter == "the constructor" else list)
    assert [treadle.get(actor.run.remote(read), timeout=60) for _ in range(2)] == [[0, 1, 2], [3, 4, 5]]


@pytest.mark.parametrize("starter", ["the constructor", "an earlier call", "a call that raised"])
def test_what_a_background_coroutine_took_does_not_come_back_when_another_call_is_retried(queue, gate, log, starter):
    async def take():
        await asyncio.to_thread(gate.hold)
        queue.get_nowait_batch(5)

    def start(state):
        state.append(asyncio.run_coroutine_threadsafe(take(), state[0]))
        if starter == "a call that raised":
            raise ValueError

    def construct():
        state = start_loop()
        if starter == "the constructor" and not log.lines():
            start(state)
        return state

    def wait(state):
        if log.add() == 1:
            gate.open()
            state[1].result()
            os._exit(1)

    actor = Runner.remote(construct)
    if starter != "the constructor":
        actor.run.remote(start).future().exception()
    treadle.get(actor.run.remote(wait), timeout=60)
    eventually(lambda: treadle.get(queue.actor.__ray_call__.remote(lambda it: not it._tasks)))
    assert queue.get_nowait_batch(queue.size()) == [5, 6, 7]


@pytest.mark.parametrize("kind", ["plain", "threaded", "async"])
@pytest.mark.parametrize("reader", ["a new thread", "a kept pool"])
def test_a_retried_call_gets_the_items_that_it_took_on_another_thread(queue, log, kind, reader):
    def read(items):
        items += queue.get_nowait_batch(2)

    async def collect(pool):
        items = []
        if reader == "a kept pool":
            await asyncio.get_running_loop().run_in_executor(pool, read, items)
        else:
            (thread := threading.Thread(target=read, args=[items])).start()
            thread.join()
        return os._exit(1) if log.add() == 2 else items

    class Blocking:
        def __init__(self):
            self.pool = ThreadPoolExecutor(1)

        def run(self):
            return asyncio.run(collect(self.pool))

    class Async:
        async def run(self):
            return await collect(None)

    options = {"max_restarts": 1, "max_task_retries": 1, "max_concurrency": 1 if kind == "plain" else 2}
    actor = treadle.remote(**options)(Async if kind == "async" else Blocking).remote()
    assert [treadle.get(actor.run.remote(), timeout=60) for _ in range(2)] == [[0, 1], [2, 3]]


class Helper(threading.Thread):
    """A thread that is older than any call, and works for whoever asks."""

    def __init__(self):
        super().__init__(daemon=True)
        self.work = SimpleQueue()
        self.start()

    def run(self):
        while True:
            function, future = self.work.get()
            try:
                future.set_result(function())
            except Exception as error:
                future.set_exception(error)

    def do(self, function):
        self.work.put((function, future := Future()))
        return future.result()


@pytest.mark.parametrize("first", ["a thread", "a thread's task"])
@pytest.mark.parametrize("retry", ["a thread", "a thread's task", "the call", "a thread that finds too few", "a size"])
def test_a_retry_fails_if_an_older_thread_may_have_read_for_its_lost_attempt(queue, log, first, retry):
    ways = {
        "a thread": lambda helper: helper.do(queue.get),
        "a thread's task": lambda helper: helper.do(lambda: treadle.get(treadle.remote(lambda: queue.get()).remote())),
        "the call": lambda _: queue.get(),
        "a thread that finds too few": lambda helper: helper.do(lambda: take_all_or_none(queue)),
        "a size": lambda helper: helper.do(queue.empty),
    }

    def read(helper):
        found = ways[retry if log.lines() else first](helper)
        return found if log.add() > 1 else os._exit(1)

    actor = Runner.remote(Helper)
    with pytest.raises(DuplicateAttemptError, match="Have the call read the queue itself"):
        treadle.get(actor.run.remote(read), timeout=60)
    assert treadle.get(actor.run.remote(ways["a thread"]), timeout=60) > 0
    eventually(lambda: treadle.get(queue.actor.__ray_call__.remote(lambda it: not it._strays)))


def take_all_or_none(queue):
    with contextlib.suppress(Empty):
        return queue.get_nowait_batch(8)


def test_a_retry_after_an_exception_reads_on_through_an_older_thread(queue, log):
    def read(helper):
        item = helper.do(queue.get)
        if log.add() == 1:
            raise ConnectionError
        return item

    assert treadle.get(Runner.remote(Helper).run.remote(read), timeout=60) == 1
