"""`Cluster`, and the lifetimes of nodes that belong to a process."""

import os
import signal

import pytest

import treadle
from support import eventually, leaks, living_node_ids
from support.ports import free_ports
from support.processes import driver, freeze, is_gone
from treadle.cluster_utils import Cluster


def test_a_cluster_can_start_its_first_node_and_connect():
    cluster = Cluster(initialize_head=True, connect=True, head_node_args={"num_cpus": 3})
    try:
        assert treadle.cluster_resources()["CPU"] == 3
        assert cluster.list_all_nodes() == [cluster.head_node]
    finally:
        cluster.shutdown()


@pytest.mark.treadle_only("restarting at an old address")
def test_the_first_node_can_be_killed_and_restarted_with_its_old_port_and_folder(cluster):
    first, second = cluster.add_node(port=free_ports(1)), cluster.add_node()
    cluster.remove_node(first, allow_graceful=False)
    assert cluster.address == second.address
    assert first.folder.exists()
    again = cluster.add_node(port=first.port, folder=first.folder)
    assert (again.address, again.folder) == (first.address, first.folder)
    cluster.wait_for_nodes()
    treadle.init(address=again.address)
    assert living_node_ids() == {second.node_id, again.node_id}


@pytest.mark.treadle_only("Ray leaves its files")
def test_shutdown_clears_up_after_killed_and_paused_nodes_and_spares_other_clusters(cluster):
    spared = cluster.add_node()
    with Cluster() as doomed:
        nodes = [doomed.add_node() for _ in range(3)]
        os.kill(nodes[0].pid, signal.SIGKILL)
        freeze(nodes[1].pid)
    assert all(is_gone(node.pid) and not node.folder.exists() for node in nodes)
    assert spared.is_running()


@pytest.mark.treadle_only("Ray leaves its files")
def test_nodes_end_with_their_creator_even_if_it_has_forked():
    program = """
        import os, time
        from treadle.cluster_utils import Cluster
        cluster = Cluster()
        cluster.add_node(), cluster.add_node()
        if (child := os.fork()) == 0:
            time.sleep(100)
        say(child)
        input()
    """
    with driver(program) as creator:
        child = int(creator.hear())
    eventually(lambda: [process.pid for process in leaks.processes()] == [child])
    os.kill(child, signal.SIGKILL)


@pytest.mark.treadle_only("Ray checks few of these")
@pytest.mark.parametrize(
    ("options", "error"),
    [
        ({"num_cpus": -1}, ValueError),
        ({"num_cpus": "2"}, TypeError),
        ({"resources": {"CPU": 1}}, ValueError),
        ({"resources": ["a"]}, TypeError),
        ({"object_store_memory": 10}, ValueError),
        ({"cpus": 1}, TypeError),
    ],
)
def test_bad_options_start_nothing(cluster, options, error):
    with pytest.raises(error):
        cluster.add_node(**options)
    assert cluster.list_all_nodes() == []
