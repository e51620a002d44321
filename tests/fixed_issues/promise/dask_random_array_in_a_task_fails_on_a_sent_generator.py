# venv: .venv-libraries
"""REGRESSION of 9b4f068f. A Dask task that builds a Dask random array from its OWN NumPy generator raises
`AttributeError: module 'treadle' has no attribute 'random'`. Promise: the same results as on Dask's own scheduler.

Cause: the subclass from `_noting_bit_kind` (_dask/generators.py) has the module `treadle._dask.generators`, and Dask's
`_rng_from_bitgen` picks its backend by that name.
Repair (untried): add `"__module__": kind.__module__` to `members`. Then check that the class itself still pickles
(a task that returns `type(rng.bit_generator)`). `--control` sends seeds.
"""

import sys

import dask
import dask.array as da
import numpy as np

import treadle
from treadle.util.dask import enable_dask_on_treadle


def simulate(rng):
    return da.random.default_rng(rng).random(4, chunks=2).sum().compute(scheduler="sync")


def runs():
    return [dask.delayed(simulate)(it if "--control" in sys.argv else np.random.default_rng(it)) for it in range(3)]


expected = dask.compute(*runs(), scheduler="sync")
with treadle.init(num_cpus=2, object_store_memory=256 << 20), enable_dask_on_treadle():
    try:
        assert dask.compute(*runs()) == expected
    except AttributeError:
        print("BUG: Dask takes Treadle for the generator's library")
        sys.exit(1)
print("ok: the results are Dask's own")
