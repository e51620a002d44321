"""A call of a `Queue` that has raised has not happened, whatever becomes of its caller, unless its error says so."""

import asyncio
import copy
import itertools
import os
import signal

import pytest

import treadle
from support import eventually
from support.fleets import connected_fleet
from support.processes import freeze, is_gone
from support.tasks import Keeper
from treadle.exceptions import ActorDiedError, ActorUnreachableError, AmbiguousPutError
from treadle.util.queue import Queue, _tickets

pytestmark = pytest.mark.treadle_only("Ray's queue loses and doubles these items")


@pytest.fixture(autouse=True)
def fleet():
    with connected_fleet(1, cpus=2) as fleet:
        yield fleet


def interrupt(caller, call, step, cause, is_heard_again):
    """Returns the error of a call whose wait for that step's answer fails, although the queue has taken the step."""

    def run(_):
        def get_by(ref, _deadline):
            answer = treadle.get(ref)
            if next(steps) != step:
                return answer
            error = ActorUnreachableError() if cause == "fault" else asyncio.CancelledError()
            error._interruption = b""
            raise error

        steps, _tickets.get_by = itertools.count(1), get_by
        if not is_heard_again:
            _tickets._Ticket._tell = lambda *_: None
        try:
            call()
        except BaseException as error:
            return type(error), getattr(error, "__notes__", [])

    return treadle.get(caller.call.remote(run))


CERTAIN = pytest.mark.parametrize(("step", "cause"), [(1, "fault"), (1, "cancellation"), (2, "cancellation")])
ERRORS = {"fault": ActorUnreachableError, "cancellation": asyncio.CancelledError}


@CERTAIN
def test_a_put_that_raised_adds_nothing_although_its_caller_is_killed(step, cause):
    queue, caller = Queue(), Keeper.remote()
    assert interrupt(caller, lambda: queue.put("raised"), step, cause, is_heard_again=False) == (ERRORS[cause], [])
    treadle.kill(caller)
    queue.put("end")
    assert queue.get(timeout=60) == "end"
    assert queue.empty()


@CERTAIN
def test_a_get_that_raised_takes_nothing_although_its_caller_is_killed(step, cause):
    queue, caller = Queue(), Keeper.remote()
    queue.put_nowait_batch(["first", "second"])
    assert interrupt(caller, queue.get, step, cause, is_heard_again=False) == (ERRORS[cause], [])
    pid = treadle.get(caller.pid.remote())
    treadle.kill(caller)
    eventually(lambda: is_gone(pid))
    assert [queue.get_nowait(), queue.get_nowait()] == ["first", "second"]
    assert queue.empty()


def test_a_get_that_raised_takes_nothing_although_its_caller_stays_silent():
    queue, caller = Queue(), Keeper.remote()
    queue.put("item")
    interrupt(caller, queue.get, 1, "fault", is_heard_again=False)
    freeze(pid := treadle.get(caller.pid.remote()))
    try:
        assert queue.get(timeout=60) == "item"
    finally:
        os.kill(pid, signal.SIGCONT)


def test_a_put_that_meets_a_fault_in_its_last_step_says_so_and_adds_its_item_once():
    queue, caller = Queue(), Keeper.remote()
    assert interrupt(caller, lambda: queue.put("item"), 2, "fault", is_heard_again=True) == (AmbiguousPutError, [])
    assert queue.get(timeout=60) == "item"
    assert queue.empty()


def test_a_get_that_meets_a_fault_in_its_last_step_says_so_and_gives_its_item_back():
    queue, caller = Queue(), Keeper.remote()
    queue.put("item")
    kind, [note] = interrupt(caller, queue.get, 2, "fault", is_heard_again=True)
    assert kind is ActorUnreachableError
    assert "not known" in note
    assert queue.get(timeout=60) == "item"
    assert queue.empty()


def hold_in_a_get(caller, queue, gate):
    """Returns the ref of a get that has been sent its item, and goes on once the gate is open."""

    def run(_):
        def get_by(ref, _deadline):
            answer = treadle.get(ref)
            gate.hold()
            return answer

        _tickets.get_by = get_by
        return queue.get()

    assert not queue.empty()
    item = caller.call.remote(run)
    gate.wait_for()
    return item


@pytest.mark.parametrize("options", [{"force": True}, {"grace_period_s": 0.1}])
def test_a_get_that_has_its_item_returns_it_although_the_queue_has_ended(gate, options):
    queue, caller = Queue(), Keeper.remote()
    queue.put("last")
    # However long the get has taken, it cannot count on its age.
    treadle.get(caller.call.remote(lambda _: setattr(_tickets, "_SURELY_KEPT_S", 0)))
    item, other = hold_in_a_get(caller, queue, gate), copy.copy(queue)
    queue.shutdown(**options)
    for call in (
        other.get,
        other.qsize,
        lambda: other.put(1),
        lambda: treadle.get(other.actor.wait_for_gets.remote(60)),
    ):
        with pytest.raises(treadle.exceptions.ActorDiedError):
            call()
    gate.open()
    assert treadle.get(item, timeout=60) == "last"
    eventually(lambda: other.actor.__ray_ready__.remote().future().exception())


def test_a_young_get_that_has_its_item_returns_it_although_the_queue_is_killed(gate):
    queue, caller = Queue(), Keeper.remote()
    queue.put("last")
    item = hold_in_a_get(caller, queue, gate)
    treadle.kill(queue.actor)
    eventually(lambda: queue.actor.__ray_ready__.remote().future().exception())
    gate.open()
    assert treadle.get(item, timeout=60) == "last"


def test_a_queue_that_was_shut_down_ends_when_its_last_reader_dies(gate):
    queue, caller = Queue(), Keeper.remote()
    queue.put("last")
    item, actor = hold_in_a_get(caller, queue, gate), queue.actor
    queue.shutdown(force=True)
    treadle.kill(caller)
    assert item.future().exception()
    eventually(lambda: actor.__ray_ready__.remote().future().exception())


def test_a_graceful_shutdown_lets_a_get_that_has_its_item_return(gate):
    def open_once_awaited(actor):
        wait_until = actor._wait_until
        actor._wait_until = lambda *arguments: (gate.open(), wait_until(*arguments))[1]

    queue, caller = Queue(), Keeper.remote()
    queue.put("last")
    item = hold_in_a_get(caller, queue, gate)
    assert queue.empty()
    treadle.get(queue.actor.__ray_call__.remote(open_once_awaited))
    queue.shutdown(grace_period_s=60)
    gate.open()
    assert treadle.get(item, timeout=60) == "last"


@pytest.mark.parametrize("options", [{"timeout": 0.5}, {"block": False}])
def test_others_are_served_before_a_reader_that_is_paused_in_a_get_is_given_up_on(gate, options):
    def silence_readers(actor):
        actor._ask = lambda *_: asyncio.Event().wait()

    queue, caller = Queue(), Keeper.remote()
    queue.put_nowait_batch(["first", "second"])
    treadle.get(queue.actor.__ray_call__.remote(silence_readers))
    item = hold_in_a_get(caller, queue, gate)
    other = Keeper.remote()
    assert treadle.get(other.call.remote(lambda _: (queue.get(**options), queue.size())), timeout=60) == ("second", 0)
    gate.open()
    assert treadle.get(item, timeout=60) == "first"


def test_a_queue_that_was_shut_down_says_so_in_the_process_that_shut_it_down():
    queue = Queue()
    queue.shutdown()
    for call in (queue.get, queue.qsize, queue.full, lambda: queue.put(1), lambda: queue.put_nowait_batch([1])):
        with pytest.raises(ActorDiedError, match="shut down"):
            call()
