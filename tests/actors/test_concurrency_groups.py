"""Concurrency groups limit an actor's calls group by group, and `max_pending_calls` limits each caller."""

import asyncio
import threading

import pytest

import treadle
from support.tasks import Keeper, stays_pending
from treadle.exceptions import PendingCallsLimitExceeded

pytestmark = pytest.mark.usefixtures("job")


@treadle.remote(concurrency_groups={"io": 2, "health": 1})
class Server:
    @treadle.method(concurrency_group="io")
    def read(self, gate):
        gate.hold()

    def thread(self):
        return threading.get_ident()


def test_a_full_group_holds_up_only_its_own_calls(gate):
    server = Server.remote()
    reads = [server.read.remote(gate) for _ in range(3)]
    gate.wait_for(2)
    in_health = server.thread.options(concurrency_group="health")
    first, again, other = treadle.get([server.thread.remote(), server.thread.remote(), in_health.remote()])
    assert first == again != other and len(gate.arrivals()) == 2
    gate.open()
    treadle.get(reads)


def test_each_group_of_an_async_actor_has_its_own_event_loop(gate):
    @treadle.remote(concurrency_groups={"io": 1})
    class Asynchronous:
        async def loop(self, block=False):
            if block:
                gate.hold()
            return id(asyncio.get_running_loop())

    actor = Asynchronous.remote()
    blocked = actor.loop.remote(block=True)
    other = treadle.get(actor.loop.options(concurrency_group="io").remote())
    gate.open()
    assert treadle.get(blocked) != other


@pytest.mark.differs_from_ray("Ray's actor crashes")
def test_a_group_that_was_not_declared_is_refused():
    with pytest.raises(ValueError, match="other"):
        Server.remote().thread.options(concurrency_group="other").remote()
    with pytest.raises(ValueError, match="concurrency_groups"):
        treadle.remote(concurrency_groups={"io": 0})(object)


def test_a_caller_is_refused_while_it_has_too_many_unfinished_calls(gate):
    keeper = Keeper.options(max_pending_calls=2).remote()
    refs = [keeper.call.remote(lambda _: gate.hold()), keeper.add.remote("accepted")]
    with pytest.raises(PendingCallsLimitExceeded):
        keeper.add.remote("refused")
    from_task = treadle.remote(lambda keeper: treadle.get(keeper.add.remote("another caller"))).remote(keeper)
    assert stays_pending(from_task)
    gate.open()
    treadle.get([*refs, from_task])
    assert sorted(treadle.get(keeper.all.remote())) == ["accepted", "another caller"]


@pytest.mark.disruptive
@pytest.mark.treadle_only("this is about Treadle's limit on the calls in flight")
def test_a_flood_of_calls_in_one_group_does_not_hold_back_a_call_in_another():
    @treadle.remote(concurrency_groups={"control": 1})
    class Valve:
        def __init__(self):
            self.is_open = threading.Event()

        def work(self, *_):
            self.is_open.wait()

        @treadle.method(concurrency_group="control")
        def open(self):
            self.is_open.set()

    for count, arguments in [(70_000, ()), (100, (treadle.put(bytes(1 << 20)),))]:
        valve = Valve.remote()
        calls = [valve.work.remote(*arguments) for _ in range(count)]
        treadle.get([valve.open.remote(), calls[-1]], timeout=50)


def test_calls_with_large_inputs_may_wait_for_each_other():
    @treadle.remote(max_concurrency=12)
    class Meeting:
        def __init__(self):
            self.barrier = threading.Barrier(12)

        def join(self, data):
            self.barrier.wait()
            return len(data)

    meeting, data = Meeting.remote(), treadle.put(bytes(16 << 20))
    assert treadle.get([meeting.join.remote(data) for _ in range(12)], timeout=30) == [16 << 20] * 12


@pytest.mark.treadle_only("Ray refuses this option for an async actor")
def test_concurrent_calls_with_large_arguments_may_wait_for_each_other():
    @treadle.remote(allow_out_of_order_execution=False)
    class Barrier:
        def __init__(self):
            self.arrived, self.is_open = 0, asyncio.Event()

        async def meet(self, _data, count):
            self.arrived += 1
            if self.arrived == count:
                self.is_open.set()
            await self.is_open.wait()

    barrier = Barrier.remote()
    treadle.get([barrier.meet.remote(b"x" * 90_000, 250) for _ in range(250)], timeout=60)
