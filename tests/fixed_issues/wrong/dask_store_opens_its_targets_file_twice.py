# also: --exclusive
"""A delayed call opens a file for appending and writes a header, and another makes the target of `da.store` from it.
With no fault, the file gets two headers. With `--exclusive` the mode is "x", and the store raises `FileExistsError`.
The same happens with `h5py.File(path, "x")`, and a call that adds a group for each run adds an empty one too.

The file must be opened once, and be filled unless the store is refused. `--control` passes the target itself.
"""

import sys
import tempfile
from pathlib import Path

import dask
import dask.array as da

import treadle
from treadle.exceptions import SerializationError, UnsupportedError
from treadle.util.dask import enable_dask_on_treadle


class Rows:
    def __init__(self, file):
        self.file = file

    def __setitem__(self, _, values):
        print(*values, file=self.file, flush=True)


def begin(path, mode):
    file = open(path, mode)
    file.write("header\n")
    return file


with tempfile.TemporaryDirectory() as top, treadle.init(num_cpus=2, object_store_memory=100 << 20):
    enable_dask_on_treadle()
    path, mode = Path(top, "rows"), "x" if "--exclusive" in sys.argv else "a"
    if "--control" in sys.argv:
        target = Rows(begin(path, mode))
    else:
        target = dask.delayed(Rows)(dask.delayed(begin)(path, mode))
    try:
        da.store(da.arange(2), target)
        found = path.read_text()
    except (SerializationError, UnsupportedError):
        assert path.read_text() in ("", "header\n")
        path.unlink()
        da.store(da.arange(2), Rows(begin(path, mode)))
        found = path.read_text()
    except FileExistsError as error:
        found = error
if found != "header\n0 1\n":
    print(f"BUG: the store gave {found!r}")
    sys.exit(1)
print("ok: the file has one header")
