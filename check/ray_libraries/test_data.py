"""Ray Data gives the rows that pandas gives, and what its scheduler is told of blocks and actors is true."""

import contextlib
import os
import re
import shutil
import signal
from pathlib import Path
from typing import Any, cast

import numpy as np
import pandas as pd
import psutil
import pyarrow as pa
import pytest
import ray
import ray.data
from ray.core.generated.gcs_pb2 import ActorTableData
from ray.data._internal.datasource.parquet_datasink import ParquetDatasink
from ray.data._internal.execution.block_ref_counter import BlockRefCounter
from ray.data._internal.stats import get_or_create_stats_actor
from ray.util.metrics import Gauge

from support import eventually
from support.metrics import metrics_urls, scrape, spilled_bytes
from support.signals import Gate, Log
from support.tasks import Keeper, after
from treadle._output.folder import hidden_path_in
from treadle._output.staging import Batch
from treadle.cluster_utils import Cluster
from treadle.exceptions import UnsupportedError

ROWS, MIB = 40_000, 1 << 20


def assert_same_rows(found: Any, expected: Any, key: str) -> None:
    found, expected = (it[list(expected)].sort_values(key, ignore_index=True) for it in (found, expected))
    pd.testing.assert_frame_equal(found, expected, check_dtype=False)


