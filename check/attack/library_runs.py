"""Runs one library through a shuffle and a write, on a local node: `python library_runs.py LIBRARY OUTPUT`."""

import sys
import tempfile
from pathlib import Path
from typing import Any

import treadle

ROWS = {"key": [number % 7 for number in range(1000)], "value": list(range(1000))}


def core(_output: str) -> None:
    from treadle.util.multiprocessing import Pool
    from treadle.util.queue import Queue

    spilled = [treadle.put(bytes(16 << 20)) for _ in range(12)]
    assert sum(treadle.get([treadle.remote(lambda it: len(it)).remote(it) for it in spilled])) == 12 * (16 << 20)
    with Pool(2) as pool, treadle.Executor() as executor:
        assert pool.map(abs, [-1]) == list(executor.map(abs, [-1])) == [1]
    (queue := Queue()).put(1)
    assert queue.get() == 1


def joblib(_output: str) -> None:
    import numpy as np
    from joblib import Parallel, delayed

    from treadle.util.joblib import register_treadle

    register_treadle()
    assert Parallel(2, backend="treadle")([delayed(np.sum)(np.ones(1 << 20))]) == [1 << 20]


def dask(output: str) -> None:
    import dask.array as da
    import dask.dataframe as dd

    from treadle.util.dask import enable_dask_on_ray

    enable_dask_on_ray()
    dd.from_dict(ROWS, npartitions=4).shuffle("key").to_parquet(f"{output}/table")
    da.arange(1000, chunks=100).rechunk(250).to_zarr(f"{output}/array")


def daft(output: str) -> None:
    from daft import from_pydict, set_runner_ray

    set_runner_ray()
    from_pydict(ROWS).into_partitions(4).repartition(2, "key").write_parquet(output)


def modin(output: str) -> None:
    import modin.pandas as pd

    pd.DataFrame(ROWS).sort_values("key").to_parquet(output)


def ray_data(output: str) -> None:
    import ray.data

    context = ray.data.DataContext.get_current()
    for context.use_disk_based_hash_shuffle in (False, True):
        ray.data.range(1000, override_num_blocks=4).repartition(2, keys=["id"]).write_parquet(output)


def tune(output: str) -> None:
    from ray.tune import Checkpoint, RunConfig, Tuner, report

    def fit(_config: Any) -> None:
        with tempfile.TemporaryDirectory(prefix="checkpoint-") as folder:
            Path(folder, "model").write_text("weights")
            report({}, checkpoint=Checkpoint.from_directory(folder))

    assert not Tuner(fit, run_config=RunConfig(storage_path=output)).fit().errors


def train(output: str) -> None:
    from ray.train import Checkpoint, RunConfig, ScalingConfig, report
    from ray.train.v2.api.data_parallel_trainer import DataParallelTrainer

    def fit() -> None:
        with tempfile.TemporaryDirectory(prefix="checkpoint-") as folder:
            Path(folder, "model").write_text("weights")
            report({}, checkpoint=Checkpoint.from_directory(folder))

    DataParallelTrainer(
        fit, scaling_config=ScalingConfig(num_workers=2), run_config=RunConfig(storage_path=output)
    ).fit()


if __name__ == "__main__":
    treadle.install_as_ray()
    with treadle.init(num_cpus=4, object_store_memory=100 << 20):
        globals()[sys.argv[1]](sys.argv[2])
