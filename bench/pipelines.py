"""Whole jobs from Parquet to Parquet, on `treadle.tables` and on its peers, with DuckDB as the oracle.

    python pipelines.py make nightly FOLDER --scale 1 --hot 0.25     needs duckdb
    python pipelines.py ENGINE nightly FOLDER --runs 3
    python pipelines.py spark sort FOLDER --set '{"spark.sql.shuffle.partitions": 64}'

nightly  Joins 48 million events to 12 million users, groups them into 18 million rows, sorts those, and writes them by
         country. One user has the fraction `--hot` of the events.
sort     Sorts 30 million records of 100 bytes by their first 10.

Every engine has this process's cores, which Treadle divides among four nodes. After a warm-up on the first files, the
clock runs from the first read to the last file. The CPU time is that of this process and its descendants, and the disk
is the peak of the engine's own files. Each output must have DuckDB's rows, and must be in order. The last line printed
is the result, as JSON.
"""

import os

os.environ |= {"RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0", "SPARK_LOCAL_IP": "127.0.0.1"}  # Loopback, with no probing.
os.environ |= {"RAY_USAGE_STATS_ENABLED": "0", "DAFT_ANALYTICS_ENABLED": "0", "DO_NOT_TRACK": "true"}
os.environ |= {"RAY_DATA_DISABLE_PROGRESS_BARS": "1", "DAFT_PROGRESS_BAR": "0"}

import argparse
import contextlib
import json
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import duckdb
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

CORES = len(os.sched_getaffinity(0))
NODES, ROWS_IN_A_FILE, LIMIT_S = 4, 500_000, 300
COUNTRIES = ["US", "IN", "BR", "DE", "GB", "FR", "JP", "MX", "ID", "NG", "ES", "IT"]
EVENTS, USERS, GROUPS = ["user", "channel", "cents"], ["user", "country"], ["country", "user", "channel"]
QUERIES = {
    "nightly": """SELECT country, "user", channel, sum(cents)::BIGINT AS cents_sum
        FROM read_parquet($events) e LEFT JOIN read_parquet($users) u USING ("user") GROUP BY ALL""",
    "sort": "SELECT key, payload FROM read_parquet($records)",
}
COLUMNS = {"nightly": 'country, "user", channel, cents_sum::BIGINT', "sort": "key, payload"}


def make(args):
    def random_bytes(random, rows, width, values=range(256)):
        text = random.integers(values.start, values.stop, rows * width, np.uint8)
        return pa.Array.from_buffers(pa.binary(width), rows, [None, pa.py_buffer(text)]).cast("binary")

    def events(random, start, rows):
        user = np.where(random.random(rows) < args.hot, 7, random.integers(counts["users"], size=rows))
        channel = pa.array(["website", "mobile app"]).take(random.integers(2, size=rows))
        return {"user": user * 7919, "channel": channel, "cents": random.lognormal(7, 1.2, rows).astype(np.int64)}

    def users(random, start, rows):
        country = pa.array(COUNTRIES).take(np.minimum(random.geometric(0.25, rows), len(COUNTRIES)) - 1)
        return {"user": np.arange(start, start + rows) * 7919, "country": country}

    def records(random, start, rows):
        return {
            "key": random_bytes(random, rows, 10, range(32, 127)).cast("string"),
            "payload": random_bytes(random, rows, 90),
        }

    def write(job):
        made, start = job
        rows = min(ROWS_IN_A_FILE, counts[made.__name__] - start)
        table = pa.table(made(np.random.default_rng([args.seed, len(made.__name__), start]), start, rows))
        (args.folder / made.__name__).mkdir(parents=True, exist_ok=True)
        pq.write_table(table, args.folder / made.__name__ / f"{start:012}.parquet", row_group_size=125_000)

    counts = {name: int(args.scale * count) for name, count in [("events", 48e6), ("users", 12e6), ("records", 30e6)]}
    makers = [events, users] if args.job == "nightly" else [records]
    with ThreadPoolExecutor(CORES) as pool:
        list(pool.map(write, [(it, start) for it in makers for start in range(0, counts[it.__name__], ROWS_IN_A_FILE)]))
    answer = summary(args.job, QUERIES[args.job], inputs(args))
    (args.folder / f"{args.job}.json").write_text(json.dumps(answer))


def inputs(args, most=None):
    names = ["events", "users"] if args.job == "nightly" else ["records"]
    return {name: sorted(map(str, args.folder.resolve().glob(f"{name}/*.parquet")))[:most] for name in names}


def summary(job, query, parameters):
    with duckdb.connect(config={"threads": CORES}) as db:
        return list(db.execute(f"SELECT count(*), sum(hash({COLUMNS[job]})) FROM ({query})", parameters).fetchone())


