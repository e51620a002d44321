"""Spilling leaves room on its disk for other files, and for other jobs, stays within its limit, and gives room back."""

import contextlib
import os
import shutil
import subprocess
import sys
import time

import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.needs import need
from treadle.exceptions import OutOfDiskError

if ON_RAY:
    pytest.skip("treadle_only: the options are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet
from support.fleets import connected_fleet


def put_until_refused():
    kept = []
    with pytest.raises(OutOfDiskError, match="--spill-limit"):
        for number in range(100):
            kept.append(treadle.put(bytes([number]) * (2 * MIB)))
            treadle.get(kept[-1])
    kept.pop()
    return kept


def has_room(count):
    kept = put_until_refused()
    found = len(kept)
    kept.clear()
    return found >= count


def test_spilling_leaves_a_tenth_of_a_small_disk_free():
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        disk = fleet.add_disk(100 * MIB)
        [node] = fleet.start(dir=disk.path / "node")
        with treadle.init(node.address):
            kept = put_until_refused()
            usage = shutil.disk_usage(disk.path)
            assert usage.total / 10 - MIB < usage.free < usage.total / 4
            assert treadle.get(kept[0]) == bytes(2 * MIB)


def test_a_disk_that_had_less_than_a_tenth_free_takes_spills_and_keeps_a_quarter_of_its_room():
    need(disk=True)
    with Fleet(object_store_memory="8MiB") as fleet:
        disk = fleet.add_disk(300 * MIB)
        with open(disk.path / "others", "wb") as others:
            os.posix_fallocate(others.fileno(), 0, shutil.disk_usage(disk.path).free - 24 * MIB)
        [node] = fleet.start(dir=disk.path / "node")
        with treadle.init(node.address):
            kept = put_until_refused()
            assert node.metrics()["store_spilled_bytes"] >= 12 * MIB
            assert shutil.disk_usage(disk.path).free > 4 * MIB
            assert treadle.get(kept[0]) == bytes(2 * MIB)


def test_spilling_stays_within_its_limit_and_goes_on_once_objects_are_freed():
    with Fleet(object_store_memory="8MiB") as fleet:
        [node] = fleet.start(spill_limit="11MiB")
        with treadle.init(node.address):
            kept = put_until_refused()
            count = len(kept)
            assert 10 * MIB <= node.metrics()["store_spilled_bytes"] <= 11 * MIB
            assert treadle.get(kept) == [bytes([number]) * (2 * MIB) for number in range(count)]
            kept.clear()
            eventually(lambda: has_room(count))


@treadle.remote
class Mapper:
    @treadle.method(num_returns=50)
    def row(self, number):
        return [bytes([number % 256]) * (2 * KIB)] * 50


def add_rows_until_refused(mapper):
    rows = []
    with pytest.raises(OutOfDiskError):
        for number in range(1000):
            row = mapper.row.remote(number)
            treadle.get(row[0], timeout=60)
            rows.append(row)
    return rows


def disk_bytes(folder):
    with contextlib.suppress(FileNotFoundError):
        return sum(file.stat().st_blocks * 512 for file in (folder / "spill").iterdir())
    return disk_bytes(folder)


def test_a_full_disk_does_not_keep_results_that_share_their_blocks_with_others():
    with Fleet(object_store_memory="8MiB") as fleet:
        [node] = fleet.start(spill_limit="24MiB")
        with treadle.init(node.address):
            mapper = Mapper.remote()
            kept = {number: row for number, row in enumerate(add_rows_until_refused(mapper)) if number % 3}
            freed = len(kept) // 2
            assert len(add_rows_until_refused(mapper)) > freed * 3 / 4
            assert treadle.get([row[-1] for row in kept.values()]) == [bytes([it % 256]) * (2 * KIB) for it in kept]


def test_freed_pieces_leave_a_file_system_that_has_no_holes(tmp_path_factory):
    need(disk=True)
    mounted = tmp_path_factory.mktemp("ramfs")
    split = treadle.remote(num_returns=20)(lambda: [bytes([column]) * MIB for column in range(20)])
    with contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-t", "ramfs", "ramfs", mounted], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", mounted], check=True)
        [node] = stack.enter_context(Fleet(object_store_memory="8MiB")).start(dir=mounted / "node")
        with treadle.init(node.address):
            row = split.remote()
            kept = row[7]
            treadle.wait([kept], fetch_local=False)
            assert disk_bytes(node.folder) >= 20 * MIB
            row.clear()
            eventually(lambda: disk_bytes(node.folder) < 2 * MIB)
            assert treadle.get(kept) == bytes([7]) * MIB


