"""Lost pieces are cut again, with the same bytes, by a worker that has another history."""

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import treadle
from support import ON_RAY, eventually

if ON_RAY:
    pytest.skip("treadle_only: Ray has no such module", allow_module_level=True)

from drills.waiters import PROMISE_S
from support.fleets import connected_fleet
from treadle import tables

ROWS, PARTITIONS = 60_000, 4


def test_lost_pieces_are_cut_again():
    def split(library, seed):
        numbers = np.random.default_rng(seed).integers(1000, size=ROWS)
        towns = [f"town {number % 20}" for number in numbers]
        frame = pd.DataFrame({"key": pd.array(numbers, "Int64"), "name": [f"customer number {it}" for it in numbers]})
        frame = frame.mask(frame["key"] < 50).assign(at=pd.to_datetime(numbers, utc=True), town=pd.Categorical(towns))
        return tables.by_key(
            {"pandas": pd.DataFrame, "polars": pl.from_pandas, "pyarrow": pa.table}[library](frame), "key", PARTITIONS
        )

    with connected_fleet(1) as fleet:
        [node] = fleet.start(cpus=1, resources="maps=1")
        eventually(lambda: len(treadle.nodes()) == 2)
        there = treadle.remote(resources={"maps": 1}, copies=1)(split)
        shuffles = {library: tables.Shuffle(PARTITIONS) for library in ("pandas", "polars", "pyarrow")}
        for library, shuffle in shuffles.items():
            for seed in (1, 2):
                shuffle.map(there, library, seed)
            treadle.wait(list(shuffle[0]), num_returns=2, fetch_local=False)
        assert node.metrics()["stored_parts"] == 2 * len(shuffles)
        fleet.kill(node)
        fleet.start(cpus=1, resources="maps=1")
        count = treadle.remote(lambda table: len(table))
        for shuffle in shuffles.values():
            counts = [count.remote(tables.merged(partition[1:])) for partition in shuffle]
            assert sum(treadle.get(counts, timeout=2 * PROMISE_S)) == ROWS
