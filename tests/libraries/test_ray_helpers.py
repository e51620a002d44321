"""`ActorPool`, `Queue`, and the small modules that Ray programs import."""

import asyncio
import io
import pickle
import queue
import threading

import pytest

import treadle
from support.tasks import Keeper, echo
from treadle.exceptions import RayActorError
from treadle.runtime_env import RuntimeEnv
from treadle.types import ObjectRef
from treadle.util import ActorPool
from treadle.util.annotations import DeveloperAPI, PublicAPI
from treadle.util.queue import Empty, Full, Queue

pytestmark = pytest.mark.usefixtures("job")


def double(actor, value):
    return actor.call.remote(lambda _: 2 * value)


def test_an_actor_pool_maps_more_values_than_it_has_actors():
    pool = ActorPool([Keeper.remote(), Keeper.remote()])
    pool.submit(double, 100)  # `map` discards this result.
    assert list(pool.map(double, range(5))) == sorted(pool.map_unordered(double, range(5))) == [0, 2, 4, 6, 8]
    with pytest.raises(StopIteration):
        pool.get_next()


def test_an_actor_that_is_pushed_takes_queued_work(gate):
    first, second = Keeper.remote(), Keeper.remote()
    pool = ActorPool([first])
    pool.submit(lambda actor, _: actor.call.remote(lambda _: gate.hold()), None)
    pool.submit(double, 4)
    assert not pool.has_free() and pool.pop_idle() is None
    with pytest.raises(TimeoutError):
        pool.get_next(timeout=0.01)
    with pytest.raises(ValueError, match="already belongs"):
        pool.push(first)
    pool.push(second)
    assert pool.get_next_unordered() == 8
    assert pool.pop_idle() == second and pool.has_next()
    gate.open()


def test_a_queue_keeps_its_order_and_its_limit():
    items = Queue(maxsize=3)
    items.put(0)
    items.put_nowait_batch([1, 2])
    assert items.full() and len(items) == items.size() == 3
    for put in (
        items.put_nowait,
        lambda item: items.put(item, timeout=0.01),
        lambda item: items.put_nowait_batch([item]),
    ):
        with pytest.raises(Full):
            put(3)
    with pytest.raises(Empty):
        items.get_nowait_batch(4)
    assert [items.get(), *items.get_nowait_batch(2)] == [0, 1, 2] and items.empty()
    for get in (items.get_nowait, lambda: items.get(timeout=0.01)):
        with pytest.raises(queue.Empty):
            get()
    with pytest.raises(ValueError):
        items.get(timeout=-1)


def test_a_queue_passes_items_between_a_task_and_a_coroutine_until_it_is_shut_down():
    items = Queue(maxsize=1)
    producer = treadle.remote(lambda items: [items.put(number) for number in range(5)]).remote(items)

    async def consume():
        return [await items.get_async() for _ in range(5)]

    assert asyncio.run(consume()) == list(range(5))
    treadle.get(producer)
    actor = items.actor
    items.shutdown()
    with pytest.raises(RayActorError):
        treadle.get(actor.empty.remote())


def test_the_loops_around_wait_give_every_result():
    refs = [echo.remote(number) for number in range(7)]
    assert sorted(treadle.util.as_completed(refs, chunk_size=3)) == list(range(7))
    assert set(treadle.util.as_completed(refs, yield_obj_refs=True)) == set(refs)
    assert sorted(treadle.util.map_unordered(echo, range(7), backpressure_size=2)) == list(range(7))


def test_what_cannot_be_pickled_is_found_by_name():
    lock = threading.Lock()
    can_be_pickled, [failure] = treadle.util.inspect_serializability(lambda: lock, print_file=io.StringIO())
    assert not can_be_pickled and failure.obj is lock and failure.path[-1] == "lock"
    assert treadle.util.inspect_serializability(abs, print_file=io.StringIO()) == (True, set())


def test_the_small_modules_do_what_ray_programs_expect():
    assert pickle.loads(treadle.cloudpickle.dumps(lambda: 1))() == 1
    assert treadle.get(treadle.cloudpickle.loads(treadle.cloudpickle.dumps(treadle.put(2)))) == 2
    assert ObjectRef[int] is not None and treadle.ObjectID is treadle.ObjectRef
    assert RuntimeEnv.deserialize(RuntimeEnv(env_vars={"A": "1"}).serialize()).env_vars() == {"A": "1"}
    assert DeveloperAPI(lambda: 3)() == PublicAPI(stability="beta")(lambda: 3)() == 3
    assert treadle.NodeID.nil().is_nil() and not treadle.NodeID.from_random().is_nil()
    assert treadle.get(echo._remote(args=[(4, 5)], num_returns=2)) == [4, 5]
