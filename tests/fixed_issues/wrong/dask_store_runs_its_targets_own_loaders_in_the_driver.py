"""A delayed target of `da.store` takes its fill value from a disk that only the nodes mount. This needs root.

The cell that is not stored must hold that value. It held 0, since the call ran in the driver, and found no files.
`--control` takes the value from a call that also makes the data.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from faultkit import Fleet

DRIVER = """
import sys, pathlib, dask, dask.array as da, numpy as np, treadle, zarr
from treadle.util.dask import enable_dask_on_treadle
address, key, top = sys.argv[1:4]
treadle.init(address, key_file=key)
enable_dask_on_treadle()

@dask.delayed
def load(day):
    return np.array([sum(int(it.read_text()) for it in pathlib.Path(top, "data").glob(f"{day}-*"))])

@dask.delayed
def create(fill):
    return zarr.create_array(f"{top}/sums", shape=(5,), chunks=(1,), dtype=int, fill_value=int(fill[0]))

days = [load(day) for day in range(4)]
sums = da.concatenate([da.from_delayed(day, (1,), int) for day in days])
assert sums.compute().tolist() == [7] * 4
da.store(sums, create(days[0] if "--control" in sys.argv else load(0)))
print(zarr.open_array(f"{top}/sums")[:].tolist())
"""

with tempfile.TemporaryDirectory() as top, Fleet(cpus=2) as fleet:
    (data := Path(top, "data")).mkdir()
    for day in range(4):
        (data / f"{day}-sales").write_text("7")
    unmounted = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', data]
    driver = [sys.executable, "-c", DRIVER, fleet.start(1)[0].address, fleet.key_file, top, *sys.argv[1:]]
    found = subprocess.run(unmounted + driver, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()[-1]
if found != "[7, 7, 7, 7, 7]":
    print(f"BUG: the store succeeded, and the array holds {found}, not [7, 7, 7, 7, 7]")
    sys.exit(1)
print("ok: the array holds the sums")
