"""One bad file puts its whole disk in doubt, and a disk's trouble stays with that disk."""

import random
import shutil

import pytest

import treadle
from support import KIB, MIB, ON_RAY, eventually
from support.needs import need

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet


def value(index, size=128 * KIB):
    return random.Random(index).randbytes(size)


def save(refs):
    treadle.wait(refs, num_returns=len(refs), fetch_local=False)
    return refs


def remove_unread(folder, _refs):
    shutil.rmtree(folder, ignore_errors=True)


def overwrite_and_read_one(folder, refs):
    for file in folder.iterdir():
        with file.open("r+b") as opened:
            opened.write(bytes(file.stat().st_size))
    assert treadle.get(refs[0]) == value(0)


@pytest.mark.parametrize("fault", [remove_unread, overwrite_and_read_one])
def test_all_that_was_on_a_nodes_only_disk_is_copied_again_once_one_file_is_found_bad(fault):
    with Fleet() as fleet:
        [home], [other] = fleet.start(object_store_memory="1MiB"), fleet.start()
        with treadle.init(home.address):
            refs = save([treadle.put(value(index)) for index in range(200)])
            _newer = save([treadle.put(value(index)) for index in range(16)])
            fault(home.folder / "spill", refs)
            eventually(lambda: home.metrics()["corrupt_copies_total"] >= len(refs))
            eventually(lambda: home.metrics()["stored_parts"] == other.metrics()["stored_parts"])
            fleet.kill(other)
            assert treadle.get(refs) == [value(index) for index in range(200)]


def test_freed_files_leave_a_healthy_disk_while_another_is_stalled():
    need(disk=True)
    with Fleet(object_store_memory="1MiB") as fleet:
        good, bad = (fleet.add_disk(50 * MIB) for _ in range(2))
        [node] = fleet.start(dir=[good.path / "node", bad.path / "node"])
        with treadle.init(node.address):
            refs = save([treadle.put(value(index)) for index in range(200)])
            bad.stall()
            try:
                refs.clear()
                eventually(lambda: not any((good.path / "node/spill").iterdir()))
            finally:
                bad.resume()


def test_a_node_starts_although_one_of_its_further_disks_is_full():
    need(disk=True)
    with Fleet(object_store_memory="1MiB") as fleet:
        good, full = (fleet.add_disk(50 * MIB) for _ in range(2))
        full.fill()
        [node] = fleet.start(dir=[good.path / "node", full.path / "node"])
        with treadle.init(node.address):
            refs = save([treadle.put(value(index)) for index in range(40)])
            assert treadle.get(refs) == [value(index) for index in range(40)]


def test_an_object_that_fits_on_no_one_disk_does_not_keep_others_from_being_spilled():
    need(disk=True)
    with Fleet(object_store_memory="64MiB") as fleet:
        [node] = fleet.start(dir=[fleet.add_disk(50 * MIB).path / "node" for _ in range(4)])
        with treadle.init(node.address):
            [large] = save([treadle.put(bytes(48 * MIB))])
            refs = [save([treadle.put(value(index, MIB))])[0] for index in range(50)]
            assert all(treadle.get(ref) == value(index, MIB) for index, ref in enumerate(refs))
            assert len(treadle.get(large)) == 48 * MIB


def test_a_drain_moves_nothing_to_a_node_that_cannot_read_its_disk():
    need(disk=True)
    with Fleet() as fleet:
        disk = fleet.add_disk(50 * MIB)
        [home], [leaving] = fleet.start(), fleet.start(resources="leaving=1")
        [bad] = fleet.start(dir=disk.path / "node", object_store_memory="1MiB", resources="bad=1")
        with treadle.init(home.address):
            make = treadle.remote(copies=1, max_retries=0)(value)
            [spilled] = save([make.options(resources={"bad": 1}).remote(0, 2 * MIB)])
            refs = save([make.options(resources={"leaving": 1}).remote(index, 300 * KIB) for index in range(30)])
            disk.fail_reads()
            with pytest.raises(treadle.exceptions.ObjectLostError):
                treadle.get(spilled, timeout=60)
            leaving.drain()
            assert bad.metrics()["stored_parts"] == 1
            assert treadle.get(refs) == [value(index, 300 * KIB) for index in range(30)]
