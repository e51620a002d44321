"""A table that every job publishes under one name, and reads after others have replaced it."""

from random import Random

import treadle
from check import client
from check.history import BOUND_S
from check.workloads import STOPPING

_NAME = "shared-table"
_PIECES = 4


def shared_table(name: str, rng: Random) -> None:
    """A reader gets every byte of one version, which is no older than the last that it published itself."""
    with client.attempting(name):
        seeds = [f"{name}.{turn}" for turn in range(2)]
        for seed in seeds:
            treadle.publish(_NAME, (seed, _cut.options(copies=rng.choice((1, 2))).remote(seed)))
        found, refs = treadle.lookup(_NAME)
        client.compare("whether a lookup gave a version that had been replaced", name, False, found == seeds[0])
        STOPPING.wait(3)
        is_whole = treadle.get(refs, timeout=BOUND_S) == _pieces(found)
        client.compare("whether a published table has the bytes of one version", name, True, is_whole)
    STOPPING.wait(1)


def _pieces(seed: str) -> list[bytes]:
    return [Random(f"{seed}.{index}").randbytes(20_000) for index in range(_PIECES)]


_cut = treadle.remote(num_returns=_PIECES)(_pieces)
