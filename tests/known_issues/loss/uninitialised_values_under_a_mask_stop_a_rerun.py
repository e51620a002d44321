# shows: sometimes
"""A task takes the quantiles of a nullable column by group, and one group has only missing values. pandas leaves
uninitialised memory under that group's mask. The two nodes that hold the result are killed.

Promise 7 of docs/promises.md says that Treadle computes again whatever can be computed again. But the values under a
mask are stored, since pandas' results depend on them, so the rerun has other bytes and is refused. With --control the
task takes the medians, under whose mask pandas writes.
"""

import os
import sys
import time
import traceback

import numpy as np
import pandas as pd

import treadle
from faultkit import Fleet
from treadle.exceptions import ObjectLostError

CONTROL = "--control" in sys.argv
PADDING_BYTES = 300_000


@treadle.remote
def summarise():
    groups = pd.Series([1, None, None, 0, None, 1, 1], dtype="Int64").groupby([0, 0, 1, 2, 2, 3, 3])
    # This stands for what earlier tasks have left in the worker's freed memory.
    leftovers = [np.frombuffer(os.urandom(size), np.uint8).copy() for size in range(8, 128, 8) for _ in range(9)]
    del leftovers
    return groups.median() if CONTROL else groups.quantile(0.5), bytes(PADDING_BYTES)


def run(fleet):
    (home,) = fleet.start(1, cpus=0)
    nodes = [home, *fleet.start(3)]
    treadle.init(home.address)
    ref = summarise.remote()
    assert treadle.wait([ref], timeout=60)[0]
    holders = [node for node in nodes if node.metrics()["store_memory_bytes"] >= PADDING_BYTES]
    assert len(holders) == 2
    fleet.kill(*holders)
    deadline = time.monotonic() + 40
    while True:
        try:
            assert treadle.get(ref, timeout=40)[0].tolist() == [1, pd.NA, 0, 1]
            return 0, "ok: it was computed again"
        except ObjectLostError as error:
            if error.is_final or time.monotonic() > deadline:
                return 1, f"BUG: the result was not computed again: {error}"
            time.sleep(1)


if __name__ == "__main__":
    code, line = 2, "the set-up failed"
    try:
        with Fleet(cpus=2, object_store_memory="64MiB") as fleet:
            try:
                code, line = run(fleet)
            finally:
                treadle.shutdown()
    except Exception:
        traceback.print_exc()
    print(line, flush=True)
    os._exit(code)
