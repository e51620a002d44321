"""Times seven TPC-H queries, as the same Dask programs on Treadle and on dask.distributed, and as SQL on DuckDB.

    python tpch.py make FOLDER --scale 10 --partitions 200     writes the tables, and DuckDB's answers
    python tpch.py treadle FOLDER                              on local nodes that share this machine's cores
    python tpch.py distributed FOLDER                          one process a core, with the peer-to-peer shuffle
    python tpch.py duckdb FOLDER
    python tpch.py treadle FOLDER --kill                       kills a node in the middle of each query
    python tpch.py treadle FOLDER --stores 0.25                all stores together hold a quarter of the files' bytes

`pip install '.[bench]'` installs what it needs. The clock runs from reading the first table to having the answer, on
a cluster whose workers have imported Dask. Every answer is checked. The last line is the result, as JSON.
"""

import argparse
import contextlib
import json
import os
import random
import resource
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import dask
import dask.dataframe as dd
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
from tpch_queries import QUERIES

CORES = len(os.sched_getaffinity(0))
LARGE_TABLES, SMALL_TABLES = ("lineitem", "orders", "partsupp", "part", "customer"), ("supplier", "nation", "region")

Answer = Callable[[int], Any]
"""Runs the query that has this number."""


def make(args: argparse.Namespace) -> None:
    generate = [Path(sys.executable).with_name("tpchgen-cli"), "parquet", "--quiet", f"--output-dir={args.folder}"]
    for tables, parts in ((LARGE_TABLES, args.partitions), (SMALL_TABLES, 1)):
        options = [f"--scale-factor={args.scale}", f"--tables={','.join(tables)}", f"--parts={parts}"]
        subprocess.run([*generate, *options], check=True)
    with ThreadPoolExecutor(CORES) as pool:
        list(pool.map(use_pandas_types, list(args.folder.glob("*/*.parquet"))))
    with on_duckdb(args) as answer:
        for number in QUERIES:
            answer(number).to_parquet(args.folder / f"answer-{number}.parquet")


def use_pandas_types(file: Path) -> None:
    """pandas would read each decimal and date as a Python object, and the queries would then measure little else."""
    replacements = {pa.decimal128(15, 2): pa.float64(), pa.date32(): pa.timestamp("ms"), pa.string_view(): pa.string()}
    table = pq.read_table(file)
    schema = pa.schema((field.name, replacements.get(field.type, field.type)) for field in table.schema)
    pq.write_table(table.cast(schema), file)


@contextlib.contextmanager
def on_duckdb(args: argparse.Namespace) -> Iterator[Answer]:
    import duckdb

    with duckdb.connect(config={"threads": args.cores}) as database:
        for table in LARGE_TABLES + SMALL_TABLES:
            database.read_parquet(f"{args.folder}/{table}/*.parquet").create_view(table)
        yield lambda number: database.sql(QUERIES[number].sql).df()


@contextlib.contextmanager
def on_distributed(args: argparse.Namespace) -> Iterator[Answer]:
    from distributed import Client

    client = Client(n_workers=args.cores, threads_per_worker=1, dashboard_address=None, silence_logs="ERROR")
    with client:
        yield warmed_up(args)


@contextlib.contextmanager
def on_treadle(args: argparse.Namespace) -> Iterator[Answer]:
    from treadle.cluster_utils import Cluster
    from treadle.util.dask import enable_dask_on_treadle

    store_bytes = args.stores and args.stores * file_bytes(args.folder) / args.nodes
    with Cluster() as cluster, enable_dask_on_treadle():
        add_node = partial(cluster.add_node, num_cpus=args.cores // args.nodes, object_store_memory=store_bytes)
        for _ in range(args.nodes):
            add_node()
        cluster.wait_for_nodes()
        cluster.connect()
        answer = warmed_up(args)
        yield partial(with_a_node_killed, answer, cluster, add_node) if args.kill else answer


def with_a_node_killed(answer: Answer, cluster: Any, add_node: Callable[[], object], number: int) -> Any:
    """Runs the query with any one node killed and replaced, after undisturbed runs that show how long it takes."""
    times = []
    for _ in range(2):  # The first is slower, since the last replacement's workers are new.
        started = time.perf_counter()
        answer(number)
        times.append(time.perf_counter() - started)
    victim = random.choice(cluster.list_all_nodes())
    killer = threading.Timer(random.uniform(0.3, 0.6) * min(times), cluster.remove_node, (victim, False))
    started = time.perf_counter()
    killer.start()
    result = answer(number)
    if victim.is_running():
        sys.exit(f"Query {number} ended before a node was killed.")
    print(f"Q{number}: {min(times):.1f} s, or {time.perf_counter() - started:.1f} with a kill")
    killer.join()
    add_node()
    return result


def warmed_up(args: argparse.Namespace) -> Answer:
    def read(table: str) -> Any:
        return dd.read_parquet(args.folder / table, split_row_groups=False)

    read("customer").partitions[: 4 * args.cores].shuffle("c_custkey").map_partitions(len).compute()
    return lambda number: QUERIES[number].program(read)


def file_bytes(folder: Path) -> int:
    return sum(file.stat().st_size for file in folder.glob("*/*.parquet"))


def measure(args: argparse.Namespace) -> None:
    seconds = {}
    # By default Dask reads several files into one partition when a query needs few of their columns.
    with dask.config.set({"optimization.tune.active": args.merge_files}), ENGINES[args.engine](args) as answer:
        for number in args.queries:
            started = time.perf_counter()
            result = answer(number)
            seconds[number] = round(time.perf_counter() - started, 2)
            expected = pd.read_parquet(args.folder / f"answer-{number}.parquet")
            pd.testing.assert_frame_equal(result.reset_index(drop=True), expected, check_dtype=False, rtol=1e-9)
    figures = {
        "engine": args.engine,
        "partitions": len(list(args.folder.glob("lineitem/*"))),
        "seconds": seconds,
        "geometric_mean_s": round(statistics.geometric_mean(seconds.values()), 2),
        "driver_peak_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024,
        "written_to_disk_mib": resource.getrusage(resource.RUSAGE_CHILDREN).ru_oublock // 2048,
    }
    print(json.dumps(figures))


ENGINES = {"treadle": on_treadle, "distributed": on_distributed, "duckdb": on_duckdb}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("engine", choices=["make", *ENGINES])
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--scale", type=float, default=10, help="for make")
    parser.add_argument("--partitions", type=int, default=200, help="for make: the files of each large table")
    parser.add_argument("--queries", type=int, nargs="+", choices=QUERIES, default=list(QUERIES))
    parser.add_argument("--cores", type=int, default=CORES)
    parser.add_argument("--merge-files", action="store_true", help="let Dask choose fewer partitions than files")
    parser.add_argument("--nodes", type=int, default=4, help="for treadle")
    parser.add_argument("--stores", type=float, help="for treadle: their total size, as a share of the files' size")
    parser.add_argument("--kill", action="store_true", help="for treadle: the seconds then include undisturbed runs")
    args = parser.parse_args()
    make(args) if args.engine == "make" else measure(args)


if __name__ == "__main__":
    main()
