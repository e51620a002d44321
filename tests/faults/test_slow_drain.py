"""A drain has no time limit while its copies move."""

import os

import pytest

import treadle
from support import MIB, ON_RAY
from support.needs import need

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from faultkit import Fleet
from support.command import attempt
from support.fleets import connected_fleet


def test_a_drain_waits_for_one_copy_that_takes_over_half_a_minute():
    with connected_fleet(2, networked=True) as fleet:
        leaving = fleet.members[0]
        ref = treadle.put(os.urandom(80 * MIB), copies=1)
        treadle.wait([ref])
        fleet.network.throttle(leaving.host, 20)
        done = attempt("drain", leaving.address, "--timeout=0", f"--address={leaving.address}")
        assert done.returncode == 0, done.stderr
        assert len(treadle.get(ref)) == 80 * MIB


def test_a_drain_fails_if_its_long_copy_is_refused_again_and_again():
    need(disk=True, networked=True)
    with Fleet(networked=True) as fleet:
        [leaving] = fleet.start()
        with treadle.init(leaving.address):
            ref = treadle.put(os.urandom(38 * MIB), copies=1)
            treadle.wait([ref])
            disk = fleet.add_disk(100 * MIB)
            fleet.start(dir=disk.path / "node", object_store_memory="8MiB")
            disk.fill()
            fleet.network.throttle(leaving.host, 20)
            done = attempt("drain", leaving.address, "--timeout=0", f"--address={leaving.address}")
            assert "cannot move" in done.stderr
