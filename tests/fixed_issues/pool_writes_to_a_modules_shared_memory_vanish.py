"""Writes to a `multiprocessing.Array` or `Value` of an imported module still vanish in a pool, in silence. (So too for
an `mmap`, a `Queue` and an `Event`.)

Promise: V1, and docs/ray.md ("Shared memory is a copy: a call's write raises").

Cause: they cannot be pickled, so `Mirror._update` keeps the new object of the same kind that the import has made.

With `--control`, they are the script's own, and the pool raises as promised.
"""

import sys
import tempfile
from pathlib import Path

import treadle

CONTROL = "--control" in sys.argv
MODULE = """
import multiprocessing

SQUARES, COUNT = multiprocessing.Array("i", 3), multiprocessing.Value("i", 0)

def work(at):
    SQUARES[at] = at * at
    COUNT.value += 1
"""
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text(MODULE)
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

from treadle.util.multiprocessing import Pool  # noqa: E402

if CONTROL:
    exec(MODULE)
    helpers = sys.modules["__main__"]
with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    try:
        with Pool(1) as pool:
            pool.map(helpers.work, range(3))
    except (treadle.exceptions.UnsupportedError, treadle.exceptions.SerializationError):
        print("ok: the pool refused")
        sys.exit(0)
found, wanted = (list(helpers.SQUARES), helpers.COUNT.value), ([0, 1, 4], 3)
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
