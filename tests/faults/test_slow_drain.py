"""A drain has no time limit while its copies move."""

import os

import pytest

import treadle
from support import MIB, ON_RAY

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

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
