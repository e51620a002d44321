# venv: .venv-libraries
"""Under a checkpoint, Daft calls `into_batches` and writes 400 MB, on a node that may store and spill 256 MiB.

The write must finish, as a direct one does. It fails for want of room. `--control` lets the node spill 1 GiB.
"""

import os
import sys
import tempfile
from pathlib import Path

os.environ["DO_NOT_TRACK"] = "1"

import pyarrow.parquet as pq

import treadle
from faultkit import Fleet

treadle.install_as_ray()
ROWS = 400


def write(out):
    import daft

    daft.set_runner_ray()
    daft.range(ROWS, partitions=100).write_parquet(f"{out}/in")
    checkpoint = daft.CheckpointConfig(daft.CheckpointStore(f"file://{out}/checkpoint"), on="id")
    noise = daft.func(lambda _key: os.urandom(1_000_000), return_dtype=daft.DataType.binary())
    rows = daft.read_parquet(f"{out}/in", checkpoint=checkpoint).into_batches(4)
    rows.with_column("noise", noise(daft.col("id"))).write_parquet(out)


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
