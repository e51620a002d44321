"""A pool's process has a library's setting that the script makes at its top level, as under `fork` and `spawn`.

With `--control`, the initializer sets it too.
"""

import decimal
import multiprocessing
import sys

import treadle
from treadle.util.multiprocessing import Pool


def configure():
    decimal.getcontext().prec = 3


def third():
    return decimal.Decimal(1) / 3


configure()

if __name__ == "__main__":
    for method in ("fork", "spawn"):
        with multiprocessing.get_context(method).Pool(1) as standard:
            assert standard.apply(third) == third()
    initializer = configure if "--control" in sys.argv else None
    with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1, initializer) as pool:
        found = pool.apply(third)
    if found != third():
        print(f"BUG: got {found}, where the standard pools give {third()}")
        sys.exit(1)
    print(f"ok: got {found}")
