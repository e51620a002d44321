"""A worker is judged by its node's reports, and those get past any backlog on the link to that node."""

import os

import pytest

import treadle
from support import ON_RAY
from support.tasks import after

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from drills.waiters import pinned
from support.fleets import connected_fleet


@treadle.remote
class Helper:
    def make(self, size):
        return os.urandom(size)

    def submit(self, task, *arguments):
        return [task.remote(*arguments)]


def test_an_owner_is_not_given_up_on_while_small_results_of_another_actor_fill_its_nodes_link(gate):
    with connected_fleet(2, networked=True, cpus=2) as fleet:
        home, slow = fleet.members
        busy, owner = pinned(Helper, slow).remote(), pinned(Helper, slow).remote()
        _, (ref,) = treadle.get([busy.make.remote(0), owner.submit.remote(pinned(after, home), gate, "finished")])
        gate.wait_for()
        assert not treadle.wait([ref], timeout=0.1)[0]
        fleet.network.throttle(slow.host, mbit_s=1)
        backlog = [busy.make.remote(10_000) for _ in range(400)]
        assert not treadle.wait([ref], timeout=18)[0]
        assert fleet.total("peers_given_up_total", [home]) == 0
        fleet.network.unthrottle(slow.host)
        gate.open()
        assert treadle.get([ref, *backlog])[0] == "finished"
