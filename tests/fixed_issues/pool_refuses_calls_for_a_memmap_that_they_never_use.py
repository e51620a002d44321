"""A driver stores a pool's results in a module's `numpy.memmap`. The next `map` raises `UnsupportedError`, though no
call uses that array.

Promise: L3 (a program gets what the standard pool gives it, or a typed error; refuse no program that
works today).

Cause: a process loads every parcel of a module that it imports, and `Globals.open` refuses if any loaded parcel is
outdated.

With `--control`, the driver writes only at the end.
"""

import os
import sys
import tempfile
from pathlib import Path

import treadle

CONTROL = "--control" in sys.argv
MODULE = """
import os, numpy

PATH = os.path.join(os.environ["RESULTS_FOLDER"], "results")
RESULTS = numpy.memmap(PATH, "f8", "r+" if os.path.exists(PATH) else "w+", shape=2)

def square(x):
    return x * x
"""
output = tempfile.TemporaryDirectory()
os.environ["RESULTS_FOLDER"] = output.name
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

from treadle.util.multiprocessing import Pool  # noqa: E402

results, wanted = [0, 0] if CONTROL else helpers.RESULTS, [5, 5]
with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1) as pool:
    try:
        for at in range(2):
            results[at] = sum(pool.map(helpers.square, [1, 2]))
        helpers.RESULTS[:] = results
        found = helpers.RESULTS.tolist()
    except treadle.exceptions.UnsupportedError as error:
        found = str(error).splitlines()[-1][:110]
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
