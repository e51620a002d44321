"""A task that dies after it has yielded some blocks is retried, whichever of Data's operators made those blocks."""

import os
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

import fsspec
import numpy as np
import pyarrow
import pytest
import ray
import ray.data
from pyarrow import csv, parquet
from ray.data import expressions
from ray.data._internal.execution.interfaces import TaskContext

from support.signals import Gate, Log

pytestmark = pytest.mark.usefixtures("job")

FILES, ROWS = 48, 240_000


def in_files(folder: Path, write: Callable[[Any, Path], None], suffix: str) -> str:
    for number, ids in enumerate(np.split(np.arange(ROWS), FILES)):
        (part := folder / f"part={number}").mkdir(parents=True)
        write(pyarrow.table({"id": ids}), part / f"rows.{suffix}")
    return str(folder)


def numbers() -> Any:
    return ray.data.range(ROWS, override_num_blocks=4)


def shuffling_on_disk(rows: Any) -> Any:
    rows.context.use_disk_based_hash_shuffle = True
    return rows


SOURCES: dict[str, Callable[[Path], Any]] = {
    "parquet": lambda folder: ray.data.read_parquet(in_files(folder, parquet.write_table, "parquet")),
    "csv": lambda folder: ray.data.read_csv(in_files(folder, csv.write_csv, "csv"), override_num_blocks=2),
    "join": lambda _: numbers().join(numbers(), "inner", num_partitions=2),
    "groupby": lambda _: numbers().groupby("id", num_partitions=2).count(),
    "sort": lambda _: numbers().sort("id"),
    "uuid": lambda _: numbers().with_column("drawn", expressions.uuid()),
    "random": lambda _: numbers().with_column("drawn", expressions.random()),
    "disk": lambda _: shuffling_on_disk(numbers()).repartition(2, keys=["id"]),
    "sample": lambda _: numbers().random_sample(0.5),
}


def sorted_ids(rows: Any) -> Any:
    return np.sort(np.concatenate([batch["id"] for batch in rows.iter_batches(batch_size=None)]))


@pytest.mark.parametrize("source", SOURCES)
def test_a_retry_goes_on_where_its_task_died(source: str, tmp_path: Path, log: Log) -> None:
    def die_once(batch: Any) -> Any:
        state = TaskContext.get_current().kwargs
        state["batches"] = state.get("batches", 0) + 1
        if state["batches"] == 8 and log.add() <= 2:
            os._exit(1)
        return batch | {"ballast": np.zeros((len(batch["id"]), 500), np.uint8)}

    rows = SOURCES[source](tmp_path / "input")
    rows.context.target_max_block_size = 1 << 20
    ids = sorted_ids(rows.map_batches(die_once, batch_size=3000))
    assert log.lines()
    if source == "sample":
        assert len(np.unique(ids)) == len(ids) == pytest.approx(ROWS / 2, rel=0.05)
    else:
        assert np.array_equal(ids, np.arange(ROWS))


def test_drawn_columns_differ_between_rows_tasks_and_executions() -> None:
    rows = ray.data.range(100, override_num_blocks=4)
    rows = rows.with_column("uuid", expressions.uuid()).with_column("random", expressions.random())
    twice = rows.take_all() + rows.take_all()
    assert len({row["uuid"] for row in twice}) == len({row["random"] for row in twice}) == 200


@pytest.mark.parametrize("shuffle", [None, "files"])
def test_a_listing_survives_the_death_of_a_reader(shuffle: Any, tmp_path: Path, log: Log) -> None:
    class Deadly(pyarrow.fs.FSSpecHandler):  # type: ignore[misc]
        def open_input_file(self, path: str) -> Any:
            if ray.get_runtime_context().get_actor_id() and "part=4/" in path and log.add() == 1:
                os._exit(1)
            return super().open_input_file(path)

    files = pyarrow.fs.PyFileSystem(Deadly(fsspec.filesystem("file")))
    folder = in_files(tmp_path / "input", parquet.write_table, "parquet")
    assert np.array_equal(sorted_ids(ray.data.read_parquet(folder, filesystem=files, shuffle=shuffle)), np.arange(ROWS))
    assert len(log.lines()) > 1


@pytest.mark.parametrize(("strategy", "step"), [("hash_shuffle", "repartition"), ("sort_shuffle_pull_based", "join")])
def test_no_strategy_doubles_the_rows_of_a_map_that_dies_at_its_end(strategy: str, step: str, log: Log) -> None:
    def arm(batch: Any) -> Any:
        """Both kinds of shuffle build a map's statistics last."""

        def die_once(*args: Any, **kwargs: Any) -> Any:
            if any("shuffle" in frame.name for frame in traceback.extract_stack()) and log.add() == 1:
                os._exit(1)
            return build(*args, **kwargs)

        build, ray.data.block._BlockExecStatsBuilder.build = ray.data.block._BlockExecStatsBuilder.build, die_once
        return batch

    rows = numbers().map_batches(arm, batch_size=None)
    rows.context.shuffle_strategy = strategy
    rows = rows.join(numbers(), "inner", num_partitions=2) if step == "join" else rows.repartition(2, keys=["id"])
    ids = sorted_ids(rows)
    assert log.lines() and len(ids) == ROWS and np.array_equal(ids, np.arange(ROWS))


@pytest.mark.parametrize(
    "block_bytes",
    [None, pytest.param(100_000, marks=pytest.mark.xfail(raises=ray.exceptions.GeneratorDivergedError, strict=True))],
)
def test_a_function_that_is_not_deterministic_is_retried(block_bytes: int | None, log: Log, gate: Gate) -> None:
    """With several blocks for each task, this is a known issue."""

    def stamp(batch: Any) -> Any:
        if batch["id"][-1] == ROWS - 1 and log.add() == 1:
            if block_bytes:
                gate.hold()
            os._exit(1)
        return batch | {"pid": np.full(len(batch["id"]), os.getpid())}

    rows = ray.data.range(ROWS, override_num_blocks=1).materialize().map_batches(stamp, batch_size=10_000)
    rows.context.target_max_block_size = block_bytes
    ids = []
    for batch in rows.iter_batches(batch_size=None):
        gate.open()
        ids.extend(batch["id"])
    assert sorted(ids) == list(range(ROWS))
