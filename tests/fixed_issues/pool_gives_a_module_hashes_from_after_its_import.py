"""A table that the driver has filled by `hash` since the import finds nothing in a pool's process.

Cause: the process has another hash seed, and an integer does not say what it is the hash of.
With `--control`, the driver does not call the function first.
"""

import sys
import tempfile
from pathlib import Path

import treadle
from support.pools import advised_pool as Pool

MODULE = """
STOP_WORDS = set()
def work():
    if not STOP_WORDS:
        STOP_WORDS.add(hash("the"))
    return hash("the") in STOP_WORDS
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
