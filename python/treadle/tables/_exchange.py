"""Shuffles parts, and learns the real size of every piece before any reducer is planned."""

from __future__ import annotations

import itertools
import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from treadle import _native
from treadle.tables._cutting import Partitioned, by_row, partition_of
from treadle.tables._libraries import unsupported_key
from treadle.tables._parts import Budget, Part, gathered, packed, runs_of, size_of
from treadle.tables._ranks import OFFSET_BYTES, offsets_of
from treadle.tables._schemas import decoded, trial_table
from treadle.tables._shuffle import Partition, Shuffle, merged

# The driver keeps two numbers for each piece. Partitions that come out too large are cut again.
_MOST_PARTITIONS = 4096
# Two hot keys that shared a partition seldom meet again among this many.
_FEWEST_WHEN_CUT_AGAIN = 8


class Bucket(NamedTuple):
    """One partition's pieces, in the order of their maps."""

    pieces: Partition[Any]
    rows: NDArray[np.int64]
    sizes: NDArray[np.int64]

    @property
    def bytes(self) -> int:
        return int(self.sizes.sum())

    def whole(self) -> Part:
        return self._part(slice(None))

    def slices(self, most: float) -> list[Part]:
        return list(map(self._part, runs_of(self.sizes.tolist(), most)))

    def _part(self, run: slice) -> Part:
        return Part.of(merged(self.pieces[run]), int(self.rows[run].sum()), int(self.sizes[run].sum()))


class Exchange:
    """Submits the maps at once. Each part's last step must be `noted`."""

    def __init__(self, maps: Sequence[Part], count: int, name: str) -> None:
        self._shuffle: Shuffle[Any] = Shuffle(count + 1)
        for part in maps:
            self._shuffle.map(part.task(name), *part.arguments())

    @staticmethod
    def buckets_of(exchanges: Sequence[Exchange], name: str) -> list[list[Bucket]]:
        notes = iter(gathered([note for it in exchanges for note in it._shuffle[-1]], name))
        return [it._buckets(list(itertools.islice(notes, len(it._shuffle[-1])))) for it in exchanges]

    def _buckets(self, notes: list[bytes]) -> list[Bucket]:
        numbers = np.frombuffer(b"".join(notes), np.int64).reshape(len(notes), 2, -1)
        return list(map(Bucket, self._shuffle, numbers[:, 0].T, numbers[:, 1].T))


def noted(pieces: Partitioned[Any]) -> Partitioned[Any]:
    """Adds the rows and the bytes of each piece. The schema's metadata, which each would repeat, is left out."""
    table, bounds = pieces.table.replace_schema_metadata(), np.array(pieces.bounds, np.int64)
    sizes = sum((_sizes(column, bounds) for column in table.columns), np.zeros(len(bounds) - 1, np.int64))
    return Partitioned(table, pieces.bounds, np.diff(bounds).tobytes() + sizes.tobytes())


def _sizes(column: Any, bounds: NDArray[np.int64]) -> Any:
    """A hot key's rows may be far wider than the others."""
    kind, rows = column.type, np.diff(bounds)
    if not len(column) or pa.types.is_null(kind):
        return np.zeros_like(rows)
    if (width := OFFSET_BYTES.get(str(kind))) and column.num_chunks == 1:
        return np.diff(offsets_of(column.chunk(0))[bounds]).astype(np.int64) + width * rows
    if pa.types.is_primitive(kind) or pa.types.is_fixed_size_binary(kind) or pa.types.is_decimal(kind):
        return (rows * kind.bit_width + 7) // 8
    if "_view" in str(kind):  # A slice of views reports all of its column's strings.
        return (rows * (column.get_total_buffer_size() / len(column))).astype(np.int64)
    return np.array([column.slice(start, count).nbytes for start, count in zip(bounds, rows, strict=False)], np.int64)


def count_for(total: float, share: float, *, is_again: bool) -> int:
    return min(max(math.ceil(total / share), _FEWEST_WHEN_CUT_AGAIN if is_again else 1), _MOST_PARTITIONS)


