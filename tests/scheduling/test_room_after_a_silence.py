"""Work does not wait for ever for room that a halted process, or its own group's actor, has."""

import pytest

import treadle
from support import eventually
from support.fleets import connected_fleet
from support.tasks import Keeper, echo
from treadle.util import placement_group, placement_group_table
from treadle.util.scheduling_strategies import PlacementGroupSchedulingStrategy

pytestmark = pytest.mark.treadle_only("this is Treadle's handling of silence")


def employ(items):
    """Creates an actor that takes a licence, and whose process will stay for a task that never ends."""
    items.append(Keeper.options(resources={"licence": 1}).remote())
    leave = items[0].call.remote(lambda _: [echo.options(resources={"absent": 1}).remote(1)])
    node = items[0].call.remote(lambda _: treadle.get_runtime_context().get_node_id())
    return treadle.get([node, leave])


def test_a_task_that_has_gone_on_to_a_full_node_comes_back_for_what_a_halted_actor_holds():
    with connected_fleet(1, resources="home=2") as fleet:
        fleet.start(2, resources="licence=1")
        creators = [Keeper.options(num_cpus=0, resources={"home": 1}).remote() for _ in range(2)]
        employed = treadle.get([creator.call.remote(employ) for creator in creators])
        task = echo.options(resources={"licence": 1}).remote(7)
        # It has tried both nodes long before it has waited for a second on one.
        reason = eventually(lambda: (why := treadle.why(task)) and "come free" in why and "for 0." not in why and why)
        ports = {node["NodeID"]: f":{node['NodeManagerPort']} " for node in treadle.nodes()}
        [other] = [it for it, (node, _) in zip(creators, employed, strict=True) if ports[node] not in reason]
        treadle.kill(other)
        assert treadle.get(task, timeout=60) == 7


def test_a_bundle_that_has_found_no_other_place_stays_with_its_actor_on_the_node_that_was_paused():
    with connected_fleet(1, cpus=2) as fleet:
        [node] = fleet.start(resources="licence=1")
        group = placement_group([{"CPU": 1, "licence": 1}, {"CPU": 1}])
        first, second = (PlacementGroupSchedulingStrategy(group, index) for index in range(2))
        actor = Keeper.options(resources={"licence": 1}, scheduling_strategy=first).remote()
        treadle.get(actor.add.remote("kept"))
        node.freeze()
        eventually(lambda: placement_group_table(group)["state"] == "RESCHEDULING", 60)
        node.thaw()
        eventually(lambda: placement_group_table(group)["state"] == "CREATED", 60)
        assert treadle.get(echo.options(scheduling_strategy=second).remote(7)) == 7
        eventually(lambda: not actor.call.remote(list).future().exception())
        assert treadle.get(actor.call.remote(list)) == ["kept"]
