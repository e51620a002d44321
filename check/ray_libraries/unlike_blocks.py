"""Runs queries on generated blocks whose types, nulls and columns differ, and prints each outcome as a line of JSON.

    unlike_blocks.py LIBRARY ENGINE FIRST_SEED LAST_SEED

ENGINE is `own` for the library's own engine, or a number of Treadle's nodes. An outcome is the sorted rows, or the name
of an error. Ray looks for outside hosts, so run this only where loopback is the only network.
"""

import contextlib
import json
import logging
import os
import random
import sys
import tempfile
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import pyarrow as pa
import pyarrow.parquet

Queries = Iterator[tuple[str, Callable[[], Any]]]

# The types that a key has in the blocks of one table. "null" is a block in which the key is always missing.
KEY_TYPES = [
    ("int64", "double"),
    ("int64", "int64"),
    ("int32", "int64"),
    ("int64", "null"),
    ("float", "double"),
    ("string", "large_string"),
    ("string", "null"),
    ("string", "dictionary"),
    ("int8", "int64"),
    ("timestamp[s]", "timestamp[ms]"),
]
VALUE_TYPES = [("int64", "int64"), ("int64", "null"), ("int64", "double")]
BLOCKS, PARTITIONS = 4, 7


def column(numbers: list[int | None], kind: str) -> Any:
    if kind == "null":
        return pa.nulls(len(numbers))
    plain = pa.array(numbers, pa.int64())
    if kind == "dictionary":
        return plain.cast(pa.string()).dictionary_encode()
    return (plain.cast("timestamp[s]") if "timestamp" in kind else plain).cast(kind)


