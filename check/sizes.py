"""Workloads that pass the sizes at which Treadle changes its method."""

from collections.abc import Callable, Sequence
from functools import partial
from random import Random

from check import client, remotes
from check.client import LARGE, SMALL, STORED, Named
from check.workloads import STOPPING, read_each, revisit

_KEPT_S = 60
# A call with over 3,000 returns gives a sequence that makes its refs on demand.
_WIDE = 3100
# A task takes in over 32 MiB of inputs by a path of its own, so that it holds them only once.
_BULK_INPUTS = 12
# Sixteen tasks with as many returns as each other form a stage, whose owner decides where each index is stored.
_STAGE_MAPS, _STAGE_RETURNS, _STAGE_PIECE_BYTES = 20, 16, 40_000
# An output of over 8 MiB is handed to its node in steps, unless one of its values is large.
_STEPPED_RETURNS = 60


def wide_task(name: str, rng: Random) -> None:
    """Keeps a few results of a wide task, so that they share their storage with thousands that have been dropped."""

    def begin(turn: int) -> Callable[[], None]:
        names = [f"{name}/{turn}/{index}" for index in range(_WIDE)]
        kept = rng.sample(client.submit(names, SMALL), 6)
        client.get(client.submit([f"{name}/{turn}/reader"], SMALL, kept[:3]))
        return partial(read_each, kept)

    revisit(begin, every_s=15, after_s=_KEPT_S)


def spilled_shuffle(name: str, rng: Random) -> None:
    """Reduces only when the maps' results have been spilled and merged into runs, and half of them dropped."""

    def begin(turn: int) -> Callable[[], None]:
        pure = rng.random() < 0.5
        rows = [[f"{name}/{turn}/map{row}.{column}" for column in range(8)] for row in range(6)]
        maps = [client.submit(row, STORED, pure=pure) for row in rows]
        client.wait([pieces[0] for pieces in maps], len(maps))
        return partial(_reduce, f"{name}/{turn}", rng.sample(list(zip(*maps, strict=True)), 4))

    revisit(begin, every_s=4, after_s=_KEPT_S / 2)


def _reduce(name: str, columns: Sequence[Sequence[Named]]) -> None:
    client.get([client.submit([f"{name}/reduce{at}"], SMALL, pieces)[0] for at, pieces in enumerate(columns)])


def stage(name: str, rng: Random) -> None:
    """Runs a stage whose pieces only their readers keep, so that they may be freed and trimmed as those finish.

    A few pieces are kept, and are read once holes have been punched around them.
    """

    def begin(turn: int) -> Callable[[], None]:
        title, pure = f"{name}/{turn}", rng.random() < 0.5
        rows = [[f"{title}/map{row}.{column}" for column in range(_STAGE_RETURNS)] for row in range(_STAGE_MAPS)]
        maps = [client.submit(row, _STAGE_PIECE_BYTES, pure=pure, delay=0.2) for row in rows]
        kept = [rng.choice(pieces) for pieces in rng.sample(maps, 4)]
        reduces = [
            client.submit([f"{title}/reduce{at}"], STORED, pieces, streams=at % 2 == 1)[0]
            for at, pieces in enumerate(zip(*maps, strict=True))
        ]
        del maps
        read_each(reduces)
        return partial(read_each, kept)

    revisit(begin, every_s=5, after_s=_KEPT_S / 2)


def stepped_output(name: str, rng: Random) -> None:
    """Reads results from all over one large output. Each run gives other bytes, and all readers must agree."""
    results = client.submit([f"{name}/{index}" for index in range(_STEPPED_RETURNS)], STORED, pure=False)
    chosen = [results[0], *rng.sample(results[1:-1], 4), results[-1]]
    client.get(client.submit([f"{name}/reader"], SMALL, chosen))
    client.get(chosen)
    STOPPING.wait(5)


def bulk_inputs(name: str, rng: Random) -> None:
    inputs = [client.submit([f"{name}/{at}"], LARGE, array=rng.random() < 0.3)[0] for at in range(_BULK_INPUTS)]
    client.get(client.submit([f"{name}/reader"], SMALL, inputs))
    client.get(inputs)
    STOPPING.wait(10)


def broadcast(name: str, rng: Random) -> None:
    """Has many tasks read one large object, of which each node keeps a copy for its workers to share."""
    shared = client.submit([f"{name}/shared"], LARGE, pure=rng.random() < 0.5, array=True)
    for turn in range(3):
        readers = [client.submit([f"{name}/{turn}/reader{index}"], SMALL, shared)[0] for index in range(6)]
        client.get([*readers, remotes.spawn(remotes.hold, f"{name}/{turn}/borrower", shared, 0)])
        if STOPPING.wait(3):
            return
