"""An object that is known to be saved is found ready on the spot, with no question to its owner or to a node."""

import os
import signal

import pytest

import treadle
from support import KIB, ON_RAY
from support.processes import freeze
from support.tasks import Keeper, echo

if ON_RAY:
    pytest.skip("treadle_only: this pauses Treadle's own nodes", allow_module_level=True)

from drills.waiters import pinned
from support.fleets import connected_fleet


def count_ready(refs):
    return len(treadle.wait(refs, num_returns=len(refs), timeout=0)[0])


def test_an_owner_finds_its_saved_objects_ready_while_its_only_node_is_paused():
    with connected_fleet(1) as fleet:
        refs = [echo.remote(bytes(size)) for size in (100, 300 * KIB)]
        treadle.wait(refs, num_returns=len(refs))
        fleet.members[0].freeze()
        assert count_ready(refs) == len(refs)
        fleet.members[0].thaw()


def test_a_ref_that_was_passed_on_when_it_was_saved_is_ready_at_once_while_its_owner_is_paused():
    def pass_on_saved(kept):
        refs = [treadle.put(bytes(100)), treadle.put(bytes(300 * KIB)), echo.remote(bytes(300 * KIB))]
        treadle.wait(refs, num_returns=len(refs))
        treadle.get(kept[0].add.remote(refs))
        return os.getpid()

    with connected_fleet(2) as fleet:
        borrower = pinned(Keeper, fleet.members[0]).remote()
        owner = pinned(Keeper, fleet.members[1]).remote(borrower)
        pid = treadle.get(owner.call.remote(pass_on_saved))
        freeze(pid)
        ready = treadle.get(borrower.call.remote(lambda kept: count_ready(kept[0])))
        os.kill(pid, signal.SIGCONT)
        assert ready == 3
