"""Reading futures: what `get` and `wait` return, and when."""

import copy

import pytest

import treadle
from support import MIB
from support.tasks import Boom, after, echo, fail, on
from treadle.exceptions import GetTimeoutError

pytestmark = pytest.mark.usefixtures("job")


def test_get_keeps_order_and_allows_duplicates():
    one, two = echo.remote(1), treadle.put(2)
    assert treadle.get([two, one, two, one]) == [2, 1, 2, 1]
    assert treadle.get([]) == []


def test_a_stored_value_never_changes():
    value = [1]
    ref = treadle.put(value)
    value.append(2)
    treadle.get(ref).append(3)
    assert treadle.get(ref) == [1]


def test_refs_are_equal_only_to_refs_to_the_same_object():
    first, second = treadle.put(1), treadle.put(1)
    [travelled] = treadle.get(echo.remote([first]))
    assert first != second
    assert first == travelled == copy.copy(first)
    assert len({first, second, travelled}) == 2
    assert first.hex() == first.binary().hex() != second.hex()


@pytest.mark.parametrize("timeout", [0, 0.05])
def test_a_get_that_times_out_leaves_the_task_alone(gate, timeout):
    ref = after.remote(gate, "late")
    with pytest.raises(GetTimeoutError) as caught:
        treadle.get([treadle.put(1), ref], timeout=timeout)
    assert isinstance(caught.value, TimeoutError)
    gate.open()
    assert treadle.get(ref) == "late"


def test_a_timeout_of_zero_returns_what_is_here():
    assert treadle.get(treadle.put(1), timeout=0) == 1


def test_what_wait_reported_can_be_got_with_a_timeout_of_zero():
    ref = on("c", treadle.remote(lambda: bytes(4 * MIB))).remote()
    treadle.wait([ref])
    assert treadle.get(ref, timeout=0) == bytes(4 * MIB)


def test_get_raises_without_waiting_for_the_rest(gate):
    with pytest.raises(Boom):
        treadle.get([after.remote(gate), fail.remote()])


def test_wait_returns_the_first_to_finish(gate):
    slow, quick = after.remote(gate), echo.remote(1)
    assert treadle.wait([slow, quick]) == ([quick], [slow])


def test_wait_keeps_input_order_and_returns_no_more_than_asked():
    refs = [echo.remote(number) for number in range(6)][::-1]
    assert treadle.wait(refs, num_returns=6) == (refs, [])
    ready, rest = treadle.wait(refs, num_returns=2)
    assert len(ready) == 2
    assert (ready, rest) == ([ref for ref in refs if ref in ready], [ref for ref in refs if ref not in ready])


def test_wait_counts_each_return_of_a_task(gate):
    slow, refs = after.remote(gate), echo.options(num_returns=3).remote("abc")
    assert treadle.wait([refs[2], slow, refs[0]], num_returns=2) == ([refs[2], refs[0]], [slow])


@pytest.mark.parametrize("timeout", [0, 0.05])
def test_a_wait_that_times_out_returns_fewer(gate, timeout):
    slow, ready = after.remote(gate), treadle.put(1)
    assert treadle.wait([slow, ready], num_returns=2, timeout=timeout) == ([ready], [slow])


def test_a_failed_task_is_ready():
    ref = fail.remote()
    assert treadle.wait([ref]) == ([ref], [])


def test_waiting_for_nothing_returns_at_once():
    assert treadle.wait([]) == ([], [])


@pytest.mark.parametrize("fetch_local", [True, False])
def test_what_was_ready_stays_ready(fetch_local):
    make = treadle.remote(lambda: bytes(2 * MIB))
    refs = [on(node, make).remote() for node in "abc"]
    treadle.wait(refs, num_returns=3, fetch_local=fetch_local)
    for _ in range(50):
        assert treadle.wait(refs, num_returns=3, timeout=0, fetch_local=fetch_local) == (refs, [])


def test_a_wait_loop_sees_each_result_once():
    pending, seen = [echo.remote(number) for number in range(300)], []
    while pending:
        ready, pending = treadle.wait(pending)
        seen += treadle.get(ready)
    assert sorted(seen) == list(range(300))
