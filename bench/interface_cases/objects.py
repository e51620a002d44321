"""`put`, `get`, `wait` and streams, with values of each size and type."""

import dataclasses
from collections.abc import Callable, Sized
from functools import partial
from importlib import import_module

import numpy as np

from .calls import same
from .registry import CASES, Case, Runtime, Steps, case, sum_below


@dataclasses.dataclass
class Point:
    x: int
    label: str


def columns(rows):
    return {"key": np.arange(rows), "price": np.ones(rows), "town": [f"town {row % 97}" for row in range(rows)]}


def one_value(make: Callable[[int], Sized], ray: Runtime, length: int) -> Steps:
    """The value is put, read by a task, returned by it, and got."""
    value, task = make(length), ray.remote(same)
    yield
    assert len(ray.get(task.remote(ray.put(value)))) == length


VALUES = {
    "bytes": (lambda length: b"x" * length, 256 << 20),
    "str": (lambda length: "é" * length, 64 << 20),
    "array": (np.arange, 32 << 20),
    "strided_array": (lambda length: np.arange(2 * length)[::2], 16 << 20),
    "list_of_ints": (lambda length: list(range(length)), 2_000_000),
    "list_of_arrays": (lambda length: [np.arange(20) for _ in range(length)], 80_000),
    "dict_of_strs": (lambda length: {f"k{nth}": f"v{nth}" for nth in range(length)}, 400_000),
    "set_of_strs": (lambda length: {f"k{nth}" for nth in range(length)}, 400_000),
    "set_of_tuples": (lambda length: {(nth, f"k{nth}") for nth in range(length)}, 200_000),
    "list_of_sets": (lambda length: [{f"k{nth}", "a", "b"} for nth in range(length)], 100_000),
    "dataclasses": (lambda length: [Point(nth, f"p{nth}") for nth in range(length)], 100_000),
    "pandas": (lambda length: import_module("pandas").DataFrame(columns(length)), 4_000_000),
    "arrow": (lambda length: import_module("pyarrow").table(columns(length)), 4_000_000),
    "polars": (lambda length: import_module("polars").DataFrame(columns(length)), 4_000_000),
}
for name, (make, large) in VALUES.items():
    CASES[f"value_{name}"] = Case(partial(one_value, make), 10, large)


def puts(size: int, ray: Runtime, count: int) -> Steps:
    value = np.ones(size, np.uint8)
    yield
    refs = [ray.put(value) for _ in range(count)]
    assert sum(len(ray.get(ref)) for ref in refs) == size * count


CASES["puts_of_100_bytes"] = Case(partial(puts, 100), 10, 24_000)
CASES["puts_of_30_kib"] = Case(partial(puts, 30 << 10), 10, 8000)
CASES["puts_of_300_kib"] = Case(partial(puts, 300 << 10), 10, 1600)
CASES["puts_of_5_mib"] = Case(partial(puts, 5 << 20), 2, 96)


def waits(at_once: int, ray: Runtime, count: int) -> Steps:
    task, total = ray.remote(same), 0
    yield
    pending = [task.remote(number) for number in range(count)]
    while pending:
        ready, pending = ray.wait(pending, num_returns=min(at_once, len(pending)))
        total += sum(ray.get(ready))
    assert total == sum_below(count)


CASES["wait_for_one"] = Case(partial(waits, 1), 10, 8000)
CASES["wait_for_100"] = Case(partial(waits, 100), 10, 40_000)
CASES["wait_for_all"] = Case(partial(waits, 1 << 30), 10, 40_000)


@case(10, 16_000)
def wait_in_a_window(ray: Runtime, count: int) -> Steps:
    task, pending, total = ray.remote(same), [], 0
    yield
    for number in range(count):
        if len(pending) == 100:
            ready, pending = ray.wait(pending)
            total += ray.get(ready[0])
        pending.append(task.remote(number))
    assert total + sum(ray.get(pending)) == sum_below(count)


@case(10, 40_000)
def as_completed(ray: Runtime, count: int) -> Steps:
    task, in_order_of_ending = ray.remote(same), ray.as_completed
    yield
    assert sum(map(ray.get, in_order_of_ending([task.remote(nth) for nth in range(count)]))) == sum_below(count)


def many_inputs(form: str, ray: Runtime, count: int) -> Steps:
    make = ray.remote(lambda number: (number, bytes(2000)))
    yield
    refs = [make.remote(number) for number in range(count)]
    if form == "arguments":
        total = ray.remote(lambda *values: sum(value[0] for value in values)).remote(*refs)
    elif form == "stream":
        total = ray.remote(lambda values: sum(value[0] for value in values)).remote(ray.stream(refs))
    else:
        total = ray.remote(lambda refs: sum(ray.get(ref)[0] for ref in refs)).remote(refs)
    assert ray.get(total) == sum_below(count)


for form in ("arguments", "stream", "list"):
    CASES[f"inputs_as_{form}"] = Case(partial(many_inputs, form), 10, 24_000)
