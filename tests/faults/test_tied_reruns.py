"""A saved result outlives the node and the placement group that its task, or any of its subtasks, was tied to."""

import pytest

import treadle
from support import KIB, ON_RAY, eventually
from treadle.exceptions import ObjectLostError, TaskUnschedulableError
from treadle.util import get_current_placement_group, placement_group, remove_placement_group
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy, PlacementGroupSchedulingStrategy

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from support.fleets import connected_fleet

VALUE = bytes(300 * KIB)
FAR = {"resources": {"far": 1}, "copies": 1}


@treadle.remote
class Echo:
    def echo(self, value):
        return value


def saved(ref):
    treadle.wait([ref], fetch_local=False)
    return ref


def get_eventually(ref):
    def get():
        try:
            return treadle.get(ref)
        except ObjectLostError as error:
            assert not error.is_final

    return eventually(get, within_s=90)


def by_affinity(node):
    return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=False)}


def by_label(node):
    return {"label_selector": {"ray.io/node-id": node.node_id}}


def inside(group, **options):
    return {"scheduling_strategy": PlacementGroupSchedulingStrategy(group, **options)}


def delegate(options):
    value = treadle.remote(**options)(lambda: VALUE).remote()
    return treadle.get(Echo.options(**options).remote().echo.remote(value))


@pytest.mark.parametrize("tie", [by_affinity, by_label])
def test_a_task_that_was_tied_to_a_restarted_node_is_run_again_and_new_work_still_fails(tie, log):
    def make():
        log.add(treadle.get_runtime_context().get_node_id())
        return VALUE

    with connected_fleet(3) as fleet:
        holder = fleet.members[1]
        tied = treadle.remote(copies=1, **tie(holder))(make)
        refs = [saved(tied.remote()) for _ in range(3)]
        fleet.restart(holder)
        assert get_eventually(refs) == [VALUE] * 3
        assert len(log.lines()) == 6
        with pytest.raises(TaskUnschedulableError):
            treadle.get(tied.remote())


@pytest.mark.parametrize("networked", [False, True], ids=["node", "machine"])
def test_subtasks_and_actors_that_were_tied_to_what_has_been_drained(networked):
    with connected_fleet(2, networked=networked) as fleet:
        leaving, [holder] = fleet.members[1], fleet.start(resources="far=1")
        ref = saved(treadle.remote(**FAR)(delegate).remote(by_affinity(leaving)))
        leaving.drain()
        fleet.restart(holder)
        assert get_eventually(ref) == VALUE


def test_subtasks_and_actors_that_ran_in_a_removed_group():
    def coordinate(group):
        treadle.get(group.ready())
        return delegate({"num_cpus": 1, **inside(group)})

    with connected_fleet(1, cpus=2) as fleet:
        group = treadle.get(placement_group([{"CPU": 2}]).ready())
        [holder] = fleet.start(resources="far=1")
        ref = saved(treadle.remote(**FAR)(coordinate).remote(group))
        remove_placement_group(group)
        fleet.restart(holder)
        assert get_eventually(ref) == VALUE


def test_a_rerun_and_its_captured_child_are_told_of_the_group_that_the_first_run_had():
    def group_id():
        return get_current_placement_group().id.hex()

    def make():
        return group_id(), treadle.get(treadle.remote(group_id).remote()), VALUE

    with connected_fleet(1, cpus=2) as fleet:
        [holder] = fleet.start(resources="far=1")
        group = placement_group([{"CPU": 2, "far": 1}])
        ref = saved(treadle.remote(**FAR, **inside(group, placement_group_capture_child_tasks=True))(make).remote())
        remove_placement_group(group)
        fleet.restart(holder)
        assert get_eventually(ref) == (group.id.hex(), group.id.hex(), VALUE)


def test_a_rerun_does_not_wait_for_ever_for_a_bundle_that_an_actor_has_filled(log):
    with connected_fleet(1, cpus=2) as fleet:
        group = treadle.get(placement_group([{"CPU": 1}]).ready())
        [holder] = fleet.start(resources="far=1")
        prepare = treadle.remote(**inside(group))(lambda: (log.add(), VALUE)[1])
        ref = saved(treadle.remote(**FAR)(lambda data: data).remote(prepare.remote()))
        reader = Echo.options(num_cpus=1, **inside(group)).remote()
        treadle.get(reader.echo.remote(0))
        eventually(lambda: fleet.total("stored_parts") == 1)
        fleet.restart(holder)
        assert get_eventually(reader.echo.remote(ref)) == VALUE
        assert len(log.lines()) == 2
