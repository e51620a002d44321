"""Actors that each keep a share of some counters. Many tasks update them, and three keys get half of the updates."""

import random
from collections import Counter

from .trial import Trial

SHARDS, CLIENTS, KEYS, HOT_KEYS = 16, 24, 10_000, 3
ROUNDS, UPDATES_A_ROUND = 40, 100


class Shard:
    def __init__(self) -> None:
        self.totals: Counter[int] = Counter()
        self.latest: dict[int, int] = {}

    def add(self, client: int, turn: int, key: int, amount: int) -> bool:
        """Adds to a counter, and returns whether this client's calls have arrived in order."""
        self.totals[key] += amount
        in_order, self.latest[client] = self.latest.get(client, -1) < turn, turn
        return in_order

    def read(self) -> Counter[int]:
        return self.totals


def updates(seed: int, client: int) -> list[tuple[int, int, int]]:
    hot, rng = random.Random(seed).sample(range(KEYS), HOT_KEYS), random.Random(f"{seed}/{client}")
    keys = (rng.choice(hot) if rng.random() < 0.5 else rng.randrange(KEYS) for _ in range(ROUNDS * UPDATES_A_ROUND))
    return [(turn, key, rng.randint(1, 99)) for turn, key in enumerate(keys)]


def run(trial: Trial) -> bool:
    ray, seed = trial.ray, trial.seed
    shards = [ray.remote(num_cpus=0)(Shard).remote() for _ in range(SHARDS)]
    ray.get([shard.read.remote() for shard in shards])

    @ray.remote
    def update(client: int, shards: list) -> bool:
        mine, in_order = updates(seed, client), []
        for start in range(0, len(mine), UPDATES_A_ROUND):
            batch = mine[start : start + UPDATES_A_ROUND]
            in_order += ray.get([shards[key % SHARDS].add.remote(client, turn, key, by) for turn, key, by in batch])
        return all(in_order)

    with trial.timed():
        in_order = all(ray.get([update.remote(client, shards) for client in range(CLIENTS)]))
        found = sum(ray.get([shard.read.remote() for shard in shards]), Counter())
    trial.note("calls", CLIENTS * ROUNDS * UPDATES_A_ROUND)
    expected: Counter[int] = Counter()
    for client in range(CLIENTS):
        for _, key, amount in updates(seed, client):
            expected[key] += amount
    return in_order and found == expected
