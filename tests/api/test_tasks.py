"""Remote functions: calling them, their arguments and their results."""

import os
from dataclasses import dataclass

import numpy as np
import pytest

import treadle
from support import KIB, MIB
from support.tasks import after, echo, on, stays_pending

pytestmark = pytest.mark.usefixtures("job")


def test_a_task_runs_in_another_process():
    assert treadle.get(treadle.remote(lambda: os.getpid()).remote()) != os.getpid()


def test_remote_works_bare_with_options_and_as_a_call():
    @treadle.remote
    def bare():
        return 1

    @treadle.remote(num_cpus=0.5)
    def with_options():
        return 2

    assert treadle.get([bare.remote(), with_options.remote(), treadle.remote(lambda: 3).remote()]) == [1, 2, 3]


def test_every_kind_of_parameter_is_passed():
    @treadle.remote
    def function(first, /, second, third=3, *rest, named, other=6, **more):
        return first, second, third, rest, named, other, more

    assert treadle.get(function.remote(1, second=2, named=5)) == (1, 2, 3, (), 5, 6, {})
    refs = [treadle.put(number) for number in range(6)]
    assert treadle.get(function.remote(*refs[:4], named=refs[4], extra=refs[5])) == (0, 1, 2, (3,), 4, 6, {"extra": 5})


def test_values_come_back_equal_and_of_the_same_type():
    values = [
        None,
        True,
        0,
        -(2**80),
        1.5,
        2j,
        "",
        "é\ud800",
        b"",
        b"\0",
        [bytearray(b"x")],
        (),
        [1],
        {1: {2}},
        range(3),
    ]
    for refs in ([treadle.put(value) for value in values], [echo.remote(value) for value in values]):
        assert [(type(value), value) for value in treadle.get(refs)] == [(type(value), value) for value in values]


@pytest.mark.parametrize("size", [0, 1, 8 * KIB, 100 * KIB + 1, MIB - 1, MIB, 20 * MIB])
def test_bytes_of_any_size_cross_nodes_unchanged(size):
    value = os.urandom(size)
    assert treadle.get(on("c", echo).remote(on("b", echo).remote(value))) == value
    assert treadle.get(on("b", echo).remote(treadle.put(value))) == value


def test_closures_and_local_classes_travel_by_value():
    @dataclass
    class Point:
        x: int

    offset = 5
    assert treadle.get(treadle.remote(lambda point: Point(point.x + offset)).remote(Point(1))) == Point(6)


def test_a_function_captures_its_surroundings_at_the_first_call():
    @treadle.remote
    def read():
        return late

    late = 1
    assert treadle.get(read.remote()) == 1
    late = 2
    assert treadle.get(read.remote()) == 1


def test_functions_with_one_name_stay_apart():
    functions = [treadle.remote(lambda number=number: number) for number in range(20)]
    assert treadle.get([function.remote() for function in functions]) == list(range(20))


def test_arguments_are_copied_at_the_call(gate):
    value = [1]
    ref = after.remote(gate, value)
    value.append(2)
    gate.open()
    assert treadle.get(ref) == [1]


def test_num_returns_gives_nothing_a_ref_or_a_list(log):
    assert treadle.remote(num_returns=0)(lambda: log.add() and None).remote() is None
    log.wait_for(1)
    assert treadle.get(echo.remote((1, 2))) == (1, 2)
    refs = echo.options(num_returns=3).remote((1, 2, 3))
    assert isinstance(refs, list)
    assert treadle.get(refs) == [1, 2, 3]


def test_options_apply_to_one_call_only():
    assert len(echo.options(num_returns=2).remote("ab")) == 2
    assert isinstance(echo.remote("ab"), treadle.ObjectRef)


def test_a_generator_may_supply_a_fixed_number_of_returns():
    @treadle.remote(num_returns=3)
    def count():
        yield from range(3)

    assert treadle.get(count.remote()) == [0, 1, 2]


@pytest.mark.parametrize("wrap", [lambda array: array, lambda array: [array[:]]], ids=["bare", "inside"])
def test_each_return_is_as_it_was_when_it_was_yielded(wrap):
    @treadle.remote(num_returns=3)
    def steps():
        state = np.zeros(4, int)
        for _ in range(3):
            state += 1
            yield wrap(state)
        state[:] = 0

    assert [np.max(each) for each in treadle.get(steps.remote())] == [1, 2, 3]


def test_each_return_can_be_used_alone():
    pieces = [os.urandom(size) for size in (0, 10, 2 * MIB, 50 * KIB)]
    refs = on("a", echo, num_returns=4).remote(pieces)
    for piece in reversed(pieces):
        assert treadle.get(on("c", echo).remote(refs.pop())) == piece


def test_a_task_starts_only_when_all_its_inputs_are_saved(gate, log):
    ref = treadle.remote(lambda *inputs: log.add(inputs)).remote(echo.remote(1), after.remote(gate, 2))
    assert stays_pending(ref)
    assert log.lines() == []
    gate.open()
    treadle.get(ref)
    assert log.lines() == ["(1, 2)"]


def test_one_ref_may_be_given_twice():
    ref = echo.remote(2)
    assert treadle.get(treadle.remote(lambda left, right: left * right).remote(ref, ref)) == 4


def test_a_long_chain_crosses_nodes():
    increment = treadle.remote(lambda number: number + 1)
    ref = treadle.put(0)
    for step in range(300):
        ref = on("abc"[step % 3], increment).remote(ref)
    assert treadle.get(ref) == 300


def test_thousands_of_tasks_feed_one():
    inputs = [echo.remote(number) for number in range(3000)]
    assert treadle.get(treadle.remote(lambda *numbers: list(numbers)).remote(*inputs)) == list(range(3000))


def test_a_task_runs_even_if_its_ref_is_dropped(log):
    treadle.remote(lambda value: log.add(value)).remote(echo.remote("ran"))
    assert log.wait_for(1) == ["ran"]


def test_a_function_may_write_to_an_array_that_it_captured():
    scratch = np.zeros(3)
    assert treadle.get(treadle.remote(lambda: np.add(1, 2, out=scratch).sum()).remote()) == 9


def test_an_argument_is_not_changed_by_pickling_the_next():
    array = np.zeros(2)

    class Meddler:
        def __reduce__(self):
            array[:] = 9
            return int, ()

    assert treadle.get(treadle.remote(lambda first, _: first.sum()).remote(array, Meddler())) == 0
