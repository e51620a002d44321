"""Times a library's write of its output, on Treadle and on the library's own runtime.

    python writes.py s3 treadle          Dask writes 384 small Parquet files to a mock of S3, at 20 ms a request
    python writes.py zarr treadle        xarray rechunks a Zarr store of 1.5 GB, from time-major to space-major
    python writes.py daft treadle        Daft reads 18 million rows of TPC-H, adds a column and writes Parquet
    python writes.py JOB own             the same on dask.distributed, or for Daft on Ray

`pip install '.[bench,daft,dev]'` installs what it needs. The cluster has a node or a worker for each two CPUs,
and runs the job several times. Every answer is checked. The last line is the result, as JSON.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

sys.path.append(str(Path(__file__).parents[1] / "tests/support"))
from mock_s3 import ENVIRONMENT, mock_s3

CPUS_OF_A_NODE = 2
STORE_BYTES = 2 << 30


class Job(NamedTuple):
    write: Callable[[], object]
    check: Callable[[], dict[str, int]]
    """Fails if the output is wrong. Otherwise it deletes the output, and returns some counts."""


@contextlib.contextmanager
def s3_job(folder: Path) -> Iterator[Job]:
    import dask.dataframe as dd
    import numpy as np
    import pandas as pd
    import pyarrow as pa
    import s3fs

    rows = pd.DataFrame({"v": np.arange(384_000), "month": np.arange(384_000) % 12})
    with mock_s3(log := folder / "requests.log", delay_s=0.02) as options, log.open() as requests:
        fs = s3fs.S3FileSystem(**options)
        fs.mkdir("lake")

        def write() -> None:
            requests.read()
            dd.from_pandas(rows, 32).to_parquet("s3://lake/out", partition_on=["month"], storage_options=options)

        def check() -> dict[str, int]:
            count = len(requests.readlines())
            fs.invalidate_cache()
            files = fs.cat(fs.find("lake/out"))
            parts = [
                pd.read_parquet(pa.BufferReader(content)).assign(month=int(path.split("=")[1].split("/")[0]))
                for path, content in files.items()
            ]
            assert np.array_equal(pd.concat(parts).sort_values("v"), rows)
            assert not fs.list_multipart_uploads("lake")
            fs.rm(list(files))
            return {"files": len(files), "requests": count}

        yield Job(write, check)


@contextlib.contextmanager
def zarr_job(folder: Path) -> Iterator[Job]:
    import dask.array as da
    import xarray as xr

    source, output = folder / "source.zarr", folder / "output.zarr"
    if not source.exists():
        values = da.random.default_rng().normal(size=(1440, 512, 512), chunks=(24, 512, 512)).round(2).astype("f4")
        xr.Dataset({"t": (("time", "y", "x"), values)}).to_zarr(source, consolidated=False)
    dataset = xr.open_zarr(source, consolidated=False).drop_encoding()

    def write() -> None:
        dataset.chunk(time=-1, y=64, x=64).to_zarr(output, mode="w", consolidated=False)

    def check() -> dict[str, int]:
        written = xr.open_zarr(output, consolidated=False)
        assert written.t.equals(dataset.t.chunk(written.chunks))
        files = sum(path.is_file() for path in output.rglob("*"))
        shutil.rmtree(output)
        return {"files": files}

    yield Job(write, check)


@contextlib.contextmanager
def daft_job(folder: Path) -> Iterator[Job]:
    import duckdb

    source, output = folder / "lineitem", folder / "output"
    if not source.exists():
        options = ["--quiet", f"--output-dir={folder}", "--scale-factor=3", "--tables=lineitem", "--parts=16"]
        subprocess.run([Path(sys.executable).with_name("tpchgen-cli"), "parquet", *options], check=True)
        for file in list(source.iterdir()):  # Daft cannot read string views.
            duckdb.sql(f"copy (from '{file}') to '{file}.new' (format parquet)")
            os.replace(f"{file}.new", file)

    def digest(columns: str, files: Path) -> object:
        rows = f"select {columns} from '{files}/*.parquet'"
        return duckdb.sql(f"select count(*), sum(hash(t)) from ({rows}) t").fetchall()

    expected = digest("*, l_orderkey + 1 as k", source)

    def write() -> None:
        import daft

        daft.read_parquet(f"{source}/*.parquet").with_column("k", daft.col("l_orderkey") + 1).write_parquet(output)

    def check() -> dict[str, int]:
        assert digest("*", output) == expected
        files = len(os.listdir(output))
        shutil.rmtree(output)
        return {"files": files}

    yield Job(write, check)


@contextlib.contextmanager
def runtime(engine: str, is_daft: bool, nodes: int) -> Iterator[None]:
    if engine == "own" and not is_daft:
        from distributed import Client

        options = {"dashboard_address": None, "silence_logs": "ERROR"}
        with Client(n_workers=nodes, threads_per_worker=CPUS_OF_A_NODE, **options):
            yield
        return
    if engine == "treadle":
        import treadle

        treadle.install_as_ray()
    import ray.cluster_utils

    cluster = ray.cluster_utils.Cluster()
    try:
        options = {"node_ip_address": "127.0.0.1", "include_dashboard": False} if engine == "own" else {}
        for _ in range(nodes):
            cluster.add_node(num_cpus=CPUS_OF_A_NODE, object_store_memory=STORE_BYTES, **options)
        cluster.wait_for_nodes()
        ray.init(address=cluster.address)
        if is_daft:
            import daft

            daft.set_runner_ray()
        else:
            from treadle.util.dask import enable_dask_on_treadle

            enable_dask_on_treadle()
        yield
    finally:
        ray.shutdown()
        cluster.shutdown()


JOBS = {"s3": s3_job, "zarr": zarr_job, "daft": daft_job}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", choices=JOBS)
    parser.add_argument("engine", choices=["treadle", "own"])
    parser.add_argument("--cpus", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--folder", type=lambda text: Path(text).resolve(), help="keeps the input for the next time")
    args = parser.parse_args()
    os.environ.update(ENVIRONMENT, DO_NOT_TRACK="1", RAY_USAGE_STATS_ENABLED="0")
    seconds, driver_cpu_s = [], []
    with (
        tempfile.TemporaryDirectory() as temporary,
        JOBS[args.job](args.folder or Path(temporary)) as job,
        runtime(args.engine, args.job == "daft", args.cpus // CPUS_OF_A_NODE),
    ):
        for _ in range(args.runs):
            started, cpu_at_start = time.perf_counter(), time.process_time()
            job.write()
            seconds.append(round(time.perf_counter() - started, 2))
            driver_cpu_s.append(round(time.process_time() - cpu_at_start, 2))
            counts = job.check()
    figures = {"median_s": statistics.median(seconds), "seconds": seconds, "driver_cpu_s": driver_cpu_s}
    print(json.dumps({"job": args.job, "engine": args.engine} | figures | counts))


if __name__ == "__main__":
    main()
