# venv: .venv-ray
"""Ray Data writes 46 MiB with a store of 100 MiB, and its last block raises. No file may stay, or the rerun doubles its rows.
With `--daft`, a failed overwrite must leave only the old rows. `--control` has a store of 1 GiB.
This needs the environment that has Ray Data, or Daft.
"""

import os
import sys
import tempfile
import time

import numpy as np

import treadle

treadle.install_as_ray()


def with_data(folder):
    import ray.data

    def widen(batch, fails):
        if fails and 19 in batch["id"]:
            time.sleep(2)
            raise ValueError
        return {"id": batch["id"], "x": np.random.rand(len(batch["id"]), 300_000)}

    def write(fails):
        ray.data.range(20, override_num_blocks=20).map_batches(widen, fn_args=[fails], batch_size=None).write_parquet(
            folder
        )

    try:
        write(True)
    except ray.exceptions.UserCodeException:
        write(False)
    return (files := len(os.listdir(folder))) != 20 and f"{files} files of one row each, not 20"


def with_daft(folder):
    import daft
    import pyarrow.parquet

    daft.set_runner_ray()

    @daft.func
    def widen(number: int) -> bytes:
        if number == 19:
            time.sleep(5)
            raise ValueError
        return os.urandom(2_400_000)

    daft.from_pydict({"id": [-1], "x": [b""]}).write_parquet(folder)
    try:
        daft.range(20, partitions=20).with_column("x", widen(daft.col("id"))).write_parquet(
            folder, write_mode="overwrite"
        )
    except Exception:
        rows = sorted(pyarrow.parquet.read_table(folder)["id"].to_pylist())
    return rows != [-1] and f"a failed overwrite left the rows {rows}"


store = (1024 if "--control" in sys.argv else 100) << 20
with tempfile.TemporaryDirectory() as name, treadle.init(num_cpus=2, object_store_memory=store):
    bug = (with_daft if "--daft" in sys.argv else with_data)(name)
print(f"BUG: {bug}" if bug else "ok: the failed write left nothing")
sys.exit(1 if bug else 0)
