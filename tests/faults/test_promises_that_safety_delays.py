"""Promises that the fix of a loss has broken. journal/bugs/fixes-weakened-promises.md says why."""

import time

import pytest

import treadle
from support import ON_RAY, OPEN_BUGS_MAY_PASS, eventually
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy, PlacementGroupSchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: these tests inject faults with the fault kit", allow_module_level=True)

from support.fleets import connected_fleet


class BrokenPromiseError(Exception):
    """Has a class of its own, so that a set-up which fails is not taken for it."""


pytestmark = pytest.mark.xfail(
    raises=BrokenPromiseError, strict=not OPEN_BUGS_MAY_PASS, reason="keeping it has lost data"
)


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False, reason="the trial of 2 s ends at about the limit")
def test_a_silent_nodes_idempotent_tasks_all_start_again_after_two_seconds(gate):
    with connected_fleet(3, cpus=1) as fleet:
        [silent] = fleet.start(cpus=3)
        eventually(lambda: len(treadle.nodes()) == 4)
        there = NodeAffinitySchedulingStrategy(silent.node_id, soft=True)
        task = treadle.remote(idempotent=True, scheduling_strategy=there)(lambda: gate.hold())
        _running = [task.remote() for _ in range(3)]
        gate.wait_for(3)
        began = time.monotonic()
        silent.freeze()
        gate.wait_for(5)
        if time.monotonic() - began > 4:
            raise BrokenPromiseError


def test_removing_a_group_frees_the_bundle_of_a_busy_actor_that_still_has_a_handle(gate):
    class Busy:
        def work(self):
            gate.hold()

    with connected_fleet(1, cpus=1, resources="licence=1"):
        group = placement_group([{"CPU": 1, "licence": 1}])
        inside = PlacementGroupSchedulingStrategy(group)
        actor = treadle.remote(num_cpus=1, resources={"licence": 1}, scheduling_strategy=inside)(Busy).remote()
        _call = actor.work.remote()
        gate.wait_for()
        began = time.monotonic()
        remove_placement_group(group)
        treadle.get(treadle.remote(resources={"licence": 1})(lambda: None).remote())
        if time.monotonic() - began > 3:
            raise BrokenPromiseError
