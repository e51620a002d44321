"""Placement groups, through Ray's interface."""

import itertools
import os
import signal

import pytest

import treadle
from drills.repair import drain
from support import MIB, eventually
from support.fleets import connected_fleet
from support.processes import driver
from support.tasks import Keeper, echo
from treadle.exceptions import ActorPlacementGroupRemoved, RayActorError, TaskPlacementGroupRemoved
from treadle.util import (
    get_current_placement_group,
    get_placement_group,
    placement_group,
    placement_group_table,
    remove_placement_group,
)
from treadle.util.placement_group import PlacementGroup
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

pytestmark = pytest.mark.treadle_only("these use Treadle's own clusters, and `why`")

CPU, NODE = {"CPU": 1}, {"CPU": 2}


@treadle.remote
def call(function):
    return function()


def inside(remote, group, index=-1, captures=None, **options):
    return remote.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group, index, captures), **options)


def here():
    return treadle.get_runtime_context().get_node_id()


def nodes_of(group):
    assert treadle.get(group.ready()) == group
    return list(placement_group_table(group)["bundles_to_node_id"].values())


def state_of(group):
    return placement_group_table(group)["state"]


def free_cpus():
    return treadle.available_resources().get("CPU", 0)


class TestOnThreeNodes:
    @pytest.fixture(autouse=True)
    def _job_that_leaves_nothing_reserved(self, cluster):
        for rack in "abb":
            cluster.add_node(num_cpus=2, num_gpus=2, labels={"rack": rack})
        cluster.wait_for_nodes()
        cluster.connect()
        eventually(lambda: free_cpus() == 6)
        yield
        for hex_id in placement_group_table():
            remove_placement_group(PlacementGroup(treadle.PlacementGroupID.from_hex(hex_id)))
        eventually(lambda: free_cpus() == treadle.available_resources().get("GPU") == 6)

    @pytest.mark.parametrize(
        ("strategy", "bundles", "used"),
        [
            ("PACK", 2, 1),
            ("PACK", 4, 2),
            ("STRICT_PACK", 2, 1),
            ("SPREAD", 2, 2),
            ("SPREAD", 4, 3),
            ("STRICT_SPREAD", 3, 3),
        ],
    )
    def test_each_strategy_places_its_bundles_and_tasks_run_in_theirs(self, strategy, bundles, used):
        group = placement_group([CPU] * bundles, strategy)
        assert treadle.get([inside(call, group, it).remote(here) for it in range(bundles)]) == nodes_of(group)
        assert len(set(nodes_of(group))) == used
        eventually(lambda: free_cpus() == 6 - bundles)

    def test_labels_domains_and_unlike_bundles(self):
        nodes = {node["NodeID"]: node["Labels"]["rack"] for node in treadle.nodes()}

        def racks(*arguments, **keywords):
            group = placement_group(*arguments, **keywords)
            found = [nodes[node] for node in nodes_of(group)]
            remove_placement_group(group)
            return "".join(found)

        assert racks([CPU] * 3, "STRICT_SPREAD", bundle_label_selector=[{}, {"rack": "b"}, {"rack": "!a"}]) == "abb"
        assert racks([CPU] * 3, topology_strategy={"rack": "STRICT_PACK"}) == "bbb"
        assert len(racks([{"CPU": cpus} for cpus in (1, 0.8, 0.6, 0.6, 0.6, 0.4, 2)])) == 7
        assert sorted(racks([{"GPU": 0.6}] * 6)) == list("aabbbb")

    def test_a_group_has_all_its_bundles_or_none_and_why_says_what_it_lacks(self):
        first = placement_group([NODE])
        assert first.wait(60)
        second, never = placement_group([NODE] * 3), placement_group([CPU] * 4, "STRICT_SPREAD")
        waiting = inside(echo, second).remote(1)
        assert not second.wait(0.3)
        eventually(lambda: free_cpus() == 4)
        assert "CPU=6 are free at the same time" in treadle.why(waiting)
        assert "even idle nodes could not" in treadle.why(never.ready())
        remove_placement_group(first)
        assert treadle.get(waiting) == 1
        assert [state_of(it) for it in (first, second, never)] == ["REMOVED", "CREATED", "PENDING"]
        outside = echo.remote(2)
        assert not treadle.wait([outside], timeout=0.3)[0]
        remove_placement_group(second)
        assert treadle.get(outside) == 2

    def test_gangs_that_each_need_the_whole_cluster_all_finish(self, tmp_path):
        def rank(folder):
            (folder / str(os.getpid())).touch()
            return eventually(lambda: len(list(folder.iterdir())) == 6, 120)

        @treadle.remote(num_cpus=0)
        def train(folder):
            folder.mkdir()
            group = placement_group([CPU] * 6)
            met = treadle.get([inside(call, group).remote(lambda: rank(folder)) for _ in range(6)])
            remove_placement_group(group)
            return all(met)

        assert all(treadle.get([train.remote(tmp_path / str(it)) for it in range(4)]))

    def test_streams_of_small_groups_and_tasks_do_not_starve_a_large_group(self, tmp_path):
        def until_stopped():
            return itertools.takewhile(lambda _: not (tmp_path / "stop").exists(), itertools.count())

        def keep_one_bundle():
            held = placement_group([CPU])
            for _ in until_stopped():
                following = placement_group([CPU])
                following.wait(0.05)
                remove_placement_group(held)
                held = following
                (tmp_path / "began").touch()

        def keep_every_cpu():
            refs = [echo.remote(0) for _ in range(200)]
            for _ in until_stopped():
                treadle.get(refs.pop(0))
                refs.append(echo.remote(0))

        streams = [call.options(num_cpus=0).remote(it) for it in (keep_one_bundle, keep_every_cpu)]
        eventually((tmp_path / "began").exists)
        large = placement_group([NODE] * 3)
        treadle.get(large.ready())
        (tmp_path / "stop").touch()
        remove_placement_group(large)
        treadle.get(streams)

    def test_a_bundle_has_gpus_of_its_own_and_runs_no_more_than_fits(self, gate):
        group = placement_group([{"CPU": 1, "GPU": 1}] * 2, "STRICT_PACK")
        ids = treadle.get([inside(call, group, it, num_gpus=1).remote(treadle.get_gpu_ids) for it in (0, 1, 1)])
        assert ids[0] != ids[1] == ids[2]
        held = inside(call, group, 0).remote(gate.hold)
        gate.wait_for()
        queued = inside(echo, group, 0).remote(1)
        assert treadle.get(inside(echo, group).remote(2)) == 2
        assert not treadle.wait([queued], timeout=0.3)[0]
        gate.open()
        assert treadle.get([held, queued])[1] == 1

    @pytest.mark.parametrize("captures", [False, True])
    def test_children_are_captured_only_on_request_and_may_opt_out(self, captures):
        def family():
            grandchild = lambda: treadle.get(call.remote(get_current_placement_group))  # noqa: E731
            children = [
                call.remote(grandchild),
                Keeper.remote().call.remote(lambda _: get_current_placement_group()),
                inside(call, None).remote(get_current_placement_group),
                call.options(placement_group=None).remote(get_current_placement_group),
            ]
            return [get_current_placement_group(), *treadle.get(children)]

        group = placement_group([CPU])
        expected = [group, *[group if captures else None] * 2, None, None]
        assert treadle.get(inside(call, group, captures=captures).remote(family)) == expected
        assert (
            treadle.get(inside(Keeper, group, captures=captures).remote().call.remote(lambda _: family())) == expected
        )
        assert treadle.get([call.remote(get_current_placement_group) for _ in range(10)]) == [None] * 10

    def test_removal_ends_what_runs_and_what_waits_but_not_what_was_saved(self, gate):
        group = placement_group([CPU, CPU])
        actor = inside(Keeper, group, 0, num_cpus=1, max_restarts=-1).remote()
        [saved] = treadle.get(actor.call.remote(lambda _: [treadle.put("saved")]))
        running = inside(call, group, 1).remote(gate.hold)
        gate.wait_for()
        queued, unborn = inside(echo, group).remote(1), inside(Keeper, group, num_cpus=1).remote()
        treadle.get(call.remote(lambda: remove_placement_group(group)))
        for ref in (running, queued, inside(echo, group).remote(1), group.ready()):
            with pytest.raises(TaskPlacementGroupRemoved):
                treadle.get(ref)
        with pytest.raises(ActorPlacementGroupRemoved):
            treadle.get(unborn.pid.remote())
        with pytest.raises(RayActorError, match="placement group"):
            treadle.get(actor.pid.remote())
        assert treadle.get(saved) == "saved"

    def test_names_are_shared_by_the_job_and_a_group_ends_with_its_creator(self):
        creator = Keeper.remote()
        group = treadle.get(creator.call.remote(lambda _: placement_group([CPU], name="ours")))
        assert treadle.get(call.remote(lambda: get_placement_group("ours").bundle_specs)) == [CPU]
        with pytest.raises(ValueError, match="already exists"):
            placement_group([CPU], name="ours")
        assert placement_group_table()[group.id.hex()]["name"] == "ours"
        assert treadle.get(echo.options(placement_group=group, placement_group_bundle_index=0).remote(1)) == 1
        os.kill(treadle.get(creator.pid.remote()), signal.SIGKILL)
        eventually(lambda: state_of(group) == "REMOVED" and free_cpus() == 6)
        with pytest.raises(ValueError, match="Failed to look up"):
            get_placement_group("ours")

    def test_bad_arguments_are_refused_at_once(self):
        for bundles in (
            [],
            [{}],
            [{"CPU": 0}],
            [{"CPU": -1}],
            [{"CPU": "1"}],
            [{"GPU": 1.5}],
            CPU,
            [CPU] * 5000,
            [{"CPU": float("nan")}],
            [{"CPU": 1e30}],
        ):
            with pytest.raises(ValueError, match=r"undles|PU"):
                placement_group(bundles)
        with pytest.raises(ValueError, match="Invalid placement group strategy"):
            placement_group([CPU], "TIGHT")
        with pytest.raises(ValueError, match="must be None or 'detached'"):
            placement_group([CPU], lifetime="long")
        group = placement_group([CPU, NODE])
        with pytest.raises(ValueError, match="index 2 is invalid"):
            inside(echo, group, 2).remote(1)
        with pytest.raises(ValueError, match="cannot fit"):
            inside(echo, group, 0, num_cpus=2).remote(1)


