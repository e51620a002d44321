# needs: h5py
# also: --zarr
# also: --hdf5
"""A delayed call allocates an array, and another gives a view of it as the target of `da.store(return_stored=True)`.
`--zarr` creates the target in a delayed `zarr.group()`. `--hdf5` has two targets in one delayed file.

Each must be filled, or refused and then filled when it is passed itself. `--control` passes it at once.
"""

import sys
import tempfile

import dask.array as da
import numpy as np
import zarr
from dask import delayed as lazily

import treadle
from treadle.exceptions import SerializationError, UnsupportedError
from treadle.util.dask import enable_dask_on_treadle


def run(top, delayed):
    def chained(first, second, *arguments):
        return delayed(second)(delayed(first)(*arguments))

    data = da.arange(1, 5, chunks=2)
    if "--hdf5" in sys.argv:
        import h5py

        file = delayed(h5py.File)(f"{top}/out.h5", "w")
        inner = chained(lambda it: it.create_group("g"), lambda it: it.create_dataset("x", (4,), int), file)
        da.store([data + 1, data], [file.create_dataset("x", (4,), int), inner])
        return h5py.File(f"{top}/out.h5")["g/x"][:].tolist()
    if "--zarr" in sys.argv:
        target = chained(zarr.group, lambda it: it.create_array("x", shape=(4,), dtype=int))
    else:
        target = chained(lambda: np.zeros((2, 2), int), np.ravel)
    return da.store(data, target, return_stored=True).compute().tolist()


with tempfile.TemporaryDirectory() as folder, treadle.init(num_cpus=2, object_store_memory=100 << 20):
    enable_dask_on_treadle()
    try:
        found = None if "--control" in sys.argv else run(folder, lazily)
    except (SerializationError, UnsupportedError):
        found = None
    if found is None:
        found = run(tempfile.mkdtemp(dir=folder), lambda function: function)
if found != [1, 2, 3, 4]:
    print(f"BUG: the store gave {found!r}")
    sys.exit(1)
print("ok: the target is filled")
