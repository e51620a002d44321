"""Workloads whose results are more than bytes: whole streams, tables, and files that tasks write.

The files are in the history's folder, so these workloads need a folder that every host shares.
"""

import contextlib
import os
import shutil
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import treadle
from check import client, recorder, tables
from check.client import SMALL, STORED, Named, PlannedError
from check.workloads import STOPPING, after_a_rest, revisit

# By then an attempt that the longest pause held up has woken.
_READ_BACK_S = 50
_FILES, _LINES = 3, 5
_PARTITIONS, _ROWS = 3, 20_000


@treadle.remote(num_cpus=0, scheduling_strategy="SPREAD")
def _draw_items(names: list[str], size: int) -> Iterator[Any]:
    run = recorder.unique()
    recorder.note("started", names=names)
    for name in names:
        time.sleep(0.3)
        [value] = client.make([name], size, run)
        recorder.note("yielded", name=name, digest=client.digest(value), run=run)
        yield value


def varying_stream(name: str, rng: Random) -> None:
    """Reads a generator whose items differ from run to run. They must all come from one run."""
    names = [f"{name}/{index}" for index in range(10)]
    recorder.note("declare", names=names, pure=False, streamed=True, varies=True)
    items = _draw_items.remote(names, rng.choice([SMALL, STORED]))
    all(client.get([item]) for item in client.items_of(items, names, after_a_rest))


@treadle.remote(num_cpus=0, scheduling_strategy="SPREAD")
def _yield_and_end(names: list[str], size: int, raises: bool) -> Iterator[Any]:
    for name in names:
        yield client.make([name], size, "")[0]
    if raises:
        raise PlannedError(names[0])
    time.sleep(3)


def ended_stream(name: str, rng: Random) -> None:
    """Reads a generator's items only after it has raised an exception or been cancelled."""
    names, raises = [f"{name}/{index}" for index in range(3)], rng.random() < 0.5
    recorder.note("declare", names=names, pure=False, streamed=True)
    items: Any = _yield_and_end.remote(names, rng.choice([SMALL, STORED]), raises)
    taken = [] if raises else list(client.items_of(items, names, after_a_rest))
    if not raises:
        treadle.cancel(items)
    with contextlib.suppress(treadle.exceptions.ObjectLostError):
        treadle.wait([items.completed()], timeout=5)
    all(client.get([item]) for item in (client.items_of(items, names, after_a_rest) if raises else taken))


@treadle.remote(scheduling_strategy="SPREAD")
def _return_table(name: str) -> Any:
    recorder.note("started", names=[name])
    drawn = tables.draw(name)
    recorder.note("made", digests={name: client.digest(drawn)})
    return drawn


def table(name: str, _rng: Random) -> None:
    """Has a task return a table, which the driver and another task read."""
    recorder.note("declare", names=[name], pure=True)
    drawn = [Named(name, _return_table.remote(name))]
    client.get(drawn)
    client.get(client.submit([f"{name}/reader"], SMALL, drawn))
    STOPPING.wait(0.7)


@treadle.remote(scheduling_strategy="SPREAD")
def _partition_table(seed: str, names: list[str]) -> Any:
    recorder.note("started", names=names)
    drawn = tables.draw_frame(seed)
    cut = treadle.tables.by_row(drawn, Random(names[0]).choices(range(len(names)), k=len(drawn)), len(names))
    recorder.note("made", digests=dict(zip(names, map(client.digest, cut), strict=True)))
    return cut


@treadle.remote(scheduling_strategy="SPREAD")
def _read_partition(name: str, given: list[str], whole: Any, batches: Iterator[Any], *pieces: Any) -> Any:
    recorder.note("started", names=[name], digests=dict(zip(given, map(client.digest, pieces), strict=True)))
    # The partition is small enough to be one batch.
    seen = [client.digest(each) for each in (whole, *batches)]
    client.compare("a merged partition", name, [client.digest(tables.concat(pieces))] * 2, seen)
    return client.make([name], SMALL, "")[0]


