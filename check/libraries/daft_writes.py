"""Makes everyday writes with Daft, and prints what each has left, as JSON.

The arguments are `treadle` or `ray`, the output's folder, and for S3 its endpoint. `daft_writes.json` is what Ray gave.
"""

import importlib
import json
import re
import sys
from collections import Counter
from collections.abc import Callable
from typing import Any

import daft
import fsspec

runtime, root, *endpoint = sys.argv[1:]
if runtime == "treadle":
    importlib.import_module("treadle").install_as_ray()
options = {"_node_ip_address": "127.0.0.1", "include_dashboard": False} if runtime == "ray" else {}
importlib.import_module("ray").init(address="local", num_cpus=2, **options)
daft.set_runner_ray()
fs, _ = fsspec.url_to_fs(root, **{"endpoint_url": endpoint[0]} if endpoint else {})
if endpoint:
    fs.mkdir(root)
    s3 = daft.io.S3Config(endpoint_url=endpoint[0], region_name="us-east-1", key_id="dummy", access_key="dummy")
    daft.set_planning_config(default_io_config=daft.io.IOConfig(s3=s3))

day = daft.col("day")


def rows(count: int = 800) -> Any:
    return daft.range(count, partitions=4).with_column("day", daft.col("id") % 3)


def overwrite(path: str) -> Any:
    rows().write_parquet(path, partition_cols=["day"], write_success_file=True)
    return rows(80).write_parquet(path, write_mode="overwrite")


def overwrite_partitions(path: str) -> Any:
    rows().write_parquet(path, partition_cols=["day"])
    return rows(80).where(day == 1).write_parquet(path, partition_cols=["day"], write_mode="overwrite-partitions")


def overwrite_with_nothing(path: str) -> Any:
    rows().write_parquet(path)
    return rows().where(day < 0).write_parquet(path, write_mode="overwrite")


def overwrite_no_partition(path: str) -> Any:
    rows().write_parquet(path, partition_cols=["day"])
    return rows().where(day < 0).write_parquet(path, partition_cols=["day"], write_mode="overwrite-partitions")


def overwrite_the_source(path: str) -> Any:
    rows().write_parquet(path)
    return daft.read_parquet(path).where(day == 0).write_parquet(path, write_mode="overwrite")


def odd_names(path: str) -> Any:
    frame = daft.from_pydict({"path": list("abcde"), "town": ["a b", "c/d", "é%20", "[*]", None]})
    return frame.into_partitions(2).write_parquet(path, partition_cols=["town"])


WRITES: dict[str, Callable[[str], Any]] = {
    "buckets": lambda path: rows().repartition(16, "id").write_parquet(path, write_success_file=True),
    "csv": lambda path: rows().write_csv(f"{path}/", partition_cols=["day"]),
    "json": lambda path: rows().write_json(path),
    "odd_names": odd_names,
    "overwrite": overwrite,
    "overwrite_no_partition": overwrite_no_partition,
    "overwrite_partitions": overwrite_partitions,
    "overwrite_the_source": overwrite_the_source,
    "overwrite_with_nothing": overwrite_with_nothing,
}


def outcome_of(name: str) -> dict[str, Any]:
    folder = fs._strip_protocol(f"{root}/{name}")

    def patterns(paths: list[str]) -> Counter[str]:
        return Counter(re.sub(r"[0-9a-f-]{36}", "*", path.removeprefix(f"{folder}/")) for path in paths)

    def count_rows(path: str) -> int:
        with fs.open(path) as file:
            if path.endswith(".parquet"):
                return int(importlib.import_module("pyarrow.parquet").read_metadata(file).num_rows)
            return len(file.read().splitlines())

    listed = WRITES[name](f"{root}/{name}").to_pydict()
    fs.invalidate_cache()
    files = fs.find(folder)
    return {
        "columns": list(listed),
        "listed": patterns(listed["path"]),
        "files": patterns(files),
        "rows": sum(map(count_rows, files)),
    }


print(json.dumps({name: outcome_of(name) for name in WRITES}, sort_keys=True))
