"""A pool's process lacks what the driver had set in one of Python's modules, or in an installed one. A fork has it.

With `--control`, the initializer does the setting too.
"""

import decimal
import sys

import treadle
from treadle.util.multiprocessing import Pool


def configure():
    decimal.getcontext().prec = 3


def third():
    return decimal.Decimal(1) / 3


configure()
with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    pool = Pool(1, configure if "--control" in sys.argv else None)
    found = pool.apply(third)
    pool.terminate()
if found != third():
    print(f"BUG: the process computed {found}, where a fork computes {third()}")
    sys.exit(1)
print("ok: the process computed what a fork does")