def blocks_of(seed: int) -> list[Any]:
    chance, blocks = random.Random(seed), []
    keys, values = KEY_TYPES[seed % len(KEY_TYPES)], VALUE_TYPES[seed % len(VALUE_TYPES)]
    numbers: list[int | None] = [*range(chance.choice([0, -3]), 6), *[None] * chance.randrange(2)]
    has_extra, first = chance.random() < 0.3, chance.randrange(2)
    for at in range(BLOCKS):
        rows = chance.choice([0, 1, 40]) if at == 2 else 40
        block = {
            "key": column(chance.choices(numbers, k=rows), keys[(at + first) % 2]),
            "value": column(chance.choices(numbers, k=rows), values[at // 2]),
            "row": column([100 * at + it for it in range(rows)], "int64"),
        }
        blocks.append(pa.table(block | ({"extra": block["row"]} if has_extra and at % 2 else {})))
    return blocks


def ray_data(blocks: list[Any], _folder: str) -> Queries:
    import ray.data

    def size(group: Any) -> Any:
        return pa.table({"first": [min(group["row"].to_pylist())], "rows": [len(group)]})

    def grouped() -> Any:
        return ray.data.from_arrow(blocks).groupby("key", num_partitions=PARTITIONS)

    def joined() -> Any:
        other = ray.data.from_arrow(blocks[0].select(["key", "row"]).rename_columns(["key", "other"]))
        return ray.data.from_arrow(blocks).join(other, "inner", num_partitions=PARTITIONS, on=("key",))

    logging.getLogger("ray.data").setLevel(logging.CRITICAL)
    context = ray.data.DataContext.get_current()
    context.enable_progress_bars = False
    # Data gives each node's blocks to one map. With no batches, each block has a map, as if it had a node of its own.
    for mode, batch_bytes in ("batched", 1 << 30), ("apart", 0), ("on disk", 0):
        context.shuffle_input_batch_bytes, context.use_disk_based_hash_shuffle = batch_bytes, mode == "on disk"
        yield f"{mode} count", lambda: grouped().count().take_all()
        yield f"{mode} groups", lambda: grouped().map_groups(size, batch_format="pyarrow").take_all()
        yield f"{mode} sum", lambda: grouped().sum("value").take_all()
        yield f"{mode} join", lambda: joined().select_columns(["row", "other"]).take_all()
        yield f"{mode} sort", lambda: ray.data.from_arrow(blocks).sort("row").take_all()


def daft(blocks: list[Any], folder: str) -> Queries:
    import daft

    def frame() -> Any:
        return daft.read_parquet(_saved(blocks, folder))

    daft.set_execution_config(broadcast_join_size_bytes_threshold=0, scan_tasks_min_size_bytes=1)
    yield "count", lambda: frame().groupby("key").agg(daft.col("row").count()).to_pylist()
    yield "sum", lambda: frame().groupby("key").agg(daft.col("value").sum()).to_pylist()
    yield "distinct", lambda: frame().select("key").distinct().to_pylist()
    yield "join", lambda: frame().join(frame().where(daft.col("row") % 100 < 3), on="key").to_pylist()
    yield "sort", lambda: frame().sort("row").to_pylist()


def dask(blocks: list[Any], _folder: str) -> Queries:
    import dask.dataframe

    def frame() -> Any:
        frames = [it.to_pandas() for it in blocks]
        return dask.dataframe.from_map(lambda it: it, frames, meta=frames[0][:0], enforce_metadata=False)

    def rows(found: Any) -> Any:
        return found.compute().reset_index().to_dict("records")

    yield "count", lambda: rows(frame().groupby("key", observed=True).row.count(split_out=3))
    yield "sum", lambda: rows(frame().groupby("key", observed=True).value.sum(split_out=3))
    yield "distinct", lambda: rows(frame().drop_duplicates("key", split_out=3).key.count().to_series())
    yield "join", lambda: frame().merge(frame(), on="key", broadcast=False).compute().to_dict("records")
    yield "sort", lambda: rows(frame().sort_values("row"))


def modin(blocks: list[Any], _folder: str) -> Queries:
    import modin.config
    import modin.pandas

    def frame(tables: list[Any] = blocks) -> Any:
        return modin.pandas.concat([modin.pandas.DataFrame(it.to_pandas()) for it in tables], ignore_index=True)

    def rows(found: Any) -> Any:
        return found.reset_index()._to_pandas().to_dict("records")

    modin.config.NPartitions.put(BLOCKS)
    modin.config.MinRowPartitionSize.put(8)
    yield "count", lambda: rows(frame().groupby("key", observed=True).row.count())
    yield "sum", lambda: rows(frame().groupby("key", observed=True).value.sum())
    yield "distinct", lambda: rows(frame().drop_duplicates("key"))
    yield "join", lambda: rows(frame().merge(frame()[::20], on="key"))
    # On any engine, Modin's sort fails by the chance of its samples if a column is categorical in only some blocks.
    yield "sort", lambda: rows(frame(list(map(_decoded, blocks))).sort_values("row"))


def _saved(blocks: list[Any], folder: str) -> list[str]:
    paths = [f"{folder}/{at}.parquet" for at in range(len(blocks))]
    for block, path in zip(blocks, paths, strict=True):
        pyarrow.parquet.write_table(block, path)
    return paths


def start_own(library: str) -> None:
    if library == "ray_data":
        import ray

        os.environ.update(RAY_kill_idle_workers_interval_ms="0")  # Each new worker spends seconds importing Data.
        ray.init(num_cpus=2, include_dashboard=False, _node_ip_address="127.0.0.1", object_store_memory=500 << 20)
    elif library == "dask":
        import dask

        dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"})
    os.environ.update(MODIN_ENGINE="python", DAFT_RUNNER="native")


def start_treadle(library: str, nodes: int, stack: contextlib.ExitStack) -> None:
    import treadle
    from treadle.cluster_utils import Cluster

    treadle.install_as_ray()
    stack.callback((cluster := Cluster()).shutdown)
    for _ in range(nodes):
        cluster.add_node(num_cpus=2, object_store_memory=200 << 20)
    cluster.wait_for_nodes()
    os.environ.update(MODIN_ENGINE="ray", DAFT_RUNNER="ray")
    stack.enter_context(treadle.init(cluster.address))
    if library == "dask":
        from treadle.util.dask import enable_dask_on_treadle

        stack.enter_context(enable_dask_on_treadle())


def outcome_of(query: Callable[[], Any]) -> list[str] | str:
    """1 and 1.0 are the same answer, as are a missing value and a missing column."""

    def text(value: Any) -> str:
        return str(int(value) if isinstance(value, float) and value.is_integer() else value)

    try:
        rows = query()
    except Exception as error:
        print(f"{type(error).__name__}: {str(error)[-300:]}", file=sys.stderr)
        return type(error).__name__
    cells = ([(str(name), text(it)) for name, it in row.items()] for row in rows)
    return sorted(str(sorted(it for it in row if it[1] not in ("None", "nan", "NaT", "<NA>"))) for row in cells)


def main() -> None:
    library, engine, first, last = sys.argv[1:5]
    warnings.simplefilter("ignore")
    with contextlib.ExitStack() as stack:
        start_own(library) if engine == "own" else start_treadle(library, int(engine), stack)
        for seed in range(int(first), int(last) + 1):
            blocks, folder = blocks_of(seed), stack.enter_context(tempfile.TemporaryDirectory())
            # The same rows in blocks of one schema give the right answers.
            whole = pa.concat_tables(map(_decoded, blocks), promote_options="permissive")
            alike = [whole.slice(at, 40) for at in range(0, 40 * BLOCKS, 40)]
            for name, tables in ("unlike", blocks), *([("alike", alike)] if engine == "own" else []):
                for query_name, query in globals()[library](tables, folder):
                    if name == "alike" and query_name.startswith(("apart", "on disk")):
                        continue
                    print("\noutcome:", json.dumps([name, f"{seed} {query_name}", outcome_of(query)]), flush=True)


def _decoded(block: Any) -> Any:
    key = block["key"]
    return block.set_column(0, "key", key.cast(key.type.value_type)) if pa.types.is_dictionary(key.type) else block


if __name__ == "__main__":
    main()
