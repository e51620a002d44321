"""Shuffles, chains of shuffles and a sort, on incompressible bytes. Each computes its right answer off the clock."""

import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice, pairwise
from typing import Any, Literal

import numpy as np

WORD = 8
READ_AT_ONCE = 16
RECORD = np.dtype([("key", "<u8"), ("tag", "<u8"), ("rest", "V84")])
# NumPy moves opaque records several times as fast as structured ones.
OPAQUE = np.dtype((np.void, RECORD.itemsize))


@dataclass(frozen=True)
class Job:
    maps: int
    reduces: int
    piece_bytes: int
    seed: int

    @property
    def data_bytes(self) -> int:
        return self.maps * self.reduces * self.piece_bytes

    def random_words(self, index: int, count: int) -> np.ndarray:
        return np.random.default_rng([self.seed, index]).bit_generator.random_raw(count)


def row_sums(pieces: Any) -> np.ndarray:
    return np.frombuffer(b"".join(pieces), np.uint64).reshape(len(pieces), -1).sum(1)


@dataclass(frozen=True)
class Shuffle(Job):
    """With several `stages`, each further one adds 1 to every word and transposes. That needs a square job.

    A reducer takes its column as `arguments`, as a `ragged` list that lacks another map's piece for each reducer, as
    a list of refs that it gets in `batches`, or as a `stream`.
    """

    stages: int = 1
    reader: Literal["arguments", "ragged", "batches", "stream"] = "arguments"

    def words(self, index: int) -> np.ndarray:
        return self.random_words(index, self.reduces * self.piece_bytes // WORD).reshape(self.reduces, -1)

    def inputs_of(self, reducer: int, column: Any) -> list[Any]:
        return [it for nth, it in enumerate(column) if self.reader != "ragged" or nth != reducer % self.maps]

    def run(self, ray: Any) -> list[int]:
        @ray.remote(num_returns=self.reduces)
        def first(index: int) -> list[bytes]:
            return [row.tobytes() for row in self.words(index)]

        @ray.remote(num_returns=self.reduces)
        def middle(*pieces: bytes) -> list[bytes]:
            return [(np.frombuffer(piece, np.uint64) + np.uint64(1)).tobytes() for piece in pieces]

        @ray.remote
        def last(*pieces: bytes) -> int:
            return zlib.crc32(row_sums(pieces))

        @ray.remote
        def last_in_batches(refs: list[Any]) -> int:
            batches = (ray.get(refs[at : at + READ_AT_ONCE]) for at in range(0, len(refs), READ_AT_ONCE))
            return zlib.crc32(np.concatenate(list(map(row_sums, batches))))

        @ray.remote
        def last_of_stream(pieces: Iterator[bytes]) -> int:
            batches = iter(lambda: list(islice(pieces, READ_AT_ONCE)), [])
            return zlib.crc32(np.concatenate(list(map(row_sums, batches))))

        def reduce(refs: list[Any]) -> Any:
            if self.reader == "stream":
                return last_of_stream.remote(ray.stream(refs))
            return last_in_batches.remote(refs) if self.reader == "batches" else last.remote(*refs)

        rows = [first.remote(index) for index in range(self.maps)]
        for _ in range(self.stages - 1):
            rows = [middle.remote(*column) for column in zip(*rows, strict=True)]
        columns = (self.inputs_of(*it) for it in enumerate(zip(*rows, strict=True)))
        results = list(map(reduce, columns))
        del rows
        return ray.get(results)

    def is_right(self, results: list[int]) -> bool:
        sums = np.stack([self.words(index).sum(1) for index in range(self.maps)])
        for _ in range(self.stages - 1):
            sums = sums.T + np.uint64(self.piece_bytes // WORD)
        return results == [zlib.crc32(np.array(self.inputs_of(*it), np.uint64)) for it in enumerate(sums.T)]


def in_order(records: np.ndarray) -> np.ndarray:
    return records.view(OPAQUE)[np.argsort(records["key"])].view(RECORD)


def checksum(records: np.ndarray) -> int:
    """Does not depend on the records' order, but does on which key goes with which tag."""
    return int(records.view(np.uint32).sum(dtype=np.uint64)) + int((records["key"] * records["tag"]).sum())


@dataclass(frozen=True)
class Sort(Job):
    """Sorts records of 100 bytes. The output is stored, and then read again by the tasks that check it."""

    def records(self, index: int) -> np.ndarray:
        pairs = self.reduces * self.piece_bytes // (2 * RECORD.itemsize)  # Two records fill whole words.
        return self.random_words(index, pairs * 2 * RECORD.itemsize // WORD).view(np.uint8).view(RECORD)

    def run(self, ray: Any) -> list[tuple[bool, int, int, int]]:
        bounds = np.array([(nth << 64) // self.reduces for nth in range(1, self.reduces)], np.uint64)
        options = {"copies": 1} if ray.__name__ == "treadle" else {}  # As Ray has.

        @ray.remote(num_returns=self.reduces, **options)
        def split(index: int) -> list[np.ndarray]:
            records = in_order(self.records(index))
            return np.split(records, np.searchsorted(records["key"], bounds))

        @ray.remote(num_returns=1, **options)
        def merge(*pieces: np.ndarray) -> np.ndarray:
            return in_order(np.concatenate([piece.view(OPAQUE) for piece in pieces]).view(RECORD))

        @ray.remote
        def describe(records: np.ndarray) -> tuple[bool, int, int, int]:
            keys = records["key"]
            return bool((keys[1:] >= keys[:-1]).all()), int(keys[0]), int(keys[-1]), checksum(records)

        rows = [split.remote(index) for index in range(self.maps)]
        results = [describe.remote(merge.remote(*column)) for column in zip(*rows, strict=True)]
        del rows
        return ray.get(results)

    def is_right(self, results: list[tuple[bool, int, int, int]]) -> bool:
        are_sorted, firsts, lasts, checksums = zip(*results, strict=True)
        keys = [key for ends in zip(firsts, lasts, strict=True) for key in ends]
        expected = sum(checksum(self.records(index)) for index in range(self.maps))
        in_sequence = all(earlier <= later for earlier, later in pairwise(keys))
        return all(are_sorted) and in_sequence and (sum(checksums) - expected) % 2**64 == 0
