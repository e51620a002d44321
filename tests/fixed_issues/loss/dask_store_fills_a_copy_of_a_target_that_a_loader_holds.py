"""One delayed call gives both the data and an object, which another call wraps in a target of the user's own class.

`da.store` must fill the target, or raise. It used to fill a copy. `--control` passes the target itself.
"""

import sys

import dask
import dask.array as da
import numpy as np

import treadle
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle


class Total:
    value = 0

    def __setitem__(self, _index, cells):
        self.value += cells.sum()


class Wrapper:
    def __init__(self, pair):
        self.inner = pair[1]

    def __setitem__(self, index, cells):
        self.inner[index] = cells


total = Total()
both = dask.delayed(lambda: (np.ones(4), total))()
target = total if "--control" in sys.argv else dask.delayed(Wrapper)(both)
with treadle.init(num_cpus=2, object_store_memory=128 << 20), enable_dask_on_treadle():
    try:
        da.store(da.from_delayed(both[0], (4,), float), target)
    except UnsupportedError:
        print("ok: the target is refused")
        sys.exit(0)
if total.value != 4:
    print(f"BUG: store returned, and the target has {total.value} of 4")
    sys.exit(1)
print("ok: the target is filled")
