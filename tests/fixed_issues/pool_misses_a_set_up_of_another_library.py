"""A pool's process lacks the driver's change to a library, and skips the set-up that would make it.

Cause: the library's change does not come along, but the flag of a set-up that also changed its module does.
With `--control`, the driver does not call the function first.
"""

import sys
import tempfile
from pathlib import Path

import treadle
from support.pools import advised_pool as Pool

MODULE = """
import logging

NAMES = []
def work():
    if not NAMES:
        logging.addLevelName(25, "NOTICE")
        NAMES.append("NOTICE")
    return logging.getLevelName(25)
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

if "--control" not in sys.argv:
    helpers.work()
with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1) as pool:
    found = pool.apply(helpers.work)
if found != helpers.work():
    print(f"BUG: got {found}, where the standard pool gives {helpers.work()}")
    sys.exit(1)
print(f"ok: got {found}")
