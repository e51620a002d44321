"""Promises that the fix of a loss has broken. journal/bugs/fixes-weakened-promises.md says why."""

import time

import pytest

import treadle
from support import ON_RAY, OPEN_BUGS_MAY_PASS
from treadle.util import placement_group, remove_placement_group
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: these tests inject faults with the fault kit", allow_module_level=True)

from support.fleets import connected_fleet


class BrokenPromiseError(Exception):
    """Has a class of its own, so that a set-up which fails is not taken for it."""


pytestmark = pytest.mark.xfail(
    raises=BrokenPromiseError, strict=not OPEN_BUGS_MAY_PASS, reason="keeping it has lost data"
)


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
