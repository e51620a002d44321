"""Tasks and actors that kill their node take as few more as they can, and no saved object with them."""

import os
import signal
import time
import zlib

import pytest

import treadle
from support import ON_RAY, eventually

if ON_RAY:
    pytest.skip("treadle_only: the faults are those of Treadle's own nodes", allow_module_level=True)

from support.fleets import connected_fleet
from treadle.exceptions import RayError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def kill(gate, daemons):
    gate.hold()
    time.sleep(0.5)  # The other retries would have started elsewhere by now.
    os.kill(daemons[treadle.get_runtime_context().get_node_id()], signal.SIGKILL)
    time.sleep(60)


def assert_dead(nodes, count):
    """A killed node's sockets close a moment before its process can be reaped."""
    eventually(lambda: sum(not node.is_running() for node in nodes) >= count)
    assert sum(not node.is_running() for node in nodes) == count


@treadle.remote(max_restarts=1, max_task_retries=1, num_cpus=1)
class Killer:
    def kill_the_node(self, gate, daemons):
        kill(gate, daemons)


@pytest.mark.parametrize("work", ["alike tasks", "tasks with different needs", "actors"])
def test_the_work_of_a_dead_node_is_retried_on_one_node_first(gate, work):
    with connected_fleet(1, cpus=0) as fleet:
        nodes = fleet.start(4, cpus=3)
        daemons = {node.node_id: node.pid for node in nodes}
        first = NodeAffinitySchedulingStrategy(nodes[0].node_id, soft=True)
        if work == "actors":
            actors = [Killer.options(scheduling_strategy=first).remote() for _ in range(3)]
            refs = [actor.kill_the_node.remote(gate, daemons) for actor in actors]
        else:
            task = treadle.remote(max_retries=1, scheduling_strategy=first)(kill)
            needs = [1, 1, 1] if work == "alike tasks" else [1, 0.9, 0.8]
            refs = [task.options(num_cpus=cpus).remote(gate, daemons) for cpus in needs]
        gate.wait_for(3)
        gate.open()
        for ref in refs:
            with pytest.raises(RayError):
                treadle.get(ref, timeout=60)
        assert_dead(nodes, 2)


@pytest.mark.parametrize(("cpus", "delay"), [(1, 0), (3, 7)], ids=["at once, on small nodes", "late, on large nodes"])
def test_tasks_that_kill_their_nodes_destroy_no_saved_object(gate, cpus, delay):
    def kill_later(daemons):
        gate.hold()
        time.sleep(delay)
        os.kill(daemons[treadle.get_runtime_context().get_node_id()], signal.SIGKILL)
        time.sleep(60)

    def on(node, *, soft):
        return {"scheduling_strategy": NodeAffinitySchedulingStrategy(node.node_id, soft=soft)}

    with connected_fleet(1, cpus=0) as fleet:
        nodes = fleet.start(cpus=3) + fleet.start(5, cpus=cpus)
        make = treadle.remote(max_retries=0)(lambda number: bytes([number]) * 150_000)
        saved = [make.options(**on(nodes[number % 6], soft=False)).remote(number) for number in range(120)]
        treadle.wait(saved, num_returns=len(saved), fetch_local=False)
        task = treadle.remote(max_retries=1, **on(nodes[0], soft=True))(kill_later)
        refs = [task.remote({node.node_id: node.pid for node in nodes}) for _ in range(3)]
        gate.wait_for(3)
        gate.open()
        for ref in refs:
            with pytest.raises(RayError):
                treadle.get(ref, timeout=90)
        assert_dead(nodes, 1 + 3 // cpus)
        assert treadle.get(saved, timeout=60) == [bytes([number]) * 150_000 for number in range(120)]


@pytest.mark.parametrize("retries", [0, 3], ids=["results with no retries", "results that differ each time"])
@pytest.mark.parametrize("nodes_each", [1, 2], ids=["a node each", "two nodes each"])
def test_retries_that_take_several_machines_at_one_moment_destroy_no_saved_object(gate, nodes_each, retries):
    def run(doomed, folder):
        node = treadle.get_runtime_context().get_node_id()
        if node != doomed:
            (folder / f"retry-{node}").touch()
        gate.hold()

    with connected_fleet(1, networked=True, cpus=0) as fleet:
        [doomed] = fleet.start_machine(1, cpus=3, resources="deadly=3")
        machines = [fleet.start_machine(1, cpus=1, resources="deadly=1") for _ in range(3)]
        if nodes_each == 2:
            machines = [[node, fleet.start_on(node.host, cpus=1)] for [node] in machines]
        makers = [node for machine in machines for node in machine]
        eventually(lambda: sum(node["Alive"] for node in treadle.nodes()) == len(makers) + 2)
        make = treadle.remote(max_retries=retries)(lambda: os.urandom(150_000))
        places = [NodeAffinitySchedulingStrategy(makers[nth % len(makers)].node_id, soft=False) for nth in range(90)]
        saved = [make.options(scheduling_strategy=place).remote() for place in places]
        digests = treadle.get([treadle.remote(lambda value: zlib.crc32(value)).remote(ref) for ref in saved])
        first = NodeAffinitySchedulingStrategy(doomed.node_id, soft=True)
        task = treadle.remote(max_retries=1, resources={"deadly": 1}, scheduling_strategy=first)(run)
        refs = [task.remote(doomed.node_id, fleet.folder) for _ in range(3)]
        gate.wait_for(3)
        fleet.kill(doomed)
        eventually(lambda: len(list(fleet.folder.glob("retry-*"))) == len(refs))
        fleet.kill(*makers)
        assert [zlib.crc32(value) for value in treadle.get(saved, timeout=60)] == digests


def test_a_silent_nodes_idempotent_tasks_all_start_again_before_it_is_given_up_on(gate):
    with connected_fleet(3, cpus=1) as fleet:
        [silent] = fleet.start(cpus=3)
        eventually(lambda: len(treadle.nodes()) == 4)
        there = NodeAffinitySchedulingStrategy(silent.node_id, soft=True)
        task = treadle.remote(idempotent=True, scheduling_strategy=there)(lambda: gate.hold())
        _running = [task.remote() for _ in range(3)]
        gate.wait_for(3)
        began = time.monotonic()
        silent.freeze()
        gate.wait_for(6)
        assert time.monotonic() - began < 10  # No other task is repeated for a pause of this length.
