"""Shuffles of `width` maps and as many reducers, in shapes other than the main job's."""

import random
from collections.abc import Callable
from functools import partial
from importlib import import_module

from .objects import columns
from .registry import CASES, Case, Runtime, Steps, case

Sizes = Callable[[int, int], list[int]]


def even(_nth, width):
    return [1500] * width


def ragged(nth, width):
    draw = random.Random(nth)
    return [min(int(200 * draw.paretovariate(1.1)), 2 << 20) for _ in range(width)]


def sparse(nth, width):
    return [30_000 if (nth * 7 + index) % 41 == 0 else 0 for index in range(width)]


def pieces_of(sizes, nth, width):
    return [bytes(size) for size in sizes(nth, width)]


def length_of(*pieces):
    return sum(map(len, pieces))


def run(sizes: Sizes, form: str, ray: Runtime, width: int) -> list[int]:
    if form == "puts":
        split = ray.remote(lambda *args: [ray.put(piece) for piece in pieces_of(*args)])
        rows = ray.get([split.remote(sizes, nth, width) for nth in range(width)])
    elif form == "yields":
        split = ray.remote(lambda *args: (yield from pieces_of(*args)))
        rows = list(map(list, [split.remote(sizes, nth, width) for nth in range(width)]))
    else:
        split = ray.remote(num_returns=width)(pieces_of)
        rows = [split.remote(sizes, nth, width) for nth in range(width)]
    if form == "barrier":
        ray.wait([ref for row in rows for ref in row], num_returns=width * width, fetch_local=False)
    if form == "chained":
        turn = ray.remote(num_returns=width)(lambda *pieces: pieces)
        for _ in range(2):
            rows = [turn.remote(*column) for column in zip(*rows, strict=True)]
    if form == "lists":
        add_up = ray.remote(lambda refs: length_of(*ray.get(refs)))
        return ray.get([add_up.remote(list(column)) for column in zip(*rows, strict=True)])
    if form == "streams":
        add_up = ray.remote(lambda pieces: sum(map(len, pieces)))
        return ray.get([add_up.remote(ray.stream(column)) for column in zip(*rows, strict=True)])
    add_up = ray.remote(length_of)
    return ray.get([add_up.remote(*column) for column in zip(*rows, strict=True)])


def answer(sizes: Sizes, width: int) -> list[int]:
    return list(map(sum, zip(*(sizes(nth, width) for nth in range(width)), strict=True)))


def shuffle(sizes: Sizes, form: str, ray: Runtime, width: int) -> Steps:
    expected = answer(sizes, width)
    yield
    assert run(sizes, form, ray, width) == expected


def by_pieces(program: Callable[[Runtime, int], Steps], ray: Runtime, pieces: int) -> Steps:
    return program(ray, round(pieces**0.5))


for sizes in (even, ragged, sparse):
    CASES[f"shuffle_{sizes.__name__}"] = Case(partial(by_pieces, partial(shuffle, sizes, "returns")), 25, 490_000)
for form, large in {
    "barrier": 490_000,
    "chained": 250_000,
    "lists": 490_000,
    "streams": 490_000,
    "puts": 90_000,
    "yields": 40_000,
}.items():
    CASES[f"shuffle_{form}"] = Case(partial(by_pieces, partial(shuffle, even, form)), 25, large)


@case(1, 24)
def shuffle_nested(ray: Runtime, count: int) -> Steps:
    inner = ray.remote(lambda: run(ragged, "returns", ray, 100))
    expected = answer(ragged, 100)
    yield
    assert ray.get([inner.remote() for _ in range(count)]) == [expected] * count


def table_shuffle(library: str, constructor: str, ray: Runtime, width: int) -> Steps:
    tables = ray.tables
    split = ray.remote(lambda: tables.by_key(getattr(import_module(library), constructor)(columns(5000)), "key", width))
    count_rows = ray.remote(lambda table: len(table))
    yield
    exchange = tables.Shuffle(width)
    for _ in range(width):
        exchange.map(split)
    assert sum(ray.get([count_rows.remote(tables.merged(partition)) for partition in exchange])) == 5000 * width


for library, constructor in {"pyarrow": "table", "polars": "DataFrame", "pandas": "DataFrame"}.items():
    CASES[f"tables_{library}"] = Case(partial(by_pieces, partial(table_shuffle, library, constructor)), 25, 250_000)
