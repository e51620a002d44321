"""A sparse join. Each block of two tables has pieces for a few partitions, of mixed types and occasionally large.

The join may use three times as much CPU time for each piece as the main job, which is then run on the same cluster.
"""

import random
from collections import defaultdict
from zlib import crc32

import numpy as np
import shuffle

from .trial import Trial

BLOCKS, PARTITIONS, MEDIAN_DEGREE = (2000, 700), 2000, 100
LARGE_ONE_IN, LARGE_BYTES = 20_000, 4 << 20
KINDS = [
    lambda raw: raw,
    lambda raw: raw.hex(),
    lambda raw: crc32(raw),
    lambda raw: None,
    lambda raw: list(raw[:20]),
    lambda raw: {"key": crc32(raw), "rows": (raw, len(raw) / 3)},
    lambda raw: np.frombuffer(raw, np.uint8),
]


def make_block(seed: str, count: int) -> list[object]:
    rng = random.Random(seed)
    sizes = [LARGE_BYTES if rng.random() * LARGE_ONE_IN < 1 else int(rng.lognormvariate(6, 1)) for _ in range(count)]
    return [kind(rng.randbytes(size)) for kind, size in zip(rng.choices(KINDS, k=count), sizes, strict=True)]


def fingerprint(piece: object) -> int:
    match piece:
        case bytes() | np.ndarray():
            return crc32(piece)
        case str():
            return crc32(piece.encode())
        case {"key": key, "rows": (raw, third)}:
            return hash((key, crc32(raw), third))
        case list():
            return hash(tuple(piece))
    return -1 if piece is None else hash(piece)


def join_partition(left_count: int, *pieces: object) -> int:
    return hash((left_count, *map(fingerprint, pieces)))


def plan(trial: Trial) -> list[tuple[int, str, list[int]]]:
    """Returns each block's table, seed and partitions. Low partitions are in many blocks, and high ones in few."""
    weights = np.cumsum(1 / np.sqrt(np.arange(1, PARTITIONS + 1))).tolist()
    blocks = []
    for table, count in enumerate(BLOCKS):
        for index in range(count):
            degree = 1 + int(trial.rng.lognormvariate(0, 1) * MEDIAN_DEGREE)
            partitions = sorted(set(trial.rng.choices(range(PARTITIONS), cum_weights=weights, k=degree)))
            blocks.append((table, f"{trial.seed}/{table}/{index}", partitions))
    return blocks


def by_partition(blocks: list[tuple[int, str, list[int]]], pieces_of) -> list[tuple[list, list]]:
    sides: dict[int, tuple[list, list]] = defaultdict(lambda: ([], []))
    for table, seed, partitions in blocks:
        for partition, piece in zip(partitions, pieces_of(seed, len(partitions)), strict=True):
            sides[partition][table].append(piece)
    return list(sides.values())


def run(trial: Trial) -> bool:
    ray, blocks = trial.ray, plan(trial)
    scan = ray.remote(lambda seed, count: make_block(seed, count) if count > 1 else make_block(seed, 1)[0])
    join = ray.remote(join_partition)

    def refs_of(seed: str, count: int) -> list:
        refs = scan.options(num_returns=count).remote(seed, count)
        return refs if count > 1 else [refs]

    with trial.timed():
        found = ray.get([join.remote(len(left), *left, *right) for left, right in by_partition(blocks, refs_of)])
    trial.note("edges", sum(len(partitions) for _, _, partitions in blocks))
    trial.note("cpu_us_an_edge", trial.figures["cpu_s"] * 1e6 / trial.figures["edges"])
    if ray.__name__ == "treadle":
        hold_to_the_main_job(trial)
    sides = by_partition(blocks, lambda seed, count: map(fingerprint, make_block(seed, count)))
    return found == [hash((len(left), *left, *right)) for left, right in sides]


def hold_to_the_main_job(trial: Trial) -> None:
    job = shuffle.Job(2000, 2000, 2048, trial.seed)
    with trial.timed("main_job_"):
        shuffle.shuffle_returns(trial.ray, job, barrier=False)
    main_job_us = trial.figures["main_job_cpu_s"] * 1e6 / (job.maps * job.reduces)
    trial.limit("times_main_job", trial.figures["cpu_us_an_edge"] / main_job_us, 3)
