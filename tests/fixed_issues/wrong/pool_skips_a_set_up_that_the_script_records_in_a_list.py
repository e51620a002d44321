"""The script has recorded in a list that a library is set up. A pool's process must not skip that set-up in silence.

With `--control`, the driver does not call the function first.
"""

import logging
import sys

import treadle
from treadle.exceptions import SerializationError
from treadle.util.multiprocessing import Pool

NAMES = []


def work():
    if not NAMES:
        logging.addLevelName(25, "NOTICE")
        NAMES.append("NOTICE")
    return logging.getLevelName(25)


if "--control" not in sys.argv:
    work()
with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    try:
        with Pool(1) as pool:
            found = pool.apply(work)
    except SerializationError as error:
        assert "Reset NAMES" in str(error) and "--control" not in sys.argv, error
        NAMES.clear()
        with Pool(1) as pool:
            found = pool.apply(work)
if found != work():
    print(f"BUG: got {found}, where the standard pool gives {work()}")
    sys.exit(1)
print(f"ok: got {found}")
