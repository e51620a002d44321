"""In a pool's process, a view of a NumPy array of objects misses its base's writes. So does a view of a subclass.

With `--control`, the array holds numbers.
"""

import sys

import numpy as np

import treadle
from treadle.util.multiprocessing import Pool

BASE = np.array([1, 2], int if "--control" in sys.argv else object)
VIEW = BASE[1:]


def work():
    BASE[1] = 3
    return VIEW.tolist()


with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1) as pool:
    try:
        found, wanted = pool.apply(work), work()
    except treadle.exceptions.UnsupportedError:
        assert BASE.dtype == object
        print("ok: the write was refused")
        sys.exit(0)
if found != wanted:
    print(f"BUG: got {found}, and not {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
