"""Measures the CPU time that one small value costs to return and to receive, for values that must be pickled.

    python bench/pickling.py [--values 2000] [--rounds 5]

One task returns many values of a kind, and another receives them all and checks them. Each figure is the median of
the rounds, in microseconds of the worker's CPU time for each value.
"""

import argparse
import dataclasses
import datetime
import decimal
import os
import random
import statistics
import time
import uuid
from fractions import Fraction
from types import SimpleNamespace

import numpy as np

import treadle


@dataclasses.dataclass
class Row:
    """Defined in the script, so its definition travels with its instances."""

    key: int
    name: str


KINDS = {
    "a set": lambda n: {n, n + 1},
    "a date": lambda n: datetime.date.fromordinal(1 + n % 700_000),
    "a dict of a Decimal and a UUID": lambda n: {"price": decimal.Decimal(n), "id": uuid.UUID(int=n)},
    "20 instances of an importable class": lambda n: [SimpleNamespace(key=n + i, part=Fraction(i)) for i in range(20)],
    "a key and an array": lambda n: (n, np.arange(n, n + 32)),
    "a dataclass of the script": lambda n: Row(n, str(n)),
}


@treadle.remote
def make(kind: str, numbers: list[int]) -> list[object]:
    values = [KINDS[kind](number) for number in numbers]
    os.environ["BENCH_CPU"] = str(time.thread_time())  # The returns are encoded from here on.
    return values


@treadle.remote
def lap() -> float:
    """The worker's CPU time since the previous task noted it."""
    now = time.thread_time()
    before, os.environ["BENCH_CPU"] = float(os.environ["BENCH_CPU"]), str(now)
    return now - before


@treadle.remote
def check(kind: str, numbers: list[int], *values: object) -> float:
    spent = time.thread_time() - float(os.environ["BENCH_CPU"])
    assert [repr(value) for value in values] == [repr(KINDS[kind](number)) for number in numbers]
    return spent


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--values", type=int, default=2000)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    treadle.init(address="local", num_cpus=1)  # One worker runs every task, so its clock spans them.
    print(f"{'microseconds for each value':38} {'return':>8} {'receive':>8}   (load {os.getloadavg()[0]:.0f})")
    for kind in KINDS:
        returning, receiving = [], []
        for _ in range(options.rounds):
            numbers = [random.randrange(10**9) for _ in range(options.values)]
            refs = make.options(num_returns=options.values).remote(kind, numbers)
            treadle.wait(refs, num_returns=len(refs))
            returning.append(treadle.get(lap.remote()))
            receiving.append(treadle.get(check.remote(kind, numbers, *refs)))
        each = [1e6 * statistics.median(seconds) / options.values for seconds in (returning, receiving)]
        print(f"{kind:38} {each[0]:8.1f} {each[1]:8.1f}")


if __name__ == "__main__":
    main()
