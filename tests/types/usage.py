"""The types that a type checker must infer for a user's program. This is never run: `make lint` has mypy check it.

Each ignored error is a mistake that mypy must catch, since mypy fails on an ignore that was not needed.
"""

from collections.abc import Iterator
from concurrent.futures import Future
from typing import assert_type

import treadle
from treadle import ObjectRef, ObjectRefGenerator, tables


@treadle.remote
def repeat(text: str, times: int = 2) -> str:
    return text * times


@treadle.remote(num_cpus=2)
def mean(a: float, b: float, c: float, d: float) -> float:
    return (a + b + c + d) / 4


@treadle.remote
def total(*numbers: int) -> int:
    return sum(numbers)


@treadle.remote
def count(up_to: int) -> Iterator[int]:
    yield from range(up_to)


async def results_have_the_functions_type() -> None:
    ref = repeat.remote("a", times=3)
    assert_type(ref, ObjectRef[str])
    assert_type(treadle.get(ref), str)
    assert_type(treadle.get([ref, ref]), list[str])
    assert_type(await ref, str)
    assert_type(treadle.get(repeat.options(max_retries=0).remote("a")), str)
    assert_type(treadle.get(treadle.put(1.5)), float)
    assert_type(treadle.wait([ref])[0], list[ObjectRef[str]])
    assert_type(next(treadle.as_completed([ref])), ObjectRef[str])
    assert_type(count.remote(3), ObjectRefGenerator[int])
    assert_type(treadle.Executor().submit(len, "abc"), Future[int])


def a_ref_stands_for_its_value(text: ObjectRef[str], number: ObjectRef[int]) -> None:
    repeat.remote(text)
    repeat.remote(text, number)
    assert_type(mean.remote(1.0, number, 3.0, number), ObjectRef[float])
    total.remote(number, number, number, number, number, number, number)
    total.remote(*[number] * 100)


def mistakes_are_caught(text: ObjectRef[str], number: ObjectRef[int]) -> None:
    repeat.remote(1)  # type: ignore[call-overload]
    repeat.remote(number)  # type: ignore[arg-type]
    repeat.remote()  # type: ignore[call-overload]
    repeat.remote("a", 2, 3, 4, 5, 6)  # type: ignore[call-overload]
    repeat.remote("a", tims=3)  # type: ignore[call-overload]
    repeat.options(num_cpu=1)  # type: ignore[call-overload]
    mean.remote(1.0, 2.0, 3.0, text)  # type: ignore[arg-type]
    treadle.get(repeat.remote("a")) + 1  # type: ignore[operator]


class Frame:
    """Stands for a table of any library."""


@treadle.remote
def split(frame: Frame) -> tables.Partitioned[Frame]:
    return tables.by_key(frame, "key", 8)


def a_shuffle_keeps_its_tables_type(shuffle: tables.Shuffle[Frame]) -> None:
    shuffle.map(split, Frame())
    shuffle.map(repeat, "a")  # type: ignore[arg-type]
    assert_type(shuffle[0][0], ObjectRef[Frame])
    assert_type(tables.merged(shuffle[0][::2]), Frame)
    assert_type(tables.batches(shuffle[0]), Iterator[Frame])
