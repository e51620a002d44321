"""A module's plug-ins are registered twice in a pool's process, so a fee is 10 for 5, in silence.

Promise: L3 (a program gets what the standard pool gives it, or a typed error; refuse no program that
works today).

Cause: the process imports `helpers` first (for the initializer, or an earlier call), and the mirror gives it the
driver's list, which has the plug-in. A later call imports the plug-in's module, which appends again. Only the newly
imported module is then compared with the driver's.

With `--control`, there is no initializer, so both modules are
imported at once.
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
    found = pool.map(shipping.total, [100])
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