@pytest.mark.parametrize("is_drained", [False, True])
def test_a_lost_bundle_is_placed_again_and_its_actor_follows(is_drained):
    with connected_fleet(1) as fleet:
        hosts = fleet.start(3, resources="slot=1")
        group = placement_group([{"slot": 1}] * 2)
        options = {"num_cpus": 0, "resources": {"slot": 1}, "max_restarts": 1, "max_task_retries": -1}
        actors = [inside(Keeper, group, it, **options).remote() for it in range(2)]
        where = lambda: treadle.get([actor.call.remote(lambda _: here()) for actor in actors])  # noqa: E731
        before = where()
        [doomed] = [node for node in hosts if node.node_id == before[0]]
        if is_drained:
            assert drain(doomed, "--timeout=1").returncode == 0
        else:
            fleet.kill(doomed)
        after = where()
        assert after == nodes_of(group)
        assert after[0] not in before
        assert after[1] == before[1]


def test_a_group_that_has_lost_its_node_goes_before_one_that_has_only_waited():
    with connected_fleet(1) as fleet:
        [doomed] = fleet.start(resources="slot=1")
        first = treadle.get(placement_group([{"slot": 1}]).ready())
        second = placement_group([{"slot": 1}])
        assert not second.wait(1)
        fleet.kill(doomed)
        eventually(lambda: state_of(first) == "RESCHEDULING")
        fleet.start(resources="slot=1")
        eventually(lambda: "CREATED" in (state_of(first), state_of(second)))
        assert state_of(second) == "PENDING"


