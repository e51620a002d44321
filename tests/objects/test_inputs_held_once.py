"""A worker holds a long list of inputs once, and a node admits tasks by the real size of their inputs."""

import mmap
import os
import random
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually

if ON_RAY:
    pytest.skip("treadle_only: measures Treadle's own workers", allow_module_level=True)

from support.fleets import connected_fleet
from support.processes import page_faults

MAPS, PIECES, PIECE_BYTES = 20, 100, 100 * KIB
KINDS = {
    "bytes": lambda n: bytes([n]) * PIECE_BYTES,
    "array": lambda n: np.full(PIECE_BYTES, n, np.uint8),
    "array in a tuple": lambda n: (np.full(PIECE_BYTES, n, np.uint8),),
    "pickle": lambda n: (bytes([n]) * PIECE_BYTES,),
}


def memory(field, pid="self"):
    return int(Path(f"/proc/{pid}/status").read_text().partition(field + ":")[2].split()[0]) * KIB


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


def test_a_long_output_is_never_held_twice_even_with_a_large_piece_in_it():
    @treadle.remote(num_returns=1001)
    def produce():
        return [os.getpid(), memory("VmRSS"), b"!" * 3 * MIB, *(KINDS["bytes"](n % 256) for n in range(998))]

    with connected_fleet(1, cpus=1):
        pid, size_at_start, *pieces = treadle.get(produce.remote())
        assert pieces == [b"!" * 3 * MIB, *(KINDS["bytes"](n % 256) for n in range(998))]
        assert memory("VmHWM", pid) - size_at_start < sum(map(len, pieces)) + 32 * MIB


def test_reducers_reuse_each_others_pages_and_an_idle_worker_gives_them_back():
    @treadle.remote
    def reduce(*pieces):
        return os.getpid(), sum(piece[-1] for piece in pieces)

    with connected_fleet(1, cpus=1):
        refs = [ref for _ in range(5) for ref in make.remote("bytes")]
        pid, total = treadle.get(reduce.remote(*refs))
        faults = []
        for _ in range(5):
            before = page_faults(pid)
            assert treadle.get(reduce.remote(*refs)) == (pid, total) and total == 5 * sum(range(PIECES))
            faults.append(page_faults(pid) - before)
        assert min(faults) * mmap.PAGESIZE < 4 * MIB
        eventually(lambda: psutil.Process(pid).memory_info().rss < memory("VmHWM", pid) - 40 * MIB)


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


def use_and_free_memory():
    before = memory("RssAnon")
    assert len([b"x" * (PIECE_BYTES + n) for n in range(500)]) == 500
    return os.getpid(), before


def keeps_little(pid, before):
    return memory("RssAnon", pid) < before + 20 * MIB


def test_only_a_task_that_holds_a_whole_cpu_keeps_its_freed_heap(gate):
    """A core may have any number of the others."""

    @treadle.remote
    class Actor:
        def work(self):
            return keeps_little(*use_and_free_memory())

    @treadle.remote
    def parent():
        usage = use_and_free_memory()
        treadle.wait([treadle.remote(num_cpus=0)(lambda: gate.hold()).remote()], timeout=0.3)
        return keeps_little(*usage)

    with connected_fleet(1, cpus=1):
        for threads in (1, 2):
            actor = Actor.options(max_concurrency=threads).remote()
            assert treadle.get(actor.work.remote())
        assert treadle.get(treadle.remote(num_cpus=0.1)(lambda: keeps_little(*use_and_free_memory())).remote())
        assert treadle.get(parent.remote())
        gate.open()