def is_in_order(job, files):
    """Each file is sorted, and no two of one folder overlap. Some engines give their files random names."""

    def range_of(file):
        column = pq.ParquetFile(file).read(["cents_sum" if job == "nightly" else "key"]).column(0).combine_chunks()
        column = column[::-1] if job == "nightly" else column
        is_sorted = pc.all(pc.less_equal(column[:-1], column[1:]), min_count=0).as_py()
        return is_sorted, [(column[0].as_py(), column[-1].as_py())] if len(column) else []

    ranges, all_sorted = defaultdict(list), True
    for file, (is_sorted, own) in zip(files, map(range_of, files), strict=True):
        ranges[os.path.dirname(file)] += own
        all_sorted &= is_sorted
    return all_sorted and all(one[1] <= other[0] for own in ranges.values() for one, other in pairwise(sorted(own)))


def on_tables(args, scratch, stack):
    os.environ["TREADLE_HOME"] = scratch
    from treadle import tables
    from treadle.cluster_utils import Cluster

    stores = args.stores or CORES * (0.25 if args.job == "nightly" else 1.5)
    cluster = stack.enter_context(Cluster())
    for node in range(NODES):
        cpus, memory = len(range(node, CORES, NODES)), args.node_memory and args.node_memory * 2**30
        cluster.add_node(
            num_cpus=cpus, object_store_memory=stores * 2**30 / NODES, memory=memory, folder=f"{scratch}/{node}"
        )
    cluster.connect()

    def nightly(out, events, users):
        events = tables.read_parquet(events, columns=EVENTS)
        joined = events.join(tables.read_parquet(users, columns=USERS), "user", join_type="left outer")
        totals = joined.group_by(GROUPS).aggregate([("cents", "sum")])
        totals.sort_by([("cents_sum", "descending")]).write_parquet(out, partition_by=["country"])

    return nightly, lambda out, records: tables.read_parquet(records).sort_by("key").write_parquet(out)


def on_duckdb(args, scratch, stack):
    db = duckdb.connect(config={"threads": CORES, "temp_directory": scratch} | args.set)

    def nightly(out, **files):
        if args.unordered:
            query = f"{QUERIES['nightly']} ORDER BY cents_sum DESC"
            return db.execute(f"COPY ({query}) TO '{out}' (FORMAT parquet, PARTITION_BY country)", files)
        # Its own PARTITION_BY does not keep the order, so each country is a query.
        db.execute(f"CREATE OR REPLACE TEMP TABLE totals AS {QUERIES['nightly']}", files)
        for (country,) in db.execute("SELECT DISTINCT country FROM totals").fetchall():
            os.makedirs(folder := f"{out}/country={country}")
            query = f"SELECT * EXCLUDE country FROM totals WHERE country = '{country}' ORDER BY cents_sum DESC"
            db.execute(f"COPY ({query}) TO '{folder}/all.parquet'")

    def sort(out, **files):
        os.mkdir(out)
        db.execute(f"COPY ({QUERIES['sort']} ORDER BY key) TO '{out}/all.parquet'", files)

    return nightly, sort


def on_spark(args, scratch, stack):
    from pyspark.sql import SparkSession, functions

    best = {"spark.driver.memory": f"{2 * CORES}g", "spark.ui.enabled": False, "spark.ui.showConsoleProgress": False}
    best |= {"spark.driver.extraJavaOptions": "-XX:+UseParallelGC", "spark.local.dir": scratch}
    best |= {"spark.shuffle.file.buffer": "256k", "spark.sql.shuffle.partitions": 4 * CORES}
    best |= {"spark.sql.join.preferSortMergeJoin": False, "spark.cleaner.referenceTracking.blocking.shuffle": True}
    session = SparkSession.builder.master(f"local[{CORES}]").config(map=best | args.set).getOrCreate()
    stack.callback(session.stop)

    def nightly(out, events, users):
        joined = session.read.parquet(*events).join(session.read.parquet(*users), "user", "left")
        totals = joined.groupBy(GROUPS).agg(functions.sum("cents").alias("cents_sum"))
        # With the folder's column first, the writer keeps the order and sorts nothing again.
        totals.orderBy("country", functions.desc("cents_sum")).write.partitionBy("country").parquet(out)

    return nightly, lambda out, records: session.read.parquet(*records).orderBy("key").write.parquet(out)


def start_ray(scratch, stack):
    import ray

    options = {"include_dashboard": False, "_node_ip_address": "127.0.0.1", "_temp_dir": scratch}
    ray.init("local", num_cpus=CORES, object_store_memory=CORES << 30, **options)
    stack.callback(ray.shutdown)


def on_daft(args, scratch, stack):
    start_ray(scratch, stack)
    import daft

    daft.set_runner_ray()
    best = {"enable_scan_task_split_and_merge": True, "scan_tasks_min_size_bytes": 32 << 20}
    daft.set_execution_config(flight_shuffle_dirs=[scratch], **best | args.set)

    def nightly(out, events, users):
        joined = daft.read_parquet(events).join(daft.read_parquet(users), "user", how="left")
        totals = joined.groupby(*GROUPS).agg(daft.col("cents").sum().alias("cents_sum"))
        totals.sort("cents_sum", desc=True).write_parquet(out, partition_cols=["country"])

    return nightly, lambda out, records: daft.read_parquet(records).sort("key").write_parquet(out)


