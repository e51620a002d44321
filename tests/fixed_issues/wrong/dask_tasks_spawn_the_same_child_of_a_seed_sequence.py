"""Dask's tasks that each call `SEEDS.spawn(1)` on a shared NumPy `SeedSequence` all draw the same numbers, in silence.
On Dask's own scheduler each gets a stream of its own. The known issues name only a shared bit generator.

Promise: docs/dataframes.md, "the same results as on Dask's own scheduler", and shared generators raise `UnsupportedError`
(whose text advises `spawn`).

Cause: `reduce_watched_generator` in python/treadle/_serialization/definitions/code.py does not watch a `SeedSequence`, whose
`n_children_spawned` is its state. `--control` spawns in the driver.
"""

import sys

import dask
import numpy as np

import treadle
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle

SEEDS = np.random.SeedSequence(0)


def simulate(seed):
    return np.random.default_rng(seed or SEEDS.spawn(1)[0]).random()


runs = [dask.delayed(simulate)(seed) for seed in (SEEDS.spawn(6) if "--control" in sys.argv else [None] * 6)]
assert len(set(dask.compute(*runs, scheduler="sync"))) == 6
with treadle.init(num_cpus=2, object_store_memory=256 << 20), enable_dask_on_treadle():
    try:
        found = dask.compute(*runs)
    except UnsupportedError:
        print("ok: it is refused")
        sys.exit(0)
if len(set(found)) < 6:
    print(f"BUG: six simulations give {len(set(found))} different numbers")
    sys.exit(1)
print("ok: each simulation has its own numbers")
