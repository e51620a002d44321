"""A generator task streams refs to its caller as it goes."""

import asyncio
import functools
import os
import sys
import time

import pytest

import treadle
from support import MIB
from support.tasks import Boom, echo, on, stays_pending
from treadle.exceptions import TaskCancelledError, WorkerCrashedError

pytestmark = pytest.mark.usefixtures("job")


@treadle.remote
def stream(*steps):
    """Yields each step, except that it calls those that can be called."""
    for step in steps:
        if callable(step):
            step()
        else:
            yield step


def boom():
    raise Boom


@pytest.mark.parametrize("count", [0, 1, 500])
def test_items_arrive_in_order_and_then_the_stream_ends(count):
    assert [treadle.get(ref) for ref in stream.remote(*range(count))] == list(range(count))


def test_an_item_is_there_before_the_task_ends(gate):
    generator = stream.remote(1, gate.hold, 2)
    assert treadle.get(next(generator)) == 1
    assert stays_pending(generator.completed())
    gate.open()
    assert treadle.get(list(generator)) == [2]


def test_the_task_runs_ahead_of_its_reader():
    generator = stream.remote(1, 2, 3)
    treadle.get(generator.completed())
    assert treadle.get(list(generator)) == [1, 2, 3]


def test_items_are_ordinary_refs_that_outlive_their_generator():
    values = [b"small", os.urandom(3 * MIB)]
    refs = list(on("b", stream).remote(*values))
    assert treadle.get([on("c", echo).remote(ref) for ref in refs]) == values
    assert treadle.get(on("a", treadle.remote(lambda box: treadle.get(box))).remote(refs)) == values


def test_an_item_may_hold_refs():
    @treadle.remote
    def boxes():
        for number in range(3):
            yield [treadle.put(number)]

    assert [treadle.get(box) for box in treadle.get(list(boxes.remote()))] == [[0], [1], [2]]


def test_an_exception_arrives_as_the_last_item():
    first, failure = stream.remote(1, boom, 2)
    assert treadle.get(first) == 1
    with pytest.raises(Boom):
        treadle.get(failure)


def test_a_crash_ends_the_stream_with_an_error():
    *_, last = stream.options(max_retries=0).remote(1, lambda: os._exit(1))
    with pytest.raises(WorkerCrashedError):
        treadle.get(last)


def test_a_retry_does_not_repeat_items(log):
    generator = stream.remote(1, 2, lambda: log.add() == 1 and os._exit(1), 3)
    assert [treadle.get(ref) for ref in generator] == [1, 2, 3]


def test_wait_reports_a_generator_that_has_a_next_item(gate):
    slow, quick = stream.remote(gate.hold, 1), stream.remote(2, gate.hold)
    assert treadle.wait([slow, quick]) == ([quick], [slow])
    assert treadle.get(next(quick)) == 2
    assert stays_pending(slow, quick)


def test_a_generator_can_be_cancelled(gate):
    generator = stream.remote(1, gate.hold, 2)
    first = next(generator)
    gate.wait_for()
    treadle.cancel(generator)
    with pytest.raises(TaskCancelledError):
        treadle.get(next(generator))
    assert treadle.get(first) == 1


@pytest.mark.parametrize("options", [{}, {"_generator_backpressure_num_objects": 1}], ids=["storing", "waiting"])
def test_a_generator_that_is_cancelled_between_its_items_runs_its_finally_clause(log, options):
    @treadle.remote(**options)
    def endless():
        item = bytes(MIB)
        try:
            while True:
                yield item
        finally:
            log.add("closed")

    generator = endless.remote()
    next(generator)
    treadle.cancel(generator)
    assert log.wait_for(1) == ["closed"]


def test_a_generator_is_also_an_async_iterator():
    async def read():
        return [await ref async for ref in stream.remote(1, 2, 3)]

    assert asyncio.run(read()) == [1, 2, 3]


def test_actor_methods_stream_too():
    @treadle.remote
    class Plain:
        def count(self):
            yield 0
            yield 1
            yield 2

    @treadle.remote
    class Async:
        async def count(self):
            for number in range(3):
                yield number

    for actor in (Plain.remote(), Async.remote()):
        assert treadle.get(list(actor.count.remote())) == [0, 1, 2]


def test_a_task_that_reads_a_stream_gives_up_its_slot():
    read = treadle.remote(lambda: treadle.get(list(on("a", stream, num_cpus=2).remote(1, 2))))
    assert treadle.get(on("a", read, num_cpus=2).remote()) == [1, 2]


def test_a_generator_cannot_be_sent_to_a_task():
    with pytest.raises(TypeError):
        echo.remote(stream.remote(1))


def test_an_async_generator_cannot_supply_a_fixed_number_of_returns():
    @treadle.remote
    class Async:
        @treadle.method(num_returns=2)
        async def pair(self):
            yield 0
            yield 1

    actor = Async.remote()
    with pytest.raises(TypeError, match=r"async.generator"):
        treadle.get(actor.pair.remote())