def on_ray_data(args, scratch, stack):
    start_ray(scratch, stack)
    from ray import data
    from ray.data.aggregate import Sum

    for name, value in args.set.items():
        setattr(data.DataContext.get_current(), name, value)

    def nightly(out, events, users):
        joined = data.read_parquet(events).join(data.read_parquet(users), "left_outer", 4 * CORES, on=("user",))
        totals = joined.groupby(GROUPS, num_partitions=4 * CORES).aggregate(Sum("cents", alias_name="cents_sum"))
        totals.sort("cents_sum", descending=True).write_parquet(out, partition_cols=["country"])

    return nightly, lambda out, records: data.read_parquet(records).sort("key").write_parquet(out)


def on_dask(args, scratch, stack):
    import dask
    import dask.dataframe as dd
    from distributed import Client

    dask.config.set({"dataframe.shuffle.method": "p2p", "temporary-directory": scratch} | args.set)
    stack.enter_context(Client(n_workers=CORES, threads_per_worker=1, host="127.0.0.1", dashboard_address=None))

    def nightly(out, events, users):
        left = dd.read_parquet(events).repartition(npartitions=min(4 * CORES, len(events)))
        joined = left.merge(dd.read_parquet(users), on="user", how="left", broadcast=False)
        totals = joined.groupby(GROUPS, dropna=False).cents.sum(split_out=4 * CORES).rename("cents_sum").reset_index()
        totals.sort_values("cents_sum", ascending=False).to_parquet(out, partition_on=["country"], write_index=False)

    def sort(out, records):
        frame = dd.read_parquet(records, dtype_backend="pyarrow")
        frame.sort_values("key").to_parquet(out, write_index=False)

    return nightly, sort


ENGINES = {"tables": on_tables, "duckdb": on_duckdb, "spark": on_spark, "daft": on_daft, "ray-data": on_ray_data}
ENGINES |= {"dask": on_dask}


def cpu_seconds():
    total = 0
    for process in [psutil.Process(), *psutil.Process().children(recursive=True)]:
        with contextlib.suppress(psutil.Error):
            total += sum(process.cpu_times()[:4])
    return total


def disk_bytes(folder):
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError):
                total += os.lstat(os.path.join(parent, name)).st_blocks * 512
    return total


def timed(run, scratch):
    """Returns the seconds, the CPU seconds, and the GB by which the engine's files grew at their peak."""
    sizes, has_ended = [disk_bytes(scratch)], threading.Event()

    def watch():
        while not has_ended.wait(0.25):
            sizes.append(disk_bytes(scratch))

    threading.Thread(target=watch, daemon=True).start()
    cpu_before, began = cpu_seconds(), time.perf_counter()
    signal.alarm(LIMIT_S)  # Ends the process.
    run()
    signal.alarm(0)
    took = time.perf_counter() - began
    has_ended.set()
    return round(took, 2), round(cpu_seconds() - cpu_before, 1), round((max(sizes) - sizes[0]) / 1e9, 2)


def measure(args):
    expected = json.loads((args.folder / f"{args.job}.json").read_text())
    report = {"engine": args.engine, "job": args.job, "cores": CORES, "settings": args.set}
    figures, correct, ordered = [], True, True
    with contextlib.ExitStack() as stack:
        scratch = stack.enter_context(tempfile.TemporaryDirectory(dir=args.scratch, ignore_cleanup_errors=True))
        out = stack.enter_context(tempfile.TemporaryDirectory(dir=args.folder.resolve())) + "/out"
        run = ENGINES[args.engine](args, scratch, stack)[args.job == "sort"]
        run(out, **inputs(args, CORES))
        for _ in range(args.runs):
            shutil.rmtree(out)
            figures.append(timed(lambda: run(out, **inputs(args)), scratch))
            files = sorted(map(str, Path(out).rglob("*.parquet")))
            query = "SELECT * FROM read_parquet($files, hive_partitioning = true)"
            correct &= summary(args.job, query, {"files": files}) == expected
            ordered &= is_in_order(args.job, files)
        report |= dict(zip(["wall_s", "cpu_s", "disk_gb"], zip(*figures, strict=True), strict=True))
        print(json.dumps(report | {"correct": correct, "ordered": ordered}), flush=True)
    return correct and (ordered or args.unordered)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("engine", choices=["make", *ENGINES])
    parser.add_argument("job", choices=list(QUERIES))
    parser.add_argument("folder", type=Path)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--hot", type=float, default=0.25)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument(
        "--stores", type=float, help="GiB for all of Treadle's stores; for each core 0.25, or 1.5 to sort"
    )
    parser.add_argument("--node-memory", type=float, help="GiB for the workers of each of Treadle's nodes")
    parser.add_argument("--unordered", action="store_true", help="DuckDB uses its PARTITION_BY, which loses the order")
    parser.add_argument("--scratch", default="/tmp", help="where the engine keeps its own files")
    parser.add_argument("--set", type=json.loads, default={}, help="a peer's settings")
    args = parser.parse_args()
    sys.exit(make(args) if args.engine == "make" else not measure(args))
