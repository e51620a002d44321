"""Two Dask tasks each wrap one shared bit generator in a `Generator`, and draw. They must differ, or be refused.

`--control` shares the `Generator` itself.

Cause: python/treadle/_dask/generators.py watches generators, and not the bit generators that have their states.
"""

import sys

import dask
import numpy as np

import treadle
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle

shared = np.random.default_rng(0) if "--control" in sys.argv else np.random.PCG64(0)
draw = dask.delayed(lambda: np.random.default_rng(shared).random())
with treadle.init(num_cpus=2, object_store_memory=128 << 20), enable_dask_on_treadle():
    try:
        first, second = dask.compute(draw(), draw())
    except UnsupportedError:
        print("ok: the graph is refused")
        sys.exit(0)
if first == second:
    print("BUG: both tasks drew the same number")
    sys.exit(1)
print("ok: the draws differ")