def test_six_sixths_fit_in_one_and_a_decimal_amount_is_exact():
    treadle.init(num_cpus=1, num_gpus=1, resources={"decimal": 0.57}, object_store_memory=100 * MIB)
    assert treadle.cluster_resources()["decimal"] == 0.57
    assert placement_group([{"CPU": 1 / 6, "GPU": 1 / 6}] * 6).wait(30)


def test_a_lost_result_is_computed_again_after_its_group_was_removed():
    with connected_fleet(1) as fleet:
        [doomed] = fleet.start(resources="slot=1")
        group = placement_group([{"slot": 1, "CPU": 1}])
        ref = inside(call, group, copies=1).remote(lambda: bytes(MIB))
        treadle.wait([ref], fetch_local=False)
        remove_placement_group(group)
        fleet.kill(doomed)
        assert treadle.get(ref) == bytes(MIB)


def test_one_jobs_queue_of_groups_does_not_keep_another_jobs_group_waiting():
    program = """
treadle.init({address!r})
groups = [treadle.util.placement_group([{{"CPU": 2}}]) for _ in range(20)]
say(groups[0].wait(60))
while groups[0].wait(600):
    treadle.util.remove_placement_group(groups.pop(0))
    groups.append(treadle.util.placement_group([{{"CPU": 2}}]))
"""
    with connected_fleet(1, cpus=2) as fleet, driver(program.format(address=fleet.members[0].address)) as other:
        other.hear()
        assert treadle.get([echo.options(num_cpus=2).remote(it) for it in range(20)]) == list(range(20))
        treadle.get(placement_group([NODE]).ready())