class Side(NamedTuple):
    parts: Sequence[Part]
    keys: list[str]


def by_hash(sides: Sequence[Side], budget: Budget, name: str, *, is_marked: bool) -> list[tuple[Bucket, ...]]:
    """Returns each partition's bucket of each side. All the rows of a key are in one partition, in their order.

    A partition in which every side is too large is cut again, unless its last cut showed that one key fills it.
    """
    total = sum(size_of(side.parts) for side in sides)
    share, done = budget.share(total), list[tuple[Bucket, ...]]()
    waiting: list[tuple[list[Sequence[Part]], float]] = [([side.parts for side in sides], math.inf)]
    for seed in itertools.count():
        exchanges = []
        for inputs, _ in waiting:
            count = count_for(sum(map(size_of, inputs)), share, is_again=seed > 0)
            for parts, side in zip(inputs, sides, strict=True):
                cut = partial(_cut, side.keys, count, seed)
                exchanges.append(
                    Exchange([it.then(cut, is_marked=is_marked) for it in packed(parts, share)], count, name)
                )
        buckets, parents, waiting = iter(Exchange.buckets_of(exchanges, name)), [it[1] for it in waiting], []
        partitions = [(it, size) for size in parents for it in zip(*itertools.islice(buckets, len(sides)), strict=True)]
        if not seed:
            total = sum(bucket.bytes for partition, _ in partitions for bucket in partition)
            share = budget.share(total)
        for partition, parents_size in partitions:
            size = min(bucket.bytes for bucket in partition)
            if budget.too_much(total) < size < 0.75 * parents_size:
                waiting.append(([bucket.slices(share) for bucket in partition], size))
            else:
                done.append(partition)
        if not waiting:
            break
    return done


def whole_keys(parts: Sequence[Part], keys: list[str], budget: Budget, name: str, *, is_marked: bool) -> list[Part]:
    """Returns parts in one of which are all the rows of a key."""
    wholes = [bucket.whole() for (bucket,) in by_hash([Side(parts, keys)], budget, name, is_marked=is_marked)]
    return packed([part for part in wholes if part.rows] or wholes[:1], budget.share(size_of(wholes)))


def _cut(keys: list[str], count: int, seed: int, table: Any) -> Partitioned[Any]:
    exact = _exact_keys(table, keys)
    return noted(by_row(table, partition_of(exact, exact.column_names, count, seed=seed), count))


def hashes(table: Any, keys: list[str]) -> NDArray[np.uint64]:
    match _native.hash_rows(_exact_keys(table, keys)):
        case int(position), _:
            raise unsupported_key(keys[position], table[keys[position]].type)
        case numbers:
            return np.frombuffer(numbers, np.uint64)


def check_keys(schema: Any, keys: list[str]) -> None:
    hashes(trial_table(schema), keys)


def _exact_keys(table: Any, keys: list[str]) -> Any:
    """Here all the keys have one type, so wide numbers can go by their bits and not by their nearest float."""
    return pa.Table.from_arrays([_exact(table[key]) for key in keys], list(map(str, range(len(keys)))))


def _exact(column: Any) -> Any:
    def each_chunk(convert: Callable[[Any], Any], kind: Any) -> Any:
        return pa.chunked_array(map(convert, column.chunks), kind)

    kind = column.type
    if isinstance(kind, pa.BaseExtensionType):  # pyarrow's join compares their storage.
        return _exact(each_chunk(lambda chunk: chunk.storage, kind.storage_type))
    if pa.types.is_dictionary(kind) and not str(kind.value_type).endswith(("string", "binary", "_view")):
        return _exact(decoded(column))
    if pa.types.is_decimal(kind) or kind in (pa.int64(), pa.uint64()):
        bits = pa.binary(kind.byte_width) if pa.types.is_decimal(kind) else pa.duration("ns")
        return each_chunk(lambda chunk: chunk.view(bits), bits)
    return column
