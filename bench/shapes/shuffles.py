"""Shuffles whose pieces differ in size or type from the main job's small byte strings."""

import random
from collections.abc import Callable

import numpy as np
import shuffle

from .trial import Trial

SIZE = 400


def large_pieces(trial: Trial) -> bool:
    """200 x 200 pieces of 200 KiB: as many bytes as the main job, in a hundredth of the objects."""
    job = shuffle.Job(200, 200, 200 << 10, trial.seed)
    with trial.timed():
        found, _ = shuffle.shuffle_returns(trial.ray, job, barrier=False)
    expected, floor = shuffle.oracle(job)
    trial.note("floor_s", floor)
    return found == expected


def array_pieces(trial: Trial) -> bool:
    """A sample sort's exchange: each piece is a slice of one NumPy array."""

    def split(seed: str) -> list[np.ndarray]:
        rng = np.random.default_rng(list(seed.encode()))
        return np.split(rng.integers(1 << 30, size=SIZE * 256), np.sort(rng.integers(SIZE * 256, size=SIZE - 1)))

    return exchange(trial, split, lambda pieces: hash(tuple(np.concatenate(pieces).cumsum()[::97].tolist())))


def dict_pieces(trial: Trial) -> bool:
    """A word count's exchange: each piece is a dictionary, and many are empty."""

    def split(seed: str) -> list[dict[str, int]]:
        rng, pieces = random.Random(seed), [{} for _ in range(SIZE)]
        for word in (int(rng.paretovariate(0.2)) for _ in range(SIZE * 8)):
            pieces[word % SIZE][f"w{word}"] = rng.randint(1, 9)
        return pieces

    return exchange(trial, split, lambda pieces: [sum(map(len, piece)) * sum(piece.values()) for piece in pieces])


def exchange(trial: Trial, split: Callable[[str], list], merge: Callable[[tuple], object]) -> bool:
    ray, seeds = trial.ray, [f"{trial.seed}/{index}" for index in range(SIZE)]
    map_task, reduce_task = ray.remote(num_returns=SIZE)(split), ray.remote(lambda *pieces: merge(pieces))
    with trial.timed():
        rows = [map_task.remote(seed) for seed in seeds]
        found = ray.get([reduce_task.remote(*column) for column in zip(*rows, strict=True)])
    return found == [merge(column) for column in zip(*map(split, seeds), strict=True)]
