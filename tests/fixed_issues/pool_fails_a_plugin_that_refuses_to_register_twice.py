"""A plug-in that checks for a second registration cannot be imported in a pool's process.

Cause: the registry's module was imported earlier, and has the driver's list, which shows the plug-in already.
With `--control`, there is no initializer, so both modules are imported at once.
"""

import sys
import tempfile
from pathlib import Path

import treadle

CONTROL = "--control" in sys.argv
MODULE = """
FEES = []

def prepare():
    pass
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

Path(folder.name, "shipping.py").write_text("""
import helpers

assert 5 not in helpers.FEES
helpers.FEES.append(5)

def total(price):
    return price + sum(helpers.FEES)
""")
import importlib, multiprocessing  # noqa: E401, E402

importlib.invalidate_caches()
import shipping  # noqa: E402

from treadle.util.multiprocessing import Pool  # noqa: E402

initializer = None if CONTROL else helpers.prepare
with multiprocessing.get_context("fork").Pool(1, initializer) as standard:
    wanted = standard.map(shipping.total, [100])
with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1, initializer) as pool:
    try:
        found = pool.map(shipping.total, [100])
    except Exception as error:
        found = type(error).__name__
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
