"""A drain does not wait for work that has yet to start and that nobody has a ref to. The driver takes it over."""

import os

import pytest

import treadle
from drills.repair import drain
from drills.waiters import pinned
from support import MIB
from support.fleets import connected_fleet
from support.tasks import Keeper

pytestmark = pytest.mark.treadle_only("Treadle's own command")


def test_tasks_that_only_a_drained_node_could_run_are_run_by_its_successor(gate, log):
    @treadle.remote(resources={"card": 1})
    def first(large, small, inside):
        gate.hold()
        return len(large), small, treadle.get(inside[0])

    def submit(_):
        made = first.remote(treadle.put(os.urandom(MIB)), treadle.put("small"), [treadle.put("inside")])
        treadle.remote(resources={"card": 1})(lambda value: log.add(value)).remote(made)

    with connected_fleet(1) as fleet:
        [leaving] = fleet.start(resources="card=1")
        parent = pinned(Keeper, leaving).remote()
        treadle.get(parent.call.remote(submit))
        gate.wait_for()
        assert drain(leaving, "--timeout=0").returncode == 0
        gate.open()
        fleet.start(resources="card=1")
        assert log.wait_for(1) == [str((MIB, "small", "inside"))]


def test_calls_to_an_actor_that_has_not_started_outlive_their_drained_caller_and_keep_their_order(log):
    def submit(items):
        items.append(Keeper.options(resources={"card": 1}).remote("first"))
        for number in range(3):
            items[0].add.remote(number)
        items[0].call.remote(log.add)

    with connected_fleet(2) as fleet:
        parent = pinned(Keeper, fleet.members[1]).remote()
        treadle.get(parent.call.remote(submit))
        assert drain(fleet.members[1], "--timeout=0").returncode == 0
        fleet.start(resources="card=1")
        assert log.wait_for(1) == [str(["first", 0, 1, 2])]
        # The actor has no handle left, so it ends, and frees the card.
        assert treadle.get(treadle.remote(resources={"card": 1})(lambda: 7).remote()) == 7
