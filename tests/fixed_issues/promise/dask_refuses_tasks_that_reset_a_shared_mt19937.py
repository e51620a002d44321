"""Each Dask task assigns its own state to a shared NumPy `Generator` of MT19937, and then draws.

The answer must equal that of Dask's own scheduler. It raises `UnsupportedError`. `--control` uses PCG64.

Cause: `_stream_of` in python/treadle/_dask/generators.py sees an assignment only if it changes the stream.
"""

import sys

import dask
import numpy as np

import treadle
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle

CONTROL = "--control" in sys.argv
KIND = np.random.PCG64 if CONTROL else np.random.MT19937
RNG = np.random.Generator(KIND())


def simulate(seed):
    RNG.bit_generator.state = KIND(seed).state
    return RNG.random()


runs = [dask.delayed(simulate)(seed) for seed in range(4)]
expected = dask.compute(*runs, scheduler="sync")
with treadle.init(num_cpus=2, object_store_memory=256 << 20), enable_dask_on_treadle():
    try:
        found = dask.compute(*runs)
    except UnsupportedError as error:
        print(f"BUG: a right program is refused: {str(error).strip().splitlines()[-1]}")
        sys.exit(1)
assert found == expected
print("ok: the numbers are those of Dask's own scheduler")
