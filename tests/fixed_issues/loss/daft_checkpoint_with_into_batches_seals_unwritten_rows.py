# venv: .venv-libraries
"""Daft reads 400 rows under a checkpoint, calls `into_batches`, and writes. A function raises once.

A second run must leave each row once. `--control` leaves out `into_batches`, and `--no-failure` the exception.
"""

import os
import sys
import tempfile
from pathlib import Path

os.environ["DO_NOT_TRACK"] = "1"

import pyarrow as pa
import pyarrow.parquet as pq

import treadle

treadle.install_as_ray()

import daft


def run(top, fails):
    @daft.func(return_dtype=daft.DataType.int64())
    def score(key):
        if fails and key == 350:
            raise ValueError("the service is down")
        return key

    checkpoint = daft.CheckpointConfig(daft.CheckpointStore(f"file://{top}/checkpoint"), on="id")
    rows = daft.read_parquet(f"{top}/in", checkpoint=checkpoint)
    rows = rows if "--control" in sys.argv else rows.into_batches(50)
    rows.with_column("score", score(daft.col("id"))).write_parquet(f"{top}/out")


with tempfile.TemporaryDirectory() as top, treadle.init(num_cpus=2, object_store_memory=256 << 20):
    daft.set_runner_ray()
    os.mkdir(f"{top}/in")
    for part in range(4):
        pq.write_table(pa.table({"id": range(part * 100, part * 100 + 100)}), f"{top}/in/{part}.parquet")
    try:
        run(top, fails="--no-failure" not in sys.argv)
    except Exception as error:
        assert "the service is down" in str(error), error
    run(top, fails=False)
    ids = [it for file in Path(top, "out").glob("*.parquet") for it in pq.read_table(file)["id"].to_pylist()]
if sorted(ids) != list(range(400)):
    print(f"BUG: the second run succeeded, and the output has {len(ids)} of 400 rows")
    sys.exit(1)
print("ok: the output has each of the 400 rows")
