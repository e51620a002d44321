"""A node's store is a cache in its machine's memory, and gives way to workers and drivers before anything is killed."""

import contextlib
import mmap
import subprocess
import sys
import time

import psutil
import pytest

import treadle
from faultkit import Fleet
from support import KIB, MIB, eventually
from support.control_groups import MemoryGroups
from support.processes import page_faults

pytestmark = [pytest.mark.treadle_only("starts Treadle's own nodes"), pytest.mark.disruptive]

LIMIT = 768 * MIB
MAPS = 280


@treadle.remote(num_returns=4)
def make(n):
    return [bytes([n % 256]) * size for size in (900 * KIB, 900 * KIB, 100, 100)]


@contextlib.contextmanager
def full_store():
    """Yields a node whose store could take most of its memory, and the refs that fill two thirds of it."""
    with MemoryGroups() as groups, Fleet(cpus=1, object_store_memory="640MiB") as fleet:
        with groups.new(LIMIT):
            [node] = fleet.start(1)
        with treadle.init(address=node.address):
            rows = [make.remote(n) for n in range(MAPS)]
            treadle.wait([row[0] for row in rows], num_returns=MAPS, fetch_local=False)
            assert node.metrics()["store_memory_bytes"] > 400 * MIB
            yield node, rows, groups
            assert node.metrics()["workers_killed_for_memory_total"] == 0
        assert groups.kills_by_kernel() == 0


def test_a_reducer_gets_the_room_that_its_inputs_had_in_the_store():
    ends = treadle.remote(lambda *pieces: [piece[-1] for piece in pieces])
    with full_store() as (_, rows, _):
        pieces = [piece for row in rows for piece in row[:2]]
        assert treadle.get(ends.remote(*pieces), timeout=60) == [n % 256 for n in range(MAPS) for _ in range(2)]


def test_a_task_that_grows_gets_the_stores_room():
    @treadle.remote
    def grow():
        return len([time.sleep(0.002) or b"x" * (MIB + n) for n in range(480)])

    with full_store():
        assert treadle.get(grow.remote(), timeout=60) == 480


def test_the_small_inputs_of_a_queued_task_do_not_keep_their_spilled_stripes_in_memory(tmp_path):
    started, queued = tmp_path / "started", tmp_path / "queued"

    @treadle.remote
    def grow():
        started.touch()
        while not queued.exists():
            time.sleep(0.01)
        return len([time.sleep(0.002) or b"x" * (MIB + n) for n in range(480)])

    with full_store() as (node, rows, _):
        grown = grow.remote()
        eventually(started.exists)
        ends = treadle.remote(lambda *pieces: [piece[-1] for piece in pieces]).remote(*(row[2] for row in rows))
        eventually(lambda: node.metrics()["tasks_queued"] == 1)
        queued.touch()
        assert treadle.get([grown, ends], timeout=60) == [480, [n % 256 for n in range(MAPS)]]


def test_an_idle_node_gives_way_to_another_program():
    with full_store() as (node, _, groups):
        before = node.metrics()["store_memory_bytes"]
        program = "import sys; input(); kept = b'x' * (170 << 20); sys.stdin.read()"
        with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, bufsize=0) as other:
            groups.add_to_latest(other.pid)
            other.stdin.write(b"\n")
            eventually(lambda: node.metrics()["store_memory_bytes"] < before)


def test_warm_memory_is_obtained_in_advance_serves_the_first_job_and_gives_way_to_a_task():
    @treadle.remote
    def grow():
        return len([time.sleep(0.002) or b"x" * (MIB + n) for n in range(480)])

    with MemoryGroups() as groups, Fleet(cpus=1, object_store_memory="400MiB", warm_memory="400MiB") as fleet:
        with groups.new(LIMIT):
            [node] = fleet.start(1)
        daemon = psutil.Process(node.pid)
        eventually(lambda: daemon.memory_info().rss > 400 * MIB, within_s=120)
        with treadle.init(address=node.address):
            before = page_faults(node.pid)
            rows = [make.remote(n) for n in range(100)]
            treadle.wait([row[0] for row in rows], num_returns=len(rows), fetch_local=False)
            assert node.metrics()["store_memory_bytes"] > 170 * MIB
            assert page_faults(node.pid) - before < 64 * MIB // mmap.PAGESIZE
            assert treadle.get(grow.remote(), timeout=60) == 480
            assert node.metrics()["workers_killed_for_memory_total"] == 0
        assert groups.kills_by_kernel() == 0


def test_warm_memory_gives_way_to_a_program_or_a_task_that_takes_its_memory_in_one_call():
    take = f"import mmap; mmap.mmap(-1, {560 * MIB}, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE).close()"
    with MemoryGroups() as groups, Fleet(cpus=1, object_store_memory="300MiB", warm_memory="300MiB") as fleet:
        with groups.new(LIMIT):
            [node] = fleet.start(1)

        def wait_until_warm():
            eventually(lambda: psutil.Process(node.pid).memory_info().rss > 300 * MIB, within_s=120)

        wait_until_warm()
        with subprocess.Popen([sys.executable, "-c", f"input(); {take}"], stdin=subprocess.PIPE) as other:
            groups.add_to_latest(other.pid)
            other.communicate(b"\n")
        assert other.returncode == 0
        wait_until_warm()
        with treadle.init(address=node.address):
            treadle.get(treadle.remote(max_retries=0)(lambda: exec(take)).remote(), timeout=60)
        assert groups.kills_by_kernel() == 0
