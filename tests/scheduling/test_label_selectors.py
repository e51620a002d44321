"""Tasks and actors select where they run by the labels of nodes."""

import pytest

import treadle
from support import eventually
from support.tasks import Keeper, where
from treadle.util.scheduling_strategies import DoesNotExist, Exists, In, NodeLabelSchedulingStrategy, NotIn

pytestmark = pytest.mark.usefixtures("job")

NODE_ID = "ray.io/node-id"


def own_zone(*_ignored):
    return treadle.get_runtime_context().get_node_labels().get("zone", "none")


zone = treadle.remote(own_zone)


def by_labels(hard, soft=None):
    return {"scheduling_strategy": NodeLabelSchedulingStrategy(hard, soft=soft)}


def with_fallbacks(first, *others):
    return {"label_selector": {"zone": first}, "fallback_strategy": [{"label_selector": {"zone": it}} for it in others]}


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"label_selector": {"zone": "a"}}, "a"),
        ({"label_selector": {"zone": "in(a,b)", "disk": "!ssd"}}, "b"),
        ({"label_selector": {"zone": "!in(a,b)"}}, "none"),
        (with_fallbacks("a", "b"), "a"),
        (with_fallbacks("c", "d", "b", "a"), "b"),
        (by_labels({"zone": In("b", "c")}), "b"),
        (by_labels({"zone": Exists(), "disk": NotIn("ssd")}), "b"),
        (by_labels({"zone": DoesNotExist()}), "none"),
        (by_labels({}, {"disk": In("ssd")}), "a"),
        (by_labels({"zone": In("b")}, {"disk": Exists()}), "b"),
    ],
)
def test_tasks_and_actors_run_on_the_node_that_they_select(options, expected):
    assert treadle.get(zone.options(**options).remote()) == expected
    keeper = Keeper.options(**options).remote()
    assert treadle.get(keeper.call.remote(own_zone)) == expected


def test_every_node_has_its_id_as_a_label():
    for node in treadle.nodes():
        assert node["Labels"][NODE_ID] == node["NodeID"]
        assert treadle.get(where.options(label_selector={NODE_ID: node["NodeID"]}).remote()) == node["NodeID"]


def test_a_task_selects_nodes_for_its_own_tasks():
    nested = treadle.remote(lambda: treadle.get(zone.options(label_selector={"zone": "b"}).remote()))
    assert treadle.get(nested.options(label_selector={"zone": "a"}).remote()) == "b"


@pytest.mark.parametrize("options", [with_fallbacks("a", "b"), by_labels({"zone": Exists()}, {"zone": In("a")})])
def test_a_preference_gives_way_while_its_node_is_full(options):
    holder = Keeper.options(num_cpus=2, label_selector={"zone": "a"}).remote()
    treadle.get(holder.add.remote(0))
    eventually(lambda: treadle.available_resources()["CPU"] == 4)
    assert treadle.get(zone.options(**options).remote(), timeout=20) == "b"
    keeper = Keeper.options(num_cpus=1, **options).remote()
    assert treadle.get(keeper.call.remote(own_zone), timeout=20) == "b"


@pytest.mark.parametrize(
    "options",
    [
        *({"label_selector": {key: "a"}} for key in ("", "-zone", "bad prefix/zone", "z" * 64)),
        *({"label_selector": {"zone": value}} for value in ("!", "!!a", "a_", "in()", "in(a,", "in(a,)", "in(a, !b)")),
        *({"fallback_strategy": [item]} for item in ({}, "a", {"num_cpus": 1}, {"label_selector": {"zone": "-"}})),
    ],
    ids=str,
)
def test_a_malformed_selector_is_refused(options):
    with pytest.raises(ValueError, match=r"label|fallback_strategy"):
        zone.options(**options)


def test_a_malformed_strategy_is_refused():
    for make in (In, lambda: NotIn(1), lambda: by_labels({}), lambda: by_labels({"zone": "a"}), lambda: by_labels([1])):
        with pytest.raises(ValueError, match=r"operator|hard"):
            make()
