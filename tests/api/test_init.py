"""Starting and ending a job."""

import os
import socket

import psutil
import pytest

import treadle
from support import eventually
from support.processes import driver, is_gone
from support.tasks import Keeper, echo, where
from treadle.exceptions import RayError


def test_init_starts_a_node_with_the_resources_asked_for_and_shutdown_ends_it():
    assert not treadle.is_initialized()
    treadle.init(num_cpus=3, num_gpus=1, resources={"a": 2})
    assert treadle.is_initialized()
    assert treadle.cluster_resources().items() >= {"CPU": 3, "GPU": 1, "a": 2}.items()
    worker = treadle.get(treadle.remote(lambda: os.getpid()).remote())
    treadle.shutdown()
    assert not treadle.is_initialized()
    eventually(lambda: is_gone(worker))


def test_the_first_call_starts_a_job_if_there_is_none():
    assert treadle.get(echo.remote(1)) == 1
    assert treadle.is_initialized()


def test_init_is_a_context_manager():
    with treadle.init(num_cpus=1):
        assert treadle.is_initialized()
    assert not treadle.is_initialized()


def test_a_second_init_is_an_error_unless_ignored():
    treadle.init(num_cpus=1)
    ref = treadle.put(1)
    with pytest.raises(RuntimeError, match="ignore_reinit_error"):
        treadle.init()
    treadle.init(ignore_reinit_error=True)
    assert treadle.get(ref) == 1


def test_functions_and_classes_work_again_in_a_later_job():
    for number in range(2):
        treadle.init(num_cpus=1)
        keeper = Keeper.remote(echo.remote(number))
        assert treadle.get(keeper.all.remote()) == [number]
        treadle.shutdown()


@pytest.mark.parametrize(
    "ending",
    ["pass", pytest.param("os.kill(os.getpid(), 9)", marks=pytest.mark.differs_from_ray("Ray leaves processes"))],
)
def test_an_embedded_node_goes_away_with_its_driver(ending):
    program = f"""
        import os
        treadle.init(num_cpus=1)
        say(treadle.get(treadle.remote(lambda: os.getpid()).remote()))
        input()
        {ending}
    """
    with driver(program) as other:
        started = [int(other.hear()), *(child.pid for child in psutil.Process(other.process.pid).children(True))]
        other.resume()
        eventually(lambda: all(map(is_gone, started)))


@pytest.mark.differs_from_ray("a Ray driver joins through the head only")
def test_any_nodes_address_will_do(cluster):
    nodes = [cluster.add_node(num_cpus=1) for _ in range(3)]
    cluster.wait_for_nodes()
    for node in nodes:
        with treadle.init(address=node.address):
            assert treadle.get_runtime_context().get_node_id() == node.node_id
            assert len(treadle.nodes()) == 3


@pytest.mark.treadle_only("TREADLE_ADDRESS")
def test_the_address_may_come_from_the_environment(cluster, monkeypatch):
    node = cluster.add_node(num_cpus=1)
    monkeypatch.setenv("TREADLE_ADDRESS", node.address)
    treadle.init()
    assert treadle.get(where.remote()) == node.node_id


def test_auto_finds_a_running_cluster_and_local_ignores_it(cluster):
    node = cluster.add_node(num_cpus=1)
    with treadle.init(address="auto"):
        assert treadle.get(where.remote()) == node.node_id
    with treadle.init(address="local", num_cpus=1):
        assert treadle.get(where.remote()) != node.node_id


@pytest.mark.differs_from_ray("Ray looks at every process on the machine, other tests' clusters included")
def test_auto_with_no_cluster_says_how_to_start_one():
    with pytest.raises(ConnectionError, match="treadle up"):
        treadle.init(address="auto")


@pytest.mark.differs_from_ray("Ray retries for many minutes")
def test_an_unreachable_address_is_named_and_init_can_be_tried_again():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unused.getsockname()[1]}"
        with pytest.raises(ConnectionError, match=address):
            treadle.init(address=address)
    treadle.init(num_cpus=1)
    assert treadle.get(echo.remote(1)) == 1


@pytest.mark.differs_from_ray("Ray raises a bare ValueError for some of these, and hangs on others")
def test_a_ref_from_a_cluster_that_is_gone_gives_a_typed_error():
    with treadle.init(num_cpus=1):
        stale, keeper = treadle.put("old"), Keeper.remote()
    treadle.init(num_cpus=1)
    fresh = treadle.put("new")
    uses = [
        lambda: treadle.get(stale),
        lambda: treadle.wait([stale]),
        lambda: treadle.get(echo.remote(stale)),
        lambda: treadle.get(treadle.get(echo.remote([stale]))),
        lambda: treadle.get(keeper.pid.remote()),
    ]
    for use in uses:
        with pytest.raises(RayError):
            use()
    assert treadle.get(fresh) == "new"


@pytest.mark.treadle_only("it looks into a node's process")
def test_a_node_keeps_nothing_for_the_past_jobs_of_a_process_that_lives_on(cluster):
    node = psutil.Process(cluster.add_node().pid)
    before = node.num_fds()
    for _ in range(20):
        treadle.init(address=cluster.address)
        treadle.shutdown()
    # The one descriptor that stays is that of the job history's database.
    eventually(lambda: node.num_fds() <= before + 1 and any(it.path.endswith(".redb") for it in node.open_files()))
