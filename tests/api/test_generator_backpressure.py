"""A generator with backpressure runs only a set number of items ahead of its reader."""

import os

import pytest

import treadle
from support.tasks import Keeper, stays_pending
from treadle.exceptions import TaskCancelledError

pytestmark = pytest.mark.usefixtures("job")


def count(log, to=5):
    for number in range(to):
        log.add(number)
        yield number


@treadle.remote
class Counter:
    @treadle.method(_generator_backpressure_num_objects=2)
    def count(self, log):
        yield from count(log)


@treadle.remote
class AsyncCounter:
    @treadle.method(_generator_backpressure_num_objects=2)
    async def count(self, log):
        for number in count(log):
            yield number


@pytest.fixture(params=["task", "method", "async method"])
def counter(request):
    if request.param == "task":
        yield treadle.remote(_generator_backpressure_num_objects=2)(count)
    else:
        actor = (Counter if request.param == "method" else AsyncCounter).remote()
        yield actor.count


def assert_stops_at(items, generator, log):
    log.wait_for(items)
    assert stays_pending(generator.completed()) and len(log.lines()) == items


def test_a_generator_waits_for_its_reader_and_runs_to_its_end_once_it_is_dropped(counter, log):
    generator = counter.remote(log)
    treadle.wait([generator])  # Waiting for an item does not read it.
    assert_stops_at(2, generator, log)
    assert treadle.get(next(generator)) == 0
    assert_stops_at(3, generator, log)
    completed = generator.completed()
    del generator
    treadle.get(completed)
    assert len(log.lines()) == 5


def test_a_generator_that_is_waiting_for_its_reader_can_be_cancelled(counter, log):
    generator = counter.remote(log)
    log.wait_for(2)
    treadle.cancel(generator)
    with pytest.raises(TaskCancelledError):
        treadle.get(generator.completed())


def test_a_retry_catches_up_with_the_reader(log):
    @treadle.remote(_generator_backpressure_num_objects=1)
    def crash_once():
        for number in range(6):
            if log.add() == 4:
                os._exit(1)
            yield number

    assert [treadle.get(ref) for ref in crash_once.remote()] == list(range(6))


def test_an_actor_goes_on_when_the_reader_of_its_generator_dies(log):
    counter, reader = Counter.remote(), Keeper.remote()
    treadle.get(reader.call.remote(lambda items: items.append(counter.count.remote(log))))
    log.wait_for(2)
    treadle.kill(reader)
    treadle.get(counter.__ray_ready__.remote())


def test_an_actors_limit_is_shared_by_its_generators(log):
    counter = Counter.options(max_concurrency=2, _actor_generator_backpressure_num_objects=3).remote()
    first = counter.count.remote(log)
    log.wait_for(2)
    second = counter.count.remote(log)
    assert_stops_at(3, second, log)
    del first
    assert treadle.get(list(second)) == list(range(5))


def test_a_limit_of_zero_is_refused():
    with pytest.raises(ValueError, match="_generator_backpressure_num_objects"):
        treadle.remote(_generator_backpressure_num_objects=0)(count)
