# venv: .venv-ray
"""Ray Data streams 400 MB to a folder, in blocks of 4 MB, on a node that may store 128 MiB and spill 128 MiB.

The write must finish, as a direct one does. `--control` lets the node spill 1 GiB.
"""

import os
import sys
import tempfile
from pathlib import Path

os.environ["DO_NOT_TRACK"] = "1"

import numpy as np
import pyarrow.parquet as pq

import treadle
from faultkit import Fleet

treadle.install_as_ray()
ROWS = 50_000_000


def write(out):
    import ray.data

    rows = ray.data.range(ROWS, override_num_blocks=100)
    rows.map_batches(lambda it: {"x": np.sin(it["id"])}, batch_size=None).write_parquet(out)


limit = "1GiB" if "--control" in sys.argv else "128MiB"
with tempfile.TemporaryDirectory() as out, Fleet(cpus=2, object_store_memory="128MiB", spill_limit=limit) as fleet:
    with treadle.init(fleet.start(1)[0].address, key_file=fleet.key_file):
        try:
            write(out)
        except Exception as error:
            if "OutOfDisk" not in f"{type(error)} {error}":
                raise
            print(f"BUG: the write raised {type(error).__name__}: {str(error).strip().splitlines()[-1]}")
            sys.exit(1)
    assert sum(pq.read_metadata(it).num_rows for it in Path(out).glob("*.parquet")) == ROWS
print("ok: every row was written")