@pytest.mark.parametrize(
    "method",
    ["asynchronous", pytest.param("plain", marks=pytest.mark.differs_from_ray("Ray cannot cancel it if a call waits"))],
)
def test_a_generator_that_never_awaits_does_not_take_over_its_async_actor(method):
    @treadle.remote
    class Model:
        def plain(self):
            while True:
                yield time.sleep(0.01)

        async def asynchronous(self):
            while True:
                yield time.sleep(0.01)

        async def ping(self):
            return "pong"

    model = Model.remote()
    generator = getattr(model, method).remote()
    next(generator)
    ping = model.ping.remote()
    if method == "plain":
        assert stays_pending(ping)
    else:
        assert treadle.get(ping, timeout=20) == "pong"
    treadle.cancel(generator)
    with pytest.raises(TaskCancelledError):
        treadle.get(generator.completed(), timeout=20)
    assert treadle.get(ping, timeout=20) == "pong"


def test_a_generator_may_supply_a_single_return():
    assert treadle.get(stream.options(num_returns=1).remote("only")) == "only"


def test_a_decorated_generator_streams_as_a_method_and_supplies_the_return_as_a_function():
    def decorated(function):
        return functools.wraps(function)(lambda *args: function(*args))

    @treadle.remote
    @decorated
    def one():
        yield 1

    @treadle.remote
    class Counter:
        @decorated
        def count(self):
            yield 0
            yield 1

    counter = Counter.remote()
    assert treadle.get(list(counter.count.remote())) == [0, 1]
    assert treadle.get(one.remote()) == 1


@pytest.mark.differs_from_ray("Ray keeps the returns that were yielded before the exception")
def test_a_generator_that_raises_fails_all_of_a_fixed_number_of_returns():
    for ref in stream.options(num_returns=2).remote(1, boom):
        with pytest.raises(Boom):
            treadle.get(ref)


@pytest.mark.differs_from_ray("Ray keeps the values for which there are refs")
@pytest.mark.parametrize("items", [(1,), (1, 2, 3)])
def test_a_generator_that_yields_another_number_of_values_fails_all_of_its_returns(items):
    for ref in stream.options(num_returns=2).remote(*items):
        with pytest.raises(ValueError, match="num_returns=2"):
            treadle.get(ref)


@pytest.mark.differs_from_ray("Ray may lose items that were on their way")
@pytest.mark.parametrize(("count", "size"), [(20, 1), (1500, 50_000)], ids=["few", "more than the link's credit"])
def test_sys_exit_loses_no_item_that_was_yielded(count, size):
    @treadle.remote(max_retries=0)
    def fill():
        yield from [bytes(size)] * count
        sys.exit(1)

    for _ in range(3):
        *items, end = fill.remote()
        assert len(items) == count
        assert treadle.get(items[-1]) == bytes(size)
        with pytest.raises(WorkerCrashedError):
            treadle.get(end)


def test_get_returns_a_generator_as_it_is():
    generator = treadle.remote(lambda: (yield 1)).remote()
    assert treadle.get(generator) is generator


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_dynamic_returns_are_a_value_that_lists_the_items_and_then_the_error(log):
    @treadle.remote(num_returns="dynamic", max_retries=1, retry_exceptions=[OSError])
    def count_and_fail():
        is_first_attempt = log.add() == 1
        yield from range(3 if is_first_attempt else 2)
        raise OSError if is_first_attempt else KeyError

    outer = count_and_fail.remote()
    assert treadle.get(treadle.remote(lambda items: len(items)).remote(outer)) == 3
    *items, failed = treadle.get(outer)
    assert treadle.get(items) == [0, 1] and len(log.lines()) == 2
    with pytest.raises(KeyError):
        treadle.get(failed)
    with pytest.raises(ValueError, match="generator"):
        treadle.remote(num_returns="dynamic")(lambda: [1])


@pytest.mark.parametrize("size", [1, 3 * MIB])
def test_dynamic_items_live_as_long_as_the_result_that_lists_them_wherever_it_goes(size):
    def items():
        yield bytes(size)
        yield treadle.put("inside")

    dynamic = treadle.remote(num_returns="dynamic")(items)
    actor = treadle.remote(type("Source", (), {"items": lambda _: (yield from items())})).remote()
    [returned] = treadle.get(treadle.remote(max_calls=1)(lambda: [dynamic.remote()]).remote())
    read = treadle.remote(lambda generator: treadle.get(list(generator)))
    for outer in [dynamic.remote(), actor.items.options(num_returns="dynamic").remote(), returned] * 2:
        data, ref = treadle.get(on("b", read).remote(outer))
        assert (len(data), treadle.get(ref)) == (size, "inside")
        time.sleep(0.3)
