"""Spilling leaves room on its disk for other files, and stays within the limit that the node was given."""

import os
import shutil

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.needs import need
from treadle.exceptions import OutOfDiskError

if ON_RAY:
    pytest.skip("treadle_only: the options are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet


def put_until_refused():
    kept = []
    with pytest.raises(OutOfDiskError, match="--spill-limit"):
        for number in range(100):
            kept.append(treadle.put(bytes([number]) * (2 * MIB)))
            treadle.get(kept[-1])
    kept.pop()
    return kept


def has_room_for(count):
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
            eventually(lambda: has_room_for(count))
