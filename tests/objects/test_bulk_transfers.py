"""Long outputs and long lists of inputs cross between a worker and its node intact, whatever else is going on."""

import os
import random
import signal
import threading
import zlib

import numpy as np
import psutil
import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.processes import freeze

if ON_RAY:
    pytest.skip("treadle_only: starts Treadle's own nodes", allow_module_level=True)

from support.fleets import connected_fleet

COUNT = 120
FORMS = [bytes, bytearray, bytes.hex, lambda it: np.frombuffer(it, np.uint8)[: 900 * KIB], lambda it: {"a": it}]


def ragged(seed):
    rng = random.Random(seed)
    sizes = rng.choices([0, 1, 5000, 200 * KIB, MIB - 80, MIB - 79, 3 * MIB], [2, 2, 5, 9, 1, 1, 1], k=COUNT)
    return [rng.choice(FORMS)(rng.randbytes(size)) for size in sizes]


def sums(*values):
    def contents(value):
        return value["a"] if isinstance(value, dict) else value.encode() if isinstance(value, str) else value

    return [(type(value), zlib.crc32(contents(value))) for value in values]


def test_threads_of_one_worker_send_and_receive_ragged_lists_at_once():
    @treadle.remote(max_concurrency=4)
    class Busy:
        @treadle.method(num_returns=COUNT)
        def make(self, seed):
            return ragged(seed)

        def take(self, *values):
            return sums(*values)

        def fetch(self, refs):
            return sums(*treadle.get(refs))

    with connected_fleet(1):
        busy = Busy.remote()
        rows = [busy.make.remote(seed) for seed in range(6)]
        answers = [[busy.take.remote(*row, *row), busy.fetch.remote(row + row)] for row in rows]
        for seed, row in enumerate(rows):
            expected = sums(*ragged(seed))
            assert sums(*treadle.get(row)) == expected
            assert treadle.get(answers[seed]) == [expected * 2] * 2


def test_a_long_output_waits_for_a_paused_node():
    @treadle.remote(num_returns=COUNT, max_retries=0)
    def pause_and_make(node):
        values = ragged(0)
        freeze(node)
        threading.Timer(0.5, os.kill, [node, signal.SIGCONT]).start()
        return values

    with connected_fleet(1) as fleet:
        assert sums(*treadle.get(pause_and_make.remote(fleet.members[0].pid))) == sums(*ragged(0))


def test_a_worker_that_dies_partway_through_its_output_leaves_nothing_of_it(tmp_path):
    @treadle.remote(num_returns=COUNT)
    def make(node):
        values = ragged(int((tmp_path / "tried").exists()))
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").write_text(str(os.getpid()))
            freeze(node)
            threading.Timer(0.5, os._exit, [1]).start()
        return values

    def has_died():
        pid = (tmp_path / "tried").exists() and (tmp_path / "tried").read_text()
        return pid and not psutil.pid_exists(int(pid))

    with connected_fleet(1) as fleet:
        node = fleet.members[0].pid
        refs = make.remote(node)
        try:
            eventually(has_died)
        finally:
            os.kill(node, signal.SIGCONT)
        assert sums(*treadle.get(refs)) == sums(*ragged(1))
