"""Patterns that analysts write every day, each of which stresses a different part of the runtime."""

import importlib
from zlib import crc32

import numpy as np

from .trial import Trial


def tree_reduction(trial: Trial, leaves: int = 4096) -> bool:
    """Adds histograms of 8 to 512 KiB in pairs. The whole graph is submitted at once."""

    def histogram(seed: int, bins: int) -> np.ndarray:
        return np.arange(bins) * seed % 1009

    def add(left: np.ndarray, right: np.ndarray) -> np.ndarray:
        longer, shorter = (left.copy(), right) if len(left) > len(right) else (right.copy(), left)
        longer[: len(shorter)] += shorter
        return longer

    ray = trial.ray
    blocks = [(trial.rng.randrange(1 << 20), int(2 ** trial.rng.uniform(10, 16))) for _ in range(leaves)]
    leaf_task, add_task = ray.remote(histogram), ray.remote(add)
    with trial.timed():
        level = [leaf_task.remote(*block) for block in blocks]
        while len(level) > 1:
            level = [add_task.remote(*pair) for pair in zip(level[::2], level[1::2], strict=True)]
        found = ray.get(level[0])
    expected = np.zeros(1, np.int64)
    for block in blocks:
        expected = add(expected, histogram(*block))
    return np.array_equal(found, expected)


def iterations(trial: Trial, rounds: int = 100, shards: int = 64, weights: int = 50_000) -> bool:
    """Each round sends a new model of 400 KB to every shard of the data, and waits for all of them."""

    def load(seed: int) -> np.ndarray:
        return np.random.default_rng(seed).integers(100, size=(1 + seed % 8, weights))

    def step(shard: np.ndarray, model: np.ndarray) -> int:
        return int((shard @ model).sum())

    def train(data: list, share, gather) -> np.ndarray:
        model = np.arange(weights)
        for _ in range(rounds):
            model = (model * 31 + sum(gather(data, share(model)))) % 1009
        return model

    ray, seeds = trial.ray, [trial.rng.getrandbits(32) for _ in range(shards)]
    load_task, step_task = ray.remote(load), ray.remote(step)
    with trial.timed():
        data = [load_task.remote(seed) for seed in seeds]
        found = train(data, ray.put, lambda data, model: ray.get([step_task.remote(shard, model) for shard in data]))
    whole = np.concatenate([load(seed) for seed in seeds]).sum(axis=0)
    return np.array_equal(found, train([whole], np.asarray, lambda data, model: [step(data[0], model)]))


def tied_to_nodes(trial: Trial, size: int = 300) -> bool:
    """Runs a shuffle in which every task is pinned to a node, and reports where it ran."""
    ray = trial.ray
    on_node = importlib.import_module(f"{ray.__name__}.util.scheduling_strategies").NodeAffinitySchedulingStrategy
    nodes = [node["NodeID"] for node in ray.nodes() if node["Alive"]]
    homes = trial.rng.choices(nodes, k=size)

    def split(seed: int) -> list[bytes]:
        return [seed.to_bytes(8, "little") * (1 + seed * index % 500) for index in range(size)]

    def merge(*pieces: bytes) -> tuple[int, str]:
        return crc32(b"".join(pieces)), ray.get_runtime_context().get_node_id()

    map_task, reduce_task = ray.remote(num_returns=size)(split), ray.remote(merge)
    seeds = [trial.rng.getrandbits(60) for _ in range(size)]
    with trial.timed():
        places = [{"scheduling_strategy": on_node(home, soft=False)} for home in homes]
        rows = [map_task.options(**place).remote(seed) for place, seed in zip(places, seeds, strict=True)]
        columns = zip(places, *rows, strict=True)
        found = ray.get([reduce_task.options(**place).remote(*column) for place, *column in columns])
    return found == [(crc32(b"".join(column)), home) for home, *column in zip(homes, *map(split, seeds), strict=True)]


def options_each_call(trial: Trial, count: int = 20_000) -> bool:
    """Every call has its own name and keyword arguments, and at most 200 calls are pending at a time."""
    ray, numbers = trial.ray, [trial.rng.getrandbits(40) for _ in range(count)]
    task = ray.remote(lambda number, *, settings: number * settings["scale"])
    pending, found = [], []
    with trial.timed():
        for number in numbers:
            if len(pending) >= 200:
                ready, pending = ray.wait(pending, num_returns=10)
                found += ray.get(ready)
            pending.append(task.options(name=f"scale-{number}").remote(number, settings={"scale": 3}))
        found += ray.get(pending)
    return sorted(found) == sorted(3 * number for number in numbers)


def streams(trial: Trial, files: int = 40) -> bool:
    """Generators yield chunks of uneven size, and the driver gives each chunk to a task as it appears."""

    def chunks(seed: int):
        rng = np.random.default_rng(seed)
        for _ in range(rng.integers(1, 500)):
            yield rng.bytes(int(rng.lognormal(9, 1.5)))

    ray, seeds = trial.ray, [trial.rng.getrandbits(32) for _ in range(files)]
    read_task, sum_task = ray.remote(chunks), ray.remote(lambda chunk: crc32(chunk))
    with trial.timed():
        readers = [read_task.remote(seed) for seed in seeds]
        found = ray.get([sum_task.remote(chunk) for reader in readers for chunk in reader])
    return found == [crc32(chunk) for seed in seeds for chunk in chunks(seed)]
