"""The map's side of a shuffle: sorts a table's rows into partitions."""

from __future__ import annotations

import operator
from collections.abc import Hashable, Iterator, Sequence
from itertools import pairwise
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from treadle import _native
from treadle.tables._libraries import library_of, unsupported_key

T = TypeVar("T")

# Even an empty piece costs its map some memory, so a count beyond this is a mistake that would exhaust it.
_MOST_PARTITIONS = 1 << 24


class Partitioned(_native.Partitioned, Generic[T]):
    """A table whose rows are in order of partition.

    A task that returns this has one result for each partition, so its `num_returns` must equal the `len`. Iterating
    gives the same tables as those results hold.
    """

    def __iter__(self) -> Iterator[T]:
        library = library_of(self.table)
        yield from (library.slice(self.table, start, end) for start, end in pairwise(self.bounds))
        if self.note is not None:
            yield self.note

    def __reduce__(self) -> tuple[Any, ...]:
        return by_bounds, (self.table, self.bounds)


def by_key(table: T, keys: str | Sequence[Hashable], count: int, *, seed: int = 0) -> Partitioned[T]:
    """Cuts a table into `count` partitions by the hash of its key columns. Each partition's rows keep their order.

    Equal keys get the same partition whatever their type or library, as `partition_of` describes.
    """
    return _sorted(table, partition_of(table, keys, count, seed=seed), count)


def by_row(table: T, partitions: ArrayLike, count: int) -> Partitioned[T]:
    """Cuts a table into `count` partitions, given the partition of each row. Each partition's rows keep their order."""
    rows, numbers, count = library_of(table).rows(table), _integers(partitions, "partitions"), checked_count(count)
    if len(numbers) != rows:
        raise ValueError(f"The table has {rows} rows, but {len(numbers)} partitions were given. Give one for each row.")
    if rows and not 0 <= numbers.min() <= numbers.max() < count:
        raise ValueError(f"Partitions must be from 0 to {count - 1}, not from {numbers.min()} to {numbers.max()}.")
    return _sorted(table, numbers.astype(np.uint32), count)


def by_bounds(table: T, bounds: ArrayLike) -> Partitioned[T]:
    """Cuts a table whose rows are already in order. Partition `i` has the rows `bounds[i]:bounds[i + 1]`."""
    library, numbers = library_of(table), _integers(bounds, "bounds")
    rows = library.rows(table)
    if len(numbers) < 2 or numbers[0] != 0 or numbers[-1] != rows or (numbers[1:] < numbers[:-1]).any():
        raise ValueError(
            f"The bounds must start at 0, never fall, and end at the table's {rows} rows, unlike {numbers}."
        )
    return Partitioned(library.whole(table), numbers.tolist())


def partition_of(table: object, keys: str | Sequence[Hashable], count: int, *, seed: int = 0) -> NDArray[np.uint32]:
    """Returns the partition that `by_key` gives each row.

    It depends only on the values of the keys, their order, `count` and `seed`. Another count or seed spreads the rows
    of one partition again. Numbers of every type go by their nearest float64, dates and times by their nanoseconds, and
    strings and UUIDs by their bytes. Nulls and NaNs all go together. A key of any other type raises `UnsupportedError`.
    A key of a pandas frame may name a level of its index, and needs pyarrow.
    """
    library, count = library_of(table), checked_count(count)
    # The order of a set may differ between maps, and equal keys would then not meet.
    if not isinstance(keys, Sequence):
        raise TypeError(f"The keys must be a column's name or a list of names, not {type(keys)}.")
    names: list[Any] = [keys] if isinstance(keys, str) else list(keys)
    if not names:
        raise ValueError("Name at least one key column.")
    if not 0 <= operator.index(seed) < 1 << 32:
        raise ValueError(f"The seed must be from 0 to 2**32 - 1, not {seed}.")
    match _native.hash_partitions(library.keys(table, names), count, seed):
        case int(position), str(kind):
            raise unsupported_key(names[position], kind)
        case partitions:
            return np.frombuffer(partitions, np.uint32)


def checked_count(count: int) -> int:
    if not 1 <= operator.index(count) <= _MOST_PARTITIONS:
        raise ValueError(f"The number of partitions must be from 1 to {_MOST_PARTITIONS}, not {count}.")
    return operator.index(count)


def _integers(values: ArrayLike, name: str) -> NDArray[np.integer[Any]]:
    numbers = np.asarray(values)
    if numbers.ndim != 1 or (len(numbers) and numbers.dtype.kind not in "iu") or np.ma.is_masked(values):
        raise TypeError(f"The {name} must be a sequence of integers with no nulls, not {numbers.dtype}{numbers.shape}.")
    return numbers


def _sorted(table: T, partitions: NDArray[np.uint32], count: int) -> Partitioned[T]:
    library, order = library_of(table), _native.RowOrder(partitions.data, count)
    return Partitioned(library.sort(table, order) if len(partitions) else library.whole(table), order.bounds())
