"""A worker holds a long list of inputs once, and a node admits tasks by the real size of their inputs."""

import random
import time
from pathlib import Path

import numpy as np
import pytest

import treadle
from support import KIB, MIB, ON_RAY

if ON_RAY:
    pytest.skip("treadle_only: measures Treadle's own workers", allow_module_level=True)

from support.fleets import connected_fleet

MAPS, PIECES, PIECE_BYTES = 20, 100, 100 * KIB
KINDS = {
    "bytes": lambda n: bytes([n]) * PIECE_BYTES,
    "array": lambda n: np.full(PIECE_BYTES, n, np.uint8),
    "array in a tuple": lambda n: (np.full(PIECE_BYTES, n, np.uint8),),
    "pickle": lambda n: (bytes([n]) * PIECE_BYTES,),
}


def memory(field):
    return int(Path("/proc/self/status").read_text().partition(field + ":")[2].split()[0]) * KIB


@treadle.remote(num_returns=PIECES)
def make(kind):
    return [KINDS[kind](n) for n in range(PIECES)]


@treadle.remote
class Reducer:
    def __init__(self):
        self.size_at_start = memory("VmRSS")

    def take(self, *pieces):
        ends = [int((piece[0] if isinstance(piece, tuple) else piece)[-1]) for piece in pieces]
        return ends, memory("VmHWM") - self.size_at_start

    def fetch(self, refs):
        return self.take(*treadle.get(refs))


@pytest.mark.parametrize("store", ["1GiB", "64MiB"], ids=["in memory", "partly spilled"])
def test_a_reducer_needs_little_more_memory_than_its_inputs(store):
    with connected_fleet(1, object_store_memory=store):
        for kind in KINDS:
            pairs = [pair for _ in range(MAPS) for pair in enumerate(make.remote(kind))]
            random.Random(0).shuffle(pairs)
            numbers, refs = map(list, zip(*pairs, strict=True))
            reducer = Reducer.remote()
            for ends, peak in treadle.get(reducer.take.remote(*refs)), treadle.get(reducer.fetch.remote(refs)):
                assert ends == numbers
                assert peak <= 1.1 * len(refs) * PIECE_BYTES + 64 * MIB, kind


@pytest.mark.parametrize("maps", [10, 100])
def test_hot_reducers_whose_inputs_exceed_the_store_together_run_one_at_a_time(maps):
    @treadle.remote(num_returns=100)
    def skewed():
        return [bytes(20 * MIB // maps if n < 2 else 1) for n in range(100)]

    @treadle.remote
    def span(*_):
        began = time.monotonic()
        time.sleep(1)
        return began, time.monotonic()

    with connected_fleet(1, cpus=2, object_store_memory="32MiB"):
        rows = [skewed.remote() for _ in range(maps)]
        first, second = sorted(treadle.get([span.remote(*[row[n] for row in rows]) for n in range(2)]))
        assert first[1] <= second[0]
