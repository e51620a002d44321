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
