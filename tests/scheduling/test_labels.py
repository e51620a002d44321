"""Nodes are given labels, and work that selects a label follows the nodes that join and die."""

import pytest

import treadle
from support import command, eventually, living_node_ids
from support.tasks import Keeper, after, stays_pending, where
from treadle.exceptions import ActorUnschedulableError, TaskUnschedulableError
from treadle.util.accelerators import NVIDIA_A100

NODE_ID = "ray.io/node-id"


def own_zone(*_ignored):
    return treadle.get_runtime_context().get_node_labels().get("zone", "none")


zone = treadle.remote(own_zone)


def test_work_waits_for_a_matching_node_and_is_retried_only_on_another(cluster, gate):
    cluster.add_node(num_cpus=2)
    treadle.init(address=cluster.address)
    keeper = Keeper.options(label_selector={"zone": "a"}, max_restarts=1, max_task_retries=-1).remote()
    held = after.options(label_selector={"zone": "a"}).remote(gate, "done")
    first_call = keeper.call.remote(own_zone)
    assert stays_pending(first_call, held)

    first = cluster.add_node(labels={"zone": "a"})
    assert treadle.get(first_call) == "a"
    cluster.remove_node(first, allow_graceful=False)
    eventually(lambda: first.node_id not in living_node_ids())
    gate.open()
    second_call = keeper.call.remote(own_zone)
    assert stays_pending(second_call, held)

    cluster.add_node(labels={"zone": "a"})
    assert treadle.get([second_call, held]) == ["a", "done"]


def test_init_labels_only_a_node_that_it_starts(cluster):
    with treadle.init(address="local", num_cpus=1, labels={"zone": "a"}):
        context = treadle.get_runtime_context()
        assert context.get_node_labels() == {"zone": "a", NODE_ID: context.get_node_id()}
    cluster.add_node()
    with pytest.raises(ValueError, match="labels"):
        treadle.init(address=cluster.address, labels={"zone": "a"})


def test_work_waits_for_its_accelerator_type(cluster):
    cluster.add_node()
    treadle.init(address=cluster.address)
    ref = where.options(accelerator_type=NVIDIA_A100).remote()
    assert stays_pending(ref)
    node = cluster.add_node(resources={f"accelerator_type:{NVIDIA_A100}": 1})
    assert treadle.get(ref) == node.node_id


def test_work_that_selects_only_a_dead_node_by_its_id_fails(cluster):
    cluster.add_node()
    node = cluster.add_node()
    treadle.init(address=cluster.address)
    selector = {NODE_ID: node.node_id}
    cluster.remove_node(node)
    with pytest.raises(TaskUnschedulableError):
        treadle.get(where.options(label_selector=selector).remote())
    keeper = Keeper.options(label_selector=selector).remote()
    with pytest.raises(ActorUnschedulableError):
        treadle.get(keeper.add.remote(0))


@pytest.mark.treadle_only("Ray has no `why`, and its command line differs")
@pytest.mark.usefixtures("down")
def test_the_command_line_labels_nodes_and_why_names_a_selector_that_none_matches(tmp_path):
    (tmp_path / "labels.yaml").write_text("zone: a\ndisk: ssd\n")
    command.run("up", "--cpus=1", f"--labels-file={tmp_path / 'labels.yaml'}", "--labels=zone=b,spot=")
    treadle.init(address="auto")
    (node,) = treadle.nodes()
    assert node["Labels"] == {"zone": "b", "disk": "ssd", "spot": "", NODE_ID: node["NodeID"]}
    ref = zone.options(
        label_selector={"zone": "a"}, fallback_strategy=[{"label_selector": {"zone": "!in(b, c)"}}]
    ).remote()
    eventually(lambda: "no node has CPU=1 with labels that match {zone=a} or {zone !in(b, c)}" in treadle.why(ref))
