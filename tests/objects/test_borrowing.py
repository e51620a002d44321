"""Refs travel inside other values, through any number of borrowers, and stay good while anyone holds them."""

import gc
import os
import random
import time
from dataclasses import dataclass

import pytest

import treadle
from support import KIB, MIB
from support.tasks import Boom, Keeper, after, echo, fail, on, stays_pending
from treadle.exceptions import ObjectLostError

pytestmark = pytest.mark.usefixtures("job")


@pytest.fixture(params=[10, 200 * KIB, 2 * MIB], ids=["small", "medium", "large"])
def value(request):
    return os.urandom(request.param)


@treadle.remote
def open_box(box):
    return treadle.get(box[0])


def let_frees_happen():
    """Makes a round trip to every node, so that an object which is wrongly being freed has time to go."""
    gc.collect()
    treadle.get([on(node, echo).remote(None) for node in "abc"])


def test_a_ref_inside_a_container_stays_a_ref_and_does_not_hold_up_the_task(gate):
    pending = after.remote(gate, 1)
    assert treadle.get(echo.remote({"key": [(pending,)]})) == {"key": [(pending,)]}


def test_a_returned_ref_is_not_flattened(value):
    inner = treadle.get(on("b", treadle.remote(lambda: treadle.put(value))).remote())
    assert isinstance(inner, treadle.ObjectRef)
    let_frees_happen()
    assert treadle.get(inner) == value


def test_a_borrower_waits_for_a_pending_ref(gate, value):
    ref = on("b", open_box).remote([on("a", after).remote(gate, value)])
    assert stays_pending(ref)
    gate.open()
    assert treadle.get(ref) == value


def test_a_borrower_sees_the_failure():
    with pytest.raises(Boom):
        treadle.get(on("b", open_box).remote([fail.remote()]))


def test_a_borrowed_ref_is_an_input_like_any_other(gate, value):
    forward = treadle.remote(lambda box: [on("c", echo).remote(box[0])])
    [result] = treadle.get(on("b", forward).remote([on("a", after).remote(gate, value)]))
    let_frees_happen()
    gate.open()
    assert treadle.get(result) == value


def test_a_queued_task_keeps_the_refs_in_its_arguments_alive(gate, value):
    @dataclass
    class Parcel:
        ref: object

    ref = treadle.remote(lambda _, parcel: treadle.get(parcel.ref)).remote(
        after.remote(gate), Parcel(treadle.put(value))
    )
    let_frees_happen()
    gate.open()
    assert treadle.get(ref) == value


def test_a_closure_keeps_its_refs_alive(gate, value):
    def submit(ref):
        return treadle.remote(lambda _: treadle.get(ref)).remote(after.remote(gate))

    result = submit(treadle.put(value))
    let_frees_happen()
    gate.open()
    assert treadle.get(result) == value


