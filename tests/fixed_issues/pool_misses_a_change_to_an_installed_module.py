"""As under `spawn`, a pool's process lacks what the driver has set in an installed module, unless the initializer sets it.

With `--control`, the initializer does the setting too.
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


if __name__ == "__main__":
    configure()
    initializer = configure if "--control" in sys.argv else None
    with multiprocessing.get_context("spawn").Pool(1, initializer) as standard:
        wanted = standard.apply(third)
    with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1, initializer) as pool:
        found = pool.apply(third)
    if found != wanted or (initializer and found != third()):
        print(f"BUG: the process computed {found}, where a spawned one computes {wanted}")
        sys.exit(1)
    print("ok: the process computed what a spawned one does")
