"""Actors: state, handles, order and concurrency."""

import asyncio
import os
import signal
import threading

import pytest

import treadle
from support.processes import freeze
from support.tasks import Boom, Keeper, after, echo, on, stays_pending

pytestmark = pytest.mark.usefixtures("job")


def test_each_actor_has_its_own_state_and_process():
    first, second = Keeper.remote(1), Keeper.remote(echo.remote(2))
    first.add.remote(item=treadle.put(3))
    assert treadle.get([first.all.remote(), second.all.remote()]) == [[1, 3], [2]]
    assert len({os.getpid(), *treadle.get([first.pid.remote(), second.pid.remote()])}) == 3


def test_inherited_static_class_and_special_methods_can_be_called():
    class Base:
        def inherited(self):
            return "inherited"

    @treadle.remote
    class Derived(Base):
        @staticmethod
        def static(value):
            return value

        @classmethod
        def of_class(cls, value):
            return value

        def __call__(self):
            return "called"

    actor = Derived.remote()
    refs = [actor.inherited.remote(), actor.static.remote(1), actor.of_class.remote(2), actor.__call__.remote()]
    assert treadle.get(refs) == ["inherited", 1, 2, "called"]
    assert treadle.get(actor.__ray_ready__.remote())


@pytest.mark.parametrize("concurrency", [1, 2])
def test_an_attribute_of_the_instance_does_not_hide_a_method(concurrency):
    @treadle.remote(max_concurrency=concurrency)
    class Tally:
        def __init__(self):
            self.count = 7

        def count(self):
            return self.count

    tally = Tally.remote()
    assert treadle.get(tally.count.remote()) == 7


def test_state_kept_on_the_class_survives_an_argument_that_carries_the_class():
    class Numbered:
        last = 0

        def next(self, _other):
            type(self).last += 1
            return self.last

    actor = treadle.remote(Numbered).remote()
    assert treadle.get([actor.next.remote(Numbered()) for _ in range(3)]) == [1, 2, 3]


def test_method_sets_options_and_a_call_may_override_them():
    @treadle.remote
    class Splitter:
        @treadle.method(num_returns=2)
        def split(self):
            return 1, 2

    splitter = Splitter.remote()
    assert treadle.get(splitter.split.remote()) == [1, 2]
    assert treadle.get(splitter.split.options(num_returns=1).remote()) == (1, 2)
    assert treadle.get(treadle.remote(lambda handle: len(handle.split.remote())).remote(splitter)) == 2


@pytest.mark.differs_from_ray("Ray's options cannot be chained")
def test_a_methods_options_add_up():
    pair = Keeper.remote(1, 2).all.options(num_returns=2).options(name="pair")
    assert treadle.get(pair.remote()) == [1, 2]
    assert isinstance(pair.remote(), list)


def test_an_exception_in_a_method_leaves_the_actor_running():
    def explode(_):
        raise Boom

    keeper = Keeper.remote(1)
    with pytest.raises(Boom):
        treadle.get(keeper.call.remote(explode))
    assert treadle.get(keeper.all.remote()) == [1]


def test_a_handle_works_wherever_it_is_sent():
    keeper = on("a", Keeper).remote()
    treadle.get(on("b", treadle.remote(lambda handle: treadle.get(handle.add.remote("argument")))).remote(keeper))
    treadle.get(on("c", treadle.remote(lambda: treadle.get(keeper.add.remote("closure")))).remote())
    returned = treadle.get(echo.remote(treadle.put({"handle": keeper})))["handle"]
    assert treadle.get(returned.all.remote()) == ["argument", "closure"]


def test_a_task_may_create_an_actor_for_its_caller():
    keeper = treadle.get(on("b", treadle.remote(lambda: on("c", Keeper).remote(1))).remote())
    assert treadle.get(keeper.add.remote(2)) == 2


def test_an_actor_can_call_itself_later():
    keeper = Keeper.remote()
    [ref] = treadle.get(keeper.call.remote(lambda _: [treadle.get_runtime_context().current_actor.add.remote(1)]))
    assert treadle.get(ref) == 1


def test_each_callers_order_is_kept():
    @treadle.remote
    def send(keeper, caller):
        treadle.get([keeper.add.remote((caller, number)) for number in range(300)])

    keeper = Keeper.remote()
    treadle.get([on(node, send).remote(keeper, node) for node in "abc"])
    calls = treadle.get(keeper.all.remote())
    for node in "abc":
        assert [number for caller, number in calls if caller == node] == list(range(300))


def test_a_call_that_waits_for_an_argument_holds_up_only_its_own_caller(gate):
    keeper = Keeper.remote()
    keeper.add.remote(after.remote(gate, "first"))
    second = keeper.add.remote("second")
    treadle.get(treadle.remote(lambda: treadle.get(keeper.add.remote("another caller"))).remote())
    assert stays_pending(second)
    gate.open()
    assert treadle.get(keeper.all.remote()) == ["another caller", "first", "second"]


@pytest.mark.parametrize("options", [{"max_concurrency": 2}, {"allow_out_of_order_execution": True}])
def test_calls_that_may_pass_do_not_wait_behind_one_that_waits_for_an_argument(gate, options):
    keeper = Keeper.options(**options).remote()
    late = keeper.add.remote(after.remote(gate, "late"))
    assert treadle.get(keeper.add.remote("early"), timeout=20) == 1
    gate.open()
    assert treadle.get(late) == 2