@pytest.mark.parametrize("nodes", [pytest.param(1, marks=pytest.mark.short), 4])
def test_a_pipeline_agrees_with_pandas(cluster: Cluster, nodes: int, tmp_path: Path) -> None:
    class Tax:
        def __call__(self, batch: Any) -> Any:
            return batch | {"cents": batch["cents"] + 7}

    random = np.random.default_rng()
    orders = pd.DataFrame({"id": random.permutation(ROWS), "buyer": random.zipf(1.2, ROWS) % 500})
    orders["cents"] = random.integers(10_000, size=ROWS)
    buyers = pd.DataFrame({"buyer": np.arange(500), "town": random.integers(9, size=500)})
    (tmp_path / "orders").mkdir()
    for file in range(4):
        orders[file::4].to_parquet(tmp_path / f"orders/{file}.parquet", index=False)
    for _ in range(nodes):
        cluster.add_node(num_cpus=4 // nodes)
    ray.init(cluster.address)
    ray.data.DataContext.get_current().default_hash_shuffle_parallelism = 4

    joined = (
        ray.data.read_parquet(tmp_path / "orders")
        .map_batches(lambda batch: batch | {"cents": batch["cents"] * 2})
        .repartition(4)
        .map_batches(Tax, compute=ray.data.ActorPoolStrategy(size=2))
        .join(ray.data.from_pandas(buyers), "inner", on=("buyer",), num_partitions=4)
        .random_shuffle()
        .materialize()
    )
    expected = orders.assign(cents=orders["cents"] * 2 + 7).merge(buyers)
    sums = expected.groupby("town", as_index=False)["cents"].sum().rename(columns={"cents": "sum(cents)"})
    assert_same_rows(joined.groupby("town").sum("cents").to_pandas(), sums, "town")
    batches = [batch["id"] for batch in joined.sort("id").iter_batches(batch_size=1000)]
    assert np.array_equal(batches, np.arange(ROWS).reshape(-1, 1000))
    joined.write_parquet(str(tmp_path / "output"))
    assert_same_rows(pd.read_parquet(tmp_path / "output"), expected, "id")

    assert not any("_raylet" in mapping.path for mapping in psutil.Process().memory_maps())


@pytest.mark.usefixtures("job")
def test_an_error_in_a_users_function_reaches_the_driver() -> None:
    with pytest.raises(ray.exceptions.UserCodeException, match="ZeroDivisionError"):
        ray.data.range(10).map(lambda row: {"id": 1 // (int(row["id"]) - 5)}).take_all()


@pytest.mark.usefixtures("job")
def test_blocks_have_their_sizes_and_their_holders() -> None:
    [block] = ray.data.range(MIB, override_num_blocks=1).to_arrow_refs()
    place = ray.experimental.get_object_locations([block])[block]
    assert 8 * MIB <= place["object_size"] < 9 * MIB
    assert len(set(place["node_ids"]) & {node["NodeID"] for node in ray.nodes()}) == 2


@pytest.mark.usefixtures("job")
def test_a_block_counts_against_its_producer_until_its_last_reader_has_ended(gate: Gate) -> None:
    def usage() -> Any:
        ray._private.worker.global_worker.core_worker.report_freed_objects()
        return counter.get_object_store_memory_usage("producer")

    counter, block = BlockRefCounter(), ray.remote(lambda: bytes(MIB)).remote()
    counter.on_block_produced(block, MIB, "producer")
    reader = after.remote(gate, block)
    del block
    gate.wait_for()
    assert usage() == MIB
    gate.open()
    assert len(ray.get(reader)) == MIB
    eventually(lambda: usage() == 0)


def test_a_stream_that_is_far_larger_than_the_store_is_not_spilled(cluster: Cluster) -> None:
    cluster.add_node(num_cpus=2, object_store_memory=512 * MIB)
    ray.init(cluster.address)
    blocks = ray.data.range(256 * MIB, override_num_blocks=512).iter_batches(batch_size=None)
    assert sum(len(block["id"]) for block in blocks if spilled_bytes() == 0) == 256 * MIB


@pytest.mark.usefixtures("job")
def test_an_actors_state_follows_its_life(gate: Gate, tmp_path: Path) -> None:
    restart = Gate(tmp_path / "restart")

    class Held:
        def __init__(self) -> None:
            (restart if ray.get_runtime_context().was_current_actor_reconstructed else gate).hold()

    actor = ray.remote(max_restarts=1)(Held).remote()
    [pid] = gate.wait_for()
    steps: list[tuple[Any, str]] = [
        (lambda: None, "PENDING_CREATION"),
        (gate.open, "ALIVE"),
        (lambda: os.kill(pid, signal.SIGKILL), "RESTARTING"),
        (restart.open, "ALIVE"),
        (lambda: ray.kill(actor), "DEAD"),
    ]
    for act, state in steps:
        act()
        eventually(lambda: ActorTableData.ActorState.Name(actor._get_local_state()) == state)  # noqa: B023


@pytest.mark.usefixtures("job")
def test_a_librarys_detached_actor_outlives_the_worker_that_asked_for_it_but_a_programs_is_refused() -> None:
    creator = cast(Any, Keeper).remote()
    actor_id = ray.get(creator.call.remote(lambda _: get_or_create_stats_actor()._actor_id))
    ray.kill(creator)
    eventually(lambda: creator._get_local_state() == ActorTableData.DEAD)
    actor = get_or_create_stats_actor()
    assert actor._actor_id == actor_id and ray.get(actor.__ray_ready__.remote())
    with pytest.raises(NotImplementedError, match="detached"):
        ray.remote(lifetime="detached")(Gate)


@pytest.mark.usefixtures("job")
def test_tasks_read_a_streaming_split() -> None:
    def read(part: Any) -> list[int]:
        return [row["id"] for row in part.iter_rows()]

    parts = ray.data.range(1000).streaming_split(2, equal=True)
    first, second = ray.get([ray.remote(read).remote(part) for part in parts])
    assert len(first) == len(second) and sorted(first + second) == list(range(1000))


@pytest.mark.usefixtures("job")
def test_files_appear_only_when_the_whole_write_has_succeeded(
    tmp_path: Path, log: Log, monkeypatch: pytest.MonkeyPatch
) -> None:
    def note_staged(files: Any, *contents: Any) -> Batch:
        assert files
        log.add()
        return Batch(files, *contents)

    def fail_after_the_others(row: Any) -> Any:
        if row["id"] == 3:
            eventually(lambda: len(log.lines()) == 3)
            raise ZeroDivisionError
        return row

    monkeypatch.setattr("treadle._as_ray.data.writers.Batch", note_staged)
    rows = ray.data.range(4, override_num_blocks=4).map(lambda row: row | {"odd": row["id"] % 2})
    with pytest.raises(ray.exceptions.UserCodeException, match="ZeroDivisionError"):
        rows.map(fail_after_the_others).write_parquet(str(tmp_path))
    assert os.listdir(tmp_path) == [log.path.name]
    for mode, count in [("append", 4), ("append", 8), ("ignore", 8), ("overwrite", 4)]:
        rows.write_parquet(str(tmp_path / "output"), partition_cols=["odd"], mode=mode)
        assert len(pd.read_parquet(tmp_path / "output")) == count
        assert sorted(os.listdir(tmp_path / "output")) == ["odd=0", "odd=1"]


@pytest.mark.usefixtures("job")
@pytest.mark.short
def test_an_unstaged_write_that_is_retried_has_each_row_once_however_it_is_partitioned(tmp_path: Path) -> None:
    class DiesOnce(ParquetDatasink):  # type: ignore[misc]
        def write(self, *arguments: Any) -> None:
            super().write(*arguments)
            with contextlib.suppress(FileExistsError):
                (tmp_path / "died").touch(exist_ok=False)
                os._exit(1)

    rows = ray.data.range(100, override_num_blocks=4).map(lambda row: row | {"loader": os.getpid()})
    rows.write_datasink(DiesOnce(str(tmp_path / "output"), partition_cols=["loader"]))
    assert sorted(pd.read_parquet(tmp_path / "output")["id"]) == list(range(100))

    (tmp_path / "died").unlink()
    fewer_next_time = ray.data.range(4, override_num_blocks=1).filter(
        lambda row: row["id"] or not (tmp_path / "died").exists()
    )
    fewer_next_time.write_datasink(DiesOnce(str(tmp_path / "split"), max_rows_per_file=1))
    assert pd.read_parquet(tmp_path / "split")["id"].is_unique


@pytest.mark.usefixtures("job")
@pytest.mark.parametrize("kind", ["parquet", "json"])
def test_what_a_killed_write_had_staged_is_not_read(kind: str, tmp_path: Path) -> None:
    getattr(ray.data.range(10), f"write_{kind}")(day := str(tmp_path / "day=1"))
    shutil.copytree(day, hidden_path_in(day))
    assert len(getattr(ray.data, f"read_{kind}")(str(tmp_path)).take_all()) == 10


@pytest.mark.short
@pytest.mark.usefixtures("job")
@pytest.mark.parametrize("is_on_disk", [False, True])
def test_keys_that_would_part_are_refused_until_they_are_cast(
    is_on_disk: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def counts(rows: Any) -> list[tuple[int, int]]:
        return sorted((it["key"], it["count()"]) for it in rows.groupby("key", num_partitions=5).count().take_all())

    context = ray.data.DataContext.get_current()
    monkeypatch.setattr(context, "shuffle_input_batch_bytes", 0)  # Each block has a map, as on a node of its own.
    monkeypatch.setattr(context, "use_disk_based_hash_shuffle", is_on_disk)
    rows = ray.data.from_arrow([pa.table({"key": [1, 2, 3]}), pa.table({"key": [1.0, 2.0, 3.0]})])
    with pytest.raises(UnsupportedError, match="'key' is double or int64"):
        counts(rows)
    schema = pa.schema({"key": pa.float64()})
    assert counts(rows.map_batches(lambda table: table.cast(schema), batch_format="pyarrow")) == [
        (1, 2),
        (2, 2),
        (3, 2),
    ]


@pytest.mark.short
@pytest.mark.usefixtures("job")
@pytest.mark.parametrize("is_on_disk", [False, True])
def test_a_join_is_refused_only_if_its_sides_would_part_equal_keys(
    is_on_disk: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def joined(left: Any, right: Any) -> int:
        sides = [ray.data.from_arrow(pa.table({name: it})) for name, it in (("key", left), ("id", right))]
        rows = sides[0].join(sides[1], "inner", num_partitions=7, on=("key",), right_on=("id",))
        return int(rows.map_batches(lambda batch: batch).materialize().count())

    monkeypatch.setattr(ray.data.DataContext.get_current(), "use_disk_based_hash_shuffle", is_on_disk)
    narrow, cents = pa.array([-1, None, 1, 2], pa.int32()), pa.decimal128(9, 2)
    assert joined(narrow, [1, 2, 1 << 40]) == 2
    with pytest.raises(UnsupportedError, match="'key' is int32 or int64"):
        joined(narrow, [-1, 1, 2])
    assert joined(narrow.cast(pa.int64()), [-1, 1, 2]) == 3
    with pytest.raises(UnsupportedError, match="'key' is decimal128"):
        joined(pa.array([0, 1, 0], pa.decimal128(5, 0)), pa.array([0, 1, 0], cents))


@pytest.mark.short
@pytest.mark.usefixtures("job")
def test_a_large_shuffle_takes_a_column_that_some_blocks_lack_the_values_of() -> None:
    keys = np.arange(3 * MIB) % 3
    blocks = [pa.table({"key": keys, "note": it}) for it in (keys, keys, pa.nulls(len(keys)), pa.nulls(len(keys)))]
    assert ray.data.from_arrow(blocks).repartition(4, keys=["key"]).materialize().count() == 4 * len(keys)


@pytest.mark.usefixtures("job")
def test_a_large_sort_keeps_every_row() -> None:
    rows = ray.data.range(16 * MIB, override_num_blocks=32).sort("id", descending=True)
    ids = np.concatenate([batch["id"] for batch in rows.iter_batches(batch_size=None)])
    assert np.array_equal(ids[::-1], np.arange(16 * MIB))


@pytest.mark.usefixtures("job")
def test_workers_are_forked_from_a_process_that_has_imported_data() -> None:
    def look(_row: Any) -> Any:
        return {"has_protobuf": any("_upb" in it.path for it in psutil.Process(os.getppid()).memory_maps())}

    assert ray.data.range(1).map(look).take_all() == [{"has_protobuf": True}]


@pytest.mark.parametrize("is_asked_for", [pytest.param(False, marks=pytest.mark.short), True])
def test_datas_metrics_are_served_only_on_request(cluster: Cluster, is_asked_for: bool) -> None:
    def secret_merger(row: Any) -> Any:
        Gauge("in_a_function").set(1)
        return row

    def series() -> list[str]:
        return [name for name in scrape(metrics_urls()[0]) if not name.startswith("treadle_")]

    cluster.add_node(num_cpus=1)
    variables = {"TREADLE_LIBRARY_METRICS": "1"} if is_asked_for else {}
    ray.init(cluster.address, runtime_env={"env_vars": variables})
    ray.data.range(1).map(secret_merger).take_all()
    Gauge("in_the_driver").set(1)
    eventually(lambda: sum(name.startswith("ray_in_") for name in series()) == 2)
    if is_asked_for:
        for recorded_by_driver_or_actor in ("ray_data_cpu_budget", "ray_data_output_rows"):
            pattern = re.compile(f"{recorded_by_driver_or_actor}.*secret_merger")
            eventually(lambda: any(map(pattern.match, series())))  # noqa: B023
    else:
        assert len(series()) == 2
