"""Tasks and actors that kill their node are not retried on several more nodes at once."""

import os
import signal
import time

import pytest

import treadle
from support import ON_RAY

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
        assert sum(node.is_running() for node in nodes) == 2