def table_shuffle(name: str, rng: Random) -> None:
    """Shuffles with `treadle.tables`. Each reducer is given its pieces merged, in batches and one by one."""
    shuffle = treadle.tables.Shuffle[Any](_PARTITIONS)
    maps = [[f"{name}/map{row}.{column}" for column in range(_PARTITIONS)] for row in range(2)]
    for names in maps:
        recorder.note("declare", names=names, pure=True)
        shuffle.map(_partition_table, name, names)
    for column, partition in enumerate(shuffle):
        reducer, given = f"{name}/reduce{column}", [names[column] for names in maps]
        recorder.note("declare", names=[reducer], pure=True, inputs=given)
        forms = treadle.tables.merged(partition), treadle.tables.batches(partition)
        client.get([Named(reducer, _read_partition.remote(reducer, given, *forms, *partition))])
        client.get([rng.choice(list(map(Named, given, partition)))])
    STOPPING.wait(0.7)


def _path_of(name: str) -> Path:
    folder = Path(os.environ[recorder.FOLDER_VARIABLE], "files")
    folder.mkdir(exist_ok=True)
    return folder / name.replace("/", "-")


@treadle.remote(num_cpus=0, scheduling_strategy="SPREAD", idempotent=False)
def _write(name: str) -> Any:
    """Writes the same bytes in every run, so that the file is whole whenever every run has reached its end."""
    recorder.note("started", names=[name])
    time.sleep(0.7)
    with _path_of(name).open("wb", buffering=0) as file:
        for _ in range(_LINES):
            time.sleep(0.1)
            file.write(f"{name}\n".encode())
    return client.make([name], SMALL, "")[0]


def files(name: str, _rng: Random) -> None:
    """Has tasks write files, and reads them back when every attempt that was superseded has had time to wake."""

    def write(turn: int) -> Callable[[], None]:
        names = [f"{name}/{turn}.{index}" for index in range(_FILES)]
        for each in names:
            recorder.note("declare", names=[each], pure=True)
        tasks = [Named(each, _write.remote(each)) for each in names]
        return partial(_read_back, [task.name for task in tasks if client.get([task])])

    revisit(write, every_s=0.1, after_s=_READ_BACK_S)


def _read_back(names: list[str]) -> None:
    for name in names:
        path = _path_of(name)
        recorder.note("file", name=name, is_whole=path.read_text() == f"{name}\n" * _LINES)
        path.unlink()


def _partition(number: int) -> Any:
    import pandas as pd

    time.sleep(0.5)
    return pd.DataFrame({"id": range(number * _ROWS, (number + 1) * _ROWS)})


def dask_files(name: str, _rng: Random) -> None:
    """Has Dask write CSV files. Once its writer has returned, they must keep every row, whatever happens later."""
    import dask.dataframe as dd

    from treadle.util.dask import enable_dask_on_treadle

    enable_dask_on_treadle()
    frame = dd.from_map(_partition, range(_PARTITIONS), meta={"id": "int64"})

    def write(turn: int) -> Callable[[], None]:
        title = f"{name}/{turn}"
        try:
            frame.to_csv(str(_path_of(title) / "*.csv"), index=False, header=False)
        except treadle.exceptions.RayError:  # Only the other workloads record enough for an error to be judged.
            return partial(shutil.rmtree, _path_of(title), ignore_errors=True)
        return partial(_count_rows, title)

    revisit(write, every_s=0.5, after_s=_READ_BACK_S)


def _count_rows(name: str) -> None:
    folder = _path_of(name)
    rows = [path.read_bytes().count(b"\n") for path in folder.glob("[0-9]*.csv")]
    client.compare("the rows that Dask wrote", name, [_ROWS] * _PARTITIONS, rows)
    shutil.rmtree(folder, ignore_errors=True)