def test_an_object_keeps_the_refs_inside_it_alive(value):
    ref = treadle.put(value)
    for depth in range(6):
        ref = treadle.put([ref]) if depth % 2 else on("abc"[depth // 2], echo).remote([ref])
    let_frees_happen()
    for _ in range(6):
        [ref] = treadle.get(ref)
        let_frees_happen()
    assert treadle.get(ref) == value


def test_an_input_lends_the_refs_inside_it(value):
    keeper = on("c", Keeper).remote()
    treadle.get(keeper.add.remote(on("b", treadle.remote(lambda: [treadle.put(value)])).remote()))
    let_frees_happen()
    assert treadle.get(keeper.call.remote(lambda items: treadle.get(items[0]))) == [value]


def test_an_exception_keeps_the_refs_inside_it_alive(value):
    @treadle.remote
    def raise_with_ref():
        raise Boom(treadle.put(value))

    ref = on("b", raise_with_ref).remote()
    treadle.wait([ref])
    let_frees_happen()
    with pytest.raises(Boom) as caught:
        treadle.get(ref)
    assert treadle.get(caught.value.cause.args[0]) == value


def test_a_ref_survives_a_chain_of_borrowers_that_each_let_go(value):
    @treadle.remote
    def pass_on(box, route, keeper):
        return [on(route[0], pass_on).remote(box, route[1:], keeper) if route else keeper.add.remote(box)]

    keeper = Keeper.remote()
    link = [pass_on.remote([treadle.put(value)], "abcabc", keeper)]
    while isinstance(link, list):
        link = treadle.get(link[0])
    let_frees_happen()
    assert treadle.get(keeper.call.remote(lambda items: treadle.get(items[0]))) == [value]


def test_a_ref_outlives_the_borrower_that_passed_it_on(value):
    middle, last = on("b", Keeper).remote([treadle.put(value)]), on("c", Keeper).remote()
    treadle.get(last.add.remote(treadle.get(middle.all.remote())[0]))
    treadle.kill(middle)
    let_frees_happen()
    assert treadle.get(last.call.remote(lambda items: treadle.get(items[0]))) == [value]


def test_a_ref_comes_back_to_an_owner_that_had_let_go(value):
    keeper = on("b", Keeper).remote([treadle.put(value)])
    treadle.get(keeper.pid.remote())
    let_frees_happen()
    [[ref]] = treadle.get(keeper.all.remote())
    treadle.get(keeper.clear.remote())
    let_frees_happen()
    assert treadle.get(ref) == value


@pytest.mark.differs_from_ray("Ray 2.61 frees one early, and raises ReferenceCountingAssertionError")
def test_refs_juggled_between_actors_are_never_freed_early():
    rng = random.Random(0)
    keepers = [on(node, Keeper).remote() for node in "abcabc"]
    held = [[] for _ in keepers]
    for number in range(60):
        keepers[number % 6].call.remote(lambda items, number=number: items.append([treadle.put(number)]))
        held[number % 6].append(number)
    for _ in range(300):
        giver, taker = rng.sample(range(6), 2)
        if held[giver]:
            keepers[taker].add.remote(keepers[giver].call.remote(list.pop))
            held[taker].append(held[giver].pop())
    read_all = [keeper.call.remote(lambda items: treadle.get([ref for [ref] in items])) for keeper in keepers]
    assert treadle.get(read_all) == held


def test_a_borrower_is_told_when_the_owner_of_a_pending_ref_dies(gate):
    owner = on("b", Keeper).remote()
    [ref] = treadle.get(owner.call.remote(lambda _: [after.remote(gate)]))
    dependent = on("c", echo).remote(ref)
    treadle.kill(owner)
    for waiting in (ref, dependent):
        with pytest.raises(ObjectLostError):
            treadle.get(waiting)


def test_thousands_of_refs_inside_one_result_outlive_their_makers_hold():
    @treadle.remote
    def pass_back(refs):
        return refs

    refs = [echo.remote(number) for number in range(10_000)]
    outer = pass_back.remote(refs)
    del refs
    treadle.wait([outer])
    time.sleep(1)
    assert treadle.get(treadle.get(outer)) == list(range(10_000))


@pytest.mark.treadle_only("on Ray a borrower must ask the owner first")
def test_small_puts_are_known_to_be_ready_wherever_their_refs_go():
    @treadle.remote
    def read(refs):
        return treadle.wait(refs, num_returns=len(refs), timeout=0)[1], treadle.get(refs)

    refs = treadle.get(treadle.remote(lambda: [treadle.put(number) for number in range(100)]).remote())
    assert treadle.wait(refs, num_returns=len(refs), timeout=0)[1] == []
    assert treadle.get(read.remote(refs)) == ([], list(range(100)))


@pytest.mark.treadle_only("Ray asks the owner each time")
@pytest.mark.parametrize("is_inside_an_object", [False, True])
@pytest.mark.parametrize("fails", [False, True])
def test_a_ref_that_was_ready_is_still_ready_when_its_borrower_is_given_it_again(job, gate, is_inside_an_object, fails):
    @treadle.remote
    class Monitor:
        def is_ready(self, box, timeout):
            return bool(treadle.wait(box, timeout=timeout)[0])

    @treadle.remote
    def work():
        gate.hold()
        assert not fails

    monitor, box = Monitor.remote(), [work.remote()]
    box = treadle.put(box) if is_inside_an_object else box
    gate.open()
    assert treadle.get(monitor.is_ready.remote(box, 30))
    for _ in range(3):
        # The borrower forgets the record at its next tick.
        time.sleep(0.5)
        assert treadle.get(monitor.is_ready.remote(box, 0))


@pytest.mark.disruptive
@pytest.mark.treadle_only("Ray asks the owner each time")
def test_a_ref_is_still_ready_after_its_borrower_has_had_many_scattered_others(job):
    @treadle.remote
    def one_item():
        yield 0

    @treadle.remote
    class Monitor:
        def is_ready(self, boxes, timeout):
            return bool(treadle.wait(treadle.get(boxes[0]), timeout=timeout)[0])

        def borrow(self, refs):
            treadle.get(refs)

    box, monitor = treadle.put([treadle.remote(lambda: 1 / 0).remote()]), Monitor.remote()
    assert treadle.get(monitor.is_ready.remote([box], 30))
    for _ in range(140):
        treadle.get(monitor.borrow.remote([next(stream) for stream in [one_item.remote() for _ in range(1000)]]))
    assert treadle.get(monitor.is_ready.remote([box], 0))
