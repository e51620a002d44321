"""In a pool's process, a library that has held a module's dict since the import misses the driver's change to it.

With `--control`, the driver does not change it.
"""

import sys
import tempfile
from pathlib import Path

import pytest

import treadle
from treadle.util.multiprocessing import Pool

MODULE = """
import logging
HELD = logging.getLogger("holder").held = {"rate": 1}
def work():
    return HELD, logging.getLogger("holder").held
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402


def configure():
    helpers.HELD["rate"] = 2


with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    if "--control" not in sys.argv:
        configure()
        with pytest.raises(treadle.exceptions.UnsupportedError, match="helpers.HELD.rate"):
            Pool(1)
    with Pool(1, None if "--control" in sys.argv else configure) as pool:
        found, wanted = pool.apply(helpers.work), helpers.work()
if found != wanted:
    print(f"BUG: got {found}, and not {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