@pytest.mark.parametrize("is_ragged", [False, True])
def test_the_pieces_that_have_been_read_leave_the_disks_while_their_stage_still_runs(tmp_path, is_ragged):
    size, gate = 32, tmp_path / "gate"
    wanted = [[row for row in range(size) if row != column or not is_ragged] for column in range(size)]

    @treadle.remote(num_returns=size)
    def split(row):
        return [bytes([row, column]) * (16 * KIB) for column in range(size)]

    @treadle.remote
    def merge(column, *pieces):
        while column == size - 1 and not gate.exists():
            time.sleep(0.05)
        return b"".join(piece[: 4 * KIB] for piece in pieces)

    with Fleet(object_store_memory="16MiB", cpus=2) as fleet:
        nodes = fleet.start(2)
        with treadle.init(nodes[0].address):
            rows = [split.remote(row) for row in range(size)]
            kept = [row[3] for row in rows]
            treadle.wait(kept, num_returns=size, fetch_local=False)
            assert sum(disk_bytes(node.folder) for node in nodes) >= 32 * MIB
            merged = [merge.remote(column, *(rows[row][column] for row in wanted[column])) for column in range(size)]
            rows.clear()
            eventually(lambda: sum(disk_bytes(node.folder) for node in nodes) < 16 * MIB)
            gate.touch()
            for column, ref in enumerate(merged):
                assert treadle.get(ref) == b"".join(bytes([row, column]) * (2 * KIB) for row in wanted[column])
            assert treadle.get(kept) == [bytes([row, 3]) * (16 * KIB) for row in range(size)]


def test_a_job_that_fills_a_node_is_refused_while_another_still_finds_room():
    other_job = """
import sys, treadle
treadle.init(sys.argv[1])
make = treadle.remote(lambda number: bytes([number]) * 2**21)
assert [it[0] for it in treadle.get([make.remote(number) for number in range(3)])] == [0, 1, 2]
"""
    with Fleet(object_store_memory="8MiB") as fleet:
        [node] = fleet.start(spill_limit="150MiB")
        with treadle.init(node.address):
            kept = put_until_refused()
            assert len(kept) >= 70
            subprocess.run([sys.executable, "-c", other_job, node.address], check=True)


def test_a_node_spills_to_each_of_its_folders_and_leaves_the_users_files_there(tmp_path_factory):
    folders = [tmp_path_factory.mktemp("disk") for _ in range(3)]
    (folders[1] / "node.log").touch()
    with Fleet(object_store_memory="8MiB") as fleet:
        [node] = fleet.start(dir=folders)
        with treadle.init(node.address):
            refs = [treadle.put(bytes([number]) * (2 * MIB)) for number in range(12)]
            assert treadle.get(refs) == [bytes([number]) * (2 * MIB) for number in range(12)]
            eventually(lambda: all(map(disk_bytes, folders)))
    assert [[file.name for file in folder.iterdir()] for folder in folders[1:]] == [["node.log"], []]


def fill_the_disks():
    fillers = []
    with pytest.raises(OutOfDiskError):
        while True:
            fillers.append(treadle.put(bytes(2 * MIB)))
            treadle.get(fillers[-1])
    return fillers


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_task_is_not_repeated_because_the_disks_are_full_for_a_few_seconds(log, nodes):
    with connected_fleet(nodes, object_store_memory="8MiB", spill_limit="16MiB"):
        fillers = fill_the_disks()
        result = treadle.remote(lambda: log.add("ran") and bytes(6 * MIB)).remote()
        assert not treadle.wait([result], timeout=2)[0]
        del fillers
        assert len(treadle.get(result)) == 6 * MIB and log.lines() == ["ran"]


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_task_is_not_repeated_because_the_disks_stay_full(log, nodes):
    def make(name, **options):
        return treadle.remote(**options)(lambda: log.add(name) and bytes(6 * MIB)).remote()

    with connected_fleet(nodes, object_store_memory="8MiB", spill_limit="16MiB"):
        fillers = fill_the_disks()
        for name, options in [("first", {}), ("endless", {"max_retries": -1}), ("idempotent", {"idempotent": True})]:
            with pytest.raises(OutOfDiskError, match="Drop refs"):
                treadle.get(make(name, **options))
        del fillers
        eventually(takes_a_large_put, 30)
        assert len(treadle.get(make("with room"))) == 6 * MIB
        assert log.lines() == ["first", "endless", "idempotent", "with room"]


def takes_a_large_put():
    with contextlib.suppress(OutOfDiskError):
        return treadle.get(treadle.put(bytes(6 * MIB)))
