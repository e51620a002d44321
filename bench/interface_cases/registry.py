"""A case is a generator. It prepares its input, yields, and then does and checks the work that is timed."""

import importlib
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

Runtime = Any
Steps = Iterator[None]
Program = Callable[[Runtime, int], Steps]


class Case(NamedTuple):
    program: Program
    small: int
    large: int


CASES: dict[str, Case] = {}


def case(small: int, large: int) -> Callable[[Program], Program]:
    def register(program: Program) -> Program:
        CASES[program.__name__] = Case(program, small, large)
        return program

    return register


def part(ray: Runtime, name: str) -> Any:
    return importlib.import_module(f"{ray.__name__}.{name}")


def sum_below(count: int) -> int:
    return count * (count - 1) // 2
