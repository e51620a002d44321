"""Shuffles tables of the shapes that `tables.py` lacks, as slices and by `treadle.tables`.

    python bench/table_shapes.py                                  every shape, library and way
    python bench/table_shapes.py wide nested --frames polars

Prints a line of JSON for each. The floor is one map's slicing and joining of its own pieces, times the maps for each
core. Every reducer's rows are counted and summed, and the totals are checked.
"""

import os

os.environ["POLARS_MAX_THREADS"] = os.environ["OMP_NUM_THREADS"] = "1"

import argparse
import itertools
import json
import time
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa

import treadle
from treadle import tables

SHAPES = ("plain", "wide", "strings", "nested", "dates", "categories", "many_categories", "mostly_empty")
FRAMES, WAYS = ("arrow", "polars", "pandas"), ("slices", "tables")
CORES = len(os.sched_getaffinity(0))


def columns_of(shape: str, rows: int) -> list[Any]:
    rng = np.random.default_rng(rows)
    numbers = pa.array(rng.integers(1 << 40, size=rows))
    words = numbers.cast(pa.string())
    match shape:
        case "wide":
            return [numbers, rng.random(rows), numbers, words] * 25
        case "strings":
            return [words] * 8
        case "nested":
            offsets = np.sort(rng.integers(rows, size=rows + 1, dtype=np.int32))
            return [pa.ListArray.from_arrays(offsets, numbers), pa.StructArray.from_arrays([numbers, words], "ab")]
        case "dates":
            return [pa.array(rng.integers(9000, size=rows, dtype=np.int32)).cast(pa.date32()), rng.random(rows) < 0.5]
        case "categories" | "many_categories":
            count = 20 if shape == "categories" else 5000
            return [pa.DictionaryArray.from_arrays(rng.integers(count, size=rows), pa.arange(0, count).cast("string"))]
    return [numbers, words]


def make(shape: str, frames: str, size: int) -> tuple[Any, list[int]]:
    counts = np.where(np.arange(size) % 50, 0, 40) if shape == "mostly_empty" else np.full(size, 40)
    rows = int(counts.sum())
    table = pa.table({"row": np.arange(rows)} | {f"c{at}": it for at, it in enumerate(columns_of(shape, rows))})
    if frames != "arrow":
        table = pl.from_arrow(table) if frames == "polars" else table.to_pandas(use_threads=False)
    return table, [0, *counts.cumsum().tolist()]


def split(shape: str, frames: str, size: int, way: str) -> Any:
    table, bounds = make(shape, frames, size)
    if way == "tables":
        return tables.by_bounds(table, bounds)
    return [table[start:end] for start, end in itertools.pairwise(bounds)]


def join(frames: str, *pieces: Any) -> tuple[int, int]:
    if frames == "arrow":
        table = pa.concat_tables(pieces).combine_chunks()
    else:
        table = pl.concat(pieces, rechunk=True) if frames == "polars" else pd.concat(pieces)
    return len(table), int(table["row"].to_numpy().sum())


def measure(shape: str, frames: str, size: int, way: str) -> dict[str, Any]:
    started = time.process_time()
    share = join(frames, *split(shape, frames, size, "slices"))
    floor, started = (time.process_time() - started) * size / CORES, time.perf_counter()
    mapper, reducer = treadle.remote(num_returns=size)(split), treadle.remote(join)
    columns = zip(*(mapper.remote(shape, frames, size, way) for _ in range(size)), strict=True)
    found = treadle.get([reducer.remote(frames, *([tables.merged(it)] if way == "tables" else it)) for it in columns])
    wall = time.perf_counter() - started
    assert np.sum(found, axis=0).tolist() == [size * it for it in share]
    figures = {"wall_s": round(wall, 2), "floor_s": round(floor, 2), "times_floor": round(wall / floor, 1)}
    return {"shape": shape, "frames": frames, "way": way, **figures}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shapes", nargs="*", default=SHAPES, help=", ".join(SHAPES))
    parser.add_argument("--frames", nargs="+", choices=FRAMES, default=FRAMES)
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    parser.add_argument("--size", type=int, default=200, help="the number of maps, and of reduces")
    args = parser.parse_args()
    treadle.init()
    for frames, way in itertools.product(args.frames, args.ways):
        measure("plain", frames, 8 * CORES, way)  # Start the workers, and import their libraries, before the clock.
    for shape, frames, way in itertools.product(args.shapes, args.frames, args.ways):
        print(json.dumps(measure(shape, frames, args.size, way)), flush=True)


if __name__ == "__main__":
    main()
