"""Nodes come and go under a running job."""

import os

import psutil
import pytest

import treadle
from support import MIB, eventually, living_node_ids
from support.processes import is_gone
from support.tasks import Keeper, after, echo, on, stays_pending, where
from treadle.exceptions import ActorUnschedulableError, RayActorError, TaskUnschedulableError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@pytest.fixture(autouse=True)
def first_node(cluster):
    node = cluster.add_node(num_cpus=1)
    treadle.init(address=cluster.address)
    return node


def test_added_and_removed_nodes_show_in_the_list_of_nodes(cluster, first_node):
    added = cluster.add_node(num_cpus=3, resources={"a": 2}, object_store_memory=100 * MIB)
    cluster.wait_for_nodes()
    assert living_node_ids() == {first_node.node_id, added.node_id}
    assert treadle.cluster_resources().items() >= {"CPU": 4, "a": 2}.items()
    assert all(node["Resources"]["memory"] > 0 for node in treadle.nodes())
    cluster.remove_node(added)
    eventually(lambda: living_node_ids() == {first_node.node_id})
    assert treadle.cluster_resources()["CPU"] == 1


def test_a_task_that_no_node_can_run_waits_for_one(cluster):
    keeper = on("a", Keeper).remote()
    refs = [on("a", where).remote(), where.options(num_cpus=2).remote(), keeper.add.remote(None)]
    assert stays_pending(*refs)
    assert treadle.get(echo.remote("not held up")) == "not held up"
    added = cluster.add_node(num_cpus=3, resources={"a": 2})  # An actor that names a resource also holds a CPU.
    assert treadle.get(refs) == [added.node_id, added.node_id, 1]


@pytest.mark.differs_from_ray("Ray's warning comes from its autoscaler, which a test cluster lacks")
def test_a_task_that_no_node_can_run_warns_of_what_is_missing(capfd, caplog):
    ref = echo.options(resources={"unobtainium": 1}).remote(1)
    eventually(lambda: "unobtainium" in capfd.readouterr().err + caplog.text)
    assert stays_pending(ref)


def test_a_new_node_takes_work_that_was_waiting(cluster, gate):
    refs = [after.remote(gate) for _ in range(3)]
    gate.wait_for(1)
    cluster.add_node(num_cpus=2)
    gate.wait_for(3)
    gate.open()
    treadle.get(refs)


def test_a_task_on_a_removed_node_runs_again_elsewhere_and_its_worker_dies(cluster, gate):
    doomed = cluster.add_node(num_cpus=1, resources={"a": 1})
    ref = on("a", after).remote(gate, "finished")
    [worker] = gate.wait_for()
    cluster.remove_node(doomed)
    eventually(lambda: is_gone(worker))
    cluster.add_node(num_cpus=1, resources={"a": 1})
    gate.open()
    assert treadle.get(ref) == "finished"


def test_an_actor_on_a_removed_node_dies_or_restarts_elsewhere(cluster):
    doomed = cluster.add_node(num_cpus=2, resources={"a": 2})
    mortal, restarting = on("a", Keeper).remote(), on("a", Keeper, max_restarts=1, max_task_retries=-1).remote(1)
    treadle.get([mortal.pid.remote(), restarting.pid.remote()])
    cluster.remove_node(doomed)
    cluster.add_node(num_cpus=1, resources={"a": 1})
    with pytest.raises(RayActorError):
        treadle.get(mortal.pid.remote())
    assert treadle.get(restarting.all.remote()) == [1]


def test_affinity_to_a_removed_node_fails_unless_it_is_soft(cluster, first_node):
    doomed = cluster.add_node(num_cpus=1)
    hard, soft = (NodeAffinitySchedulingStrategy(doomed.node_id, soft=soft) for soft in (False, True))
    cluster.remove_node(doomed)
    eventually(lambda: living_node_ids() == {first_node.node_id})
    assert treadle.get(where.options(scheduling_strategy=soft).remote()) == first_node.node_id
    with pytest.raises(TaskUnschedulableError):
        treadle.get(where.options(scheduling_strategy=hard).remote())
    with pytest.raises(ActorUnschedulableError):
        treadle.get(Keeper.options(scheduling_strategy=hard).remote().pid.remote())


@pytest.mark.differs_from_ray("Ray has a head node")
def test_the_first_node_is_not_special(cluster, first_node):
    second = cluster.add_node(num_cpus=1)
    treadle.shutdown()
    cluster.remove_node(first_node)
    third = cluster.add_node(num_cpus=1, resources={"a": 1})
    treadle.init(address=second.address)
    assert treadle.get(on("a", where).remote()) == third.node_id


@pytest.mark.treadle_only("a Ray node is several processes")
def test_a_node_is_one_native_process_until_it_has_work(first_node):
    process = psutil.Process(first_node.pid)
    assert process.children() == []
    assert not any("python" in os.path.basename(mapping.path) for mapping in process.memory_maps())
    worker = treadle.get(treadle.remote(lambda: os.getpid()).remote())
    assert worker in [child.pid for child in process.children(recursive=True)]


def test_bytes_go_from_node_to_node_and_not_through_the_driver(cluster):
    cluster.add_node(num_cpus=1, resources={"a": 1})
    cluster.add_node(num_cpus=1, resources={"b": 1})
    with open("/proc/self/clear_refs", "w") as file:
        file.write("5")  # This resets the process's peak resident memory.
    before = peak_bytes()
    rows = [on("a", treadle.remote(lambda: [os.urandom(MIB // 8)] * 100), num_returns=100).remote() for _ in range(16)]
    measure = on("b", treadle.remote(lambda *pieces: sum(map(len, pieces))))
    assert sum(treadle.get([measure.remote(*column) for column in zip(*rows, strict=True)])) == 200 * MIB
    assert peak_bytes() - before < 50 * MIB


def peak_bytes():
    with open("/proc/self/status") as status:
        return next(int(line.split()[1]) * 1024 for line in status if line.startswith("VmHWM"))
