"""Each `compute` that draws from a persisted object's generator gets the same numbers again, in silence. So every round of
a bootstrap is the same sample. On Dask's own scheduler the rounds differ. No worker ends, as the known issue would need.

Promise: docs/dataframes.md, "the same results as on Dask's own scheduler", and two tasks that draw from the same generator
raise `UnsupportedError`.

Cause: `_Claims.claim` in python/treadle/_dask/generators.py takes an equal `stage` for a retry of the same task. But that is only
the step's turn within its graph (`_Submitter._turns`), and the claims on a result last for the job. Graphs of the same shape
have the same turns. `--control` draws all rounds in one graph, which is refused as documented.
"""

import sys

import dask
import numpy as np

import treadle
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle


class Sampler:
    def __init__(self, seed):
        self.data, self.rng = np.arange(1000.0), np.random.default_rng(seed)

    def mean_of_sample(self):
        return float(self.rng.choice(self.data, 100).mean())


def bootstrap():
    sampler = dask.delayed(Sampler)(0).persist()
    if "--control" in sys.argv:
        return sorted(dask.compute(*[sampler.mean_of_sample() for _ in range(5)]))
    return sorted(sampler.mean_of_sample().compute() for _ in range(5))


with dask.config.set(scheduler="sync"):
    expected = bootstrap()
with treadle.init(num_cpus=2, object_store_memory=256 << 20), enable_dask_on_treadle():
    try:
        found = bootstrap()
    except UnsupportedError:
        print("ok: it is refused")
        sys.exit(0)
if found != expected:
    print(f"BUG: the rounds give {found}, and on Dask's own scheduler {expected}")
    sys.exit(1)
print("ok: the numbers are those of Dask's own scheduler")
