"""The jobs of each uneven night. They all start together, one on each of the first hosts."""

from typing import NamedTuple


class Planned(NamedTuple):
    size: int
    mean_bytes: int


def plan(night: str, size: int) -> list[Planned]:
    """`size` is that of an ordinary job. At 2,000 the heavy night has 2.3 TB, and the quarter night a quarter of it."""
    largest, middling, small = {"heavy": (size * 5, 8, 31), "quarter": (size * 5 // 2, 2, 8)}[night]
    return [Planned(largest, 10_240), *[Planned(size, 32_768)] * middling, *[Planned(size, 2048)] * small]
