"""A pool's process has the script's record that a library is set up, but not the set-up, and so skips it in silence.

Cause: only a global `True` and a cached `None` are known as such records. A list may as well be data that calls need.
With `--control`, the driver does not call the function first.
"""

import logging
import sys

import treadle
from treadle.util.multiprocessing import Pool

NAMES = []


def work():
    if not NAMES:
        logging.addLevelName(25, "NOTICE")
        NAMES.append("NOTICE")
    return logging.getLevelName(25)


if "--control" not in sys.argv:
    work()
with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1) as pool:
    found = pool.apply(work)
if found != work():
    print(f"BUG: got {found}, where the standard pool gives {work()}")
    sys.exit(1)
print(f"ok: got {found}")