def test_a_later_call_can_release_the_one_that_an_async_call_needs():
    @treadle.remote
    class Latch:
        def __init__(self):
            self.event = asyncio.Event()

        async def wait(self):
            return await self.event.wait()

        async def echo(self, value):
            return value

        async def open(self):
            self.event.set()

    latch = Latch.remote()
    echoed = latch.echo.remote(latch.wait.remote())
    latch.open.remote()
    assert treadle.get(echoed, timeout=20) is True


@pytest.mark.differs_from_ray("Ray lets any call pass one whose argument is being fetched")
def test_a_call_whose_arguments_are_all_made_is_not_passed():
    made = echo.remote(1)
    treadle.wait([made])
    keeper = Keeper.options(allow_out_of_order_execution=True).remote()
    treadle.get(keeper.all.remote())
    items = [bytes(30_000_000), 1, treadle.put(bytes(30_000_000)), 2, made, 3, treadle.put(4), 5]
    assert treadle.get([keeper.add.remote(item) for item in items]) == list(range(1, 9))


def test_a_call_that_was_passed_fails_with_its_actor(gate):
    keeper = Keeper.options(max_concurrency=2).remote()
    late = keeper.add.remote(after.remote(gate))
    treadle.get(keeper.all.remote())
    treadle.kill(keeper)
    with pytest.raises(treadle.exceptions.RayActorError):
        treadle.get(late, timeout=20)


def test_order_is_kept_when_an_argument_has_to_be_fetched():
    large = on("c", treadle.remote(lambda: bytes(30_000_000))).remote()
    keeper = on("b", Keeper).remote()
    assert treadle.get([keeper.add.remote(item) for item in (large, 1, large, 2)]) == [1, 2, 3, 4]


def test_calls_wait_for_a_constructor_that_waits_for_its_argument(gate):
    keeper = Keeper.remote(after.remote(gate, 1))
    ref = keeper.add.remote(2)
    assert stays_pending(ref)
    gate.open()
    assert treadle.get(ref) == 2


def test_calls_do_not_pass_through_the_creator():
    creator = on("a", Keeper).remote()
    keeper = treadle.get(creator.call.remote(lambda _: on("b", Keeper).remote()))
    pid = treadle.get(creator.pid.remote())
    treadle.get(keeper.add.remote(0))
    freeze(pid)
    try:
        assert treadle.get([keeper.add.remote(number) for number in range(10)]) == list(range(2, 12))
    finally:
        os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("concurrency", [1, 3])
def test_max_concurrency_is_reached_and_never_passed(gate, concurrency):
    keeper = Keeper.options(max_concurrency=concurrency).remote()
    refs = [keeper.hold.remote(gate) for _ in range(5)]
    gate.wait_for(concurrency)
    assert stays_pending(*refs)
    assert len(gate.arrivals()) == concurrency
    gate.open()
    treadle.get(refs)


def test_an_async_actor_interleaves_calls_on_one_thread():
    @treadle.remote
    class Meeting:
        def __init__(self, size):
            self.barrier = asyncio.Barrier(size)

        async def attend(self):
            await self.barrier.wait()
            return threading.get_ident()

        def plain(self):
            return threading.get_ident()

    meeting = Meeting.remote(200)
    assert len(set(treadle.get([meeting.plain.remote()] + [meeting.attend.remote() for _ in range(200)]))) == 1


def test_a_constructor_may_be_async():
    @treadle.remote
    class Loaded:
        async def __init__(self, value):
            self.value = await echo.remote(value)

        def read(self):
            return self.value

    loaded = Loaded.remote(5)
    assert treadle.get(loaded.read.remote()) == 5


def test_max_concurrency_bounds_an_async_actor():
    @treadle.remote(max_concurrency=4)
    class Room:
        inside = 0
        barrier = None

        async def visit(self):
            self.barrier = self.barrier or asyncio.Barrier(4)
            self.inside += 1
            seen = self.inside
            await self.barrier.wait()
            await asyncio.sleep(0.01)
            self.inside -= 1
            return seen

    room = Room.remote()
    assert max(treadle.get([room.visit.remote() for _ in range(20)])) == 4


def test_an_async_actor_can_await_tasks_and_itself():
    @treadle.remote
    class Countdown:
        async def count(self, number):
            myself = treadle.get_runtime_context().current_actor
            return [await echo.remote(number), *(await myself.count.remote(number - 1) if number else [])]

    countdown = Countdown.remote()
    assert treadle.get(countdown.count.remote(3)) == [3, 2, 1, 0]


@pytest.mark.treadle_only("how Ray's loop takes such treatment is not known")
def test_a_call_that_its_actors_own_code_cancels_before_it_begins_is_answered(gate):
    @treadle.remote
    class Sweeper:
        async def block(self):
            gate.hold()

        async def cancel_the_others(self):
            for other in asyncio.all_tasks() - {asyncio.current_task()}:
                other.cancel()

        async def nap(self):
            await asyncio.sleep(3600)

    sweeper = Sweeper.remote()
    sweeper.block.remote()
    gate.wait_for()
    sweeper.cancel_the_others.remote()
    victim = sweeper.nap.remote()
    assert stays_pending(victim)
    gate.open()
    with pytest.raises(treadle.exceptions.RayTaskError, match="CancelledError"):
        treadle.get(victim, timeout=20)


@pytest.mark.treadle_only("how Ray's loop takes such treatment is not known")
def test_an_actor_that_stops_its_loop_still_answers():
    @treadle.remote
    class Stopper:
        async def stop(self):
            asyncio.get_running_loop().stop()

    stopper = Stopper.remote()
    for _ in range(2):
        treadle.get(stopper.stop.remote(), timeout=20)
