"""A pool has become about a hundred times slower if the program holds large data.

1. Every `apply_async` copies and hashes the whole of a global `numpy.memmap` in the default mode, in
   `Snapshot.outdated`. The cost grows with the file, and the copy needs as much memory.
2. `Pool()` sums up every global of the program's modules, although no call uses them (`Survey`).

Promise: L3 (break no program that works today). With `--control`, the file is opened read-only and the rows are not loaded.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import treadle
from treadle.util.multiprocessing import Pool

CONTROL = "--control" in sys.argv
folder = tempfile.TemporaryDirectory()
Path(folder.name, "helpers.py").write_text("ROWS = []\ndef double(x): return 2 * x\n")
sys.path.insert(0, folder.name)
import helpers  # noqa: E402

np.ones(12_000_000).tofile(path := Path(tempfile.mkdtemp(), "data"))
DATA = np.memmap(path, "f8", "r" if CONTROL else "r+")
path.unlink(), path.parent.rmdir()


def read(at):
    return DATA[at]


with treadle.init(num_cpus=1, object_store_memory=400 << 20):
    with Pool(1) as pool:
        pool.apply(read, (0,))
        start = time.process_time()
        assert sum(it.get() for it in [pool.apply_async(read, (at,)) for at in range(100)]) == 100
        calls = time.process_time() - start
    helpers.ROWS.extend({"a": at, "b": [at]} for at in range(0 if CONTROL else 500_000))
    DATA, start = None, time.process_time()
    with Pool(1, fresh_imports=["helpers.ROWS"]) as pool:
        assert pool.map(helpers.double, [1]) == [2]
    making = time.process_time() - start
is_slow = max(calls, making) > 2
print(
    "BUG:" if is_slow else "ok:",
    f"the driver's CPU time was {calls:.1f} s for 100 calls, and {making:.1f} s for a pool",
)
sys.exit(is_slow)
