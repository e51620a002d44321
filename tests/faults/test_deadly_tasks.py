"""Tasks that kill their node are not retried on several more nodes at once."""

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


@treadle.remote(max_retries=1)
def kill_the_node(gate, daemons):
    gate.hold()
    time.sleep(0.5)  # The other retries would have started elsewhere by now.
    os.kill(daemons[treadle.get_runtime_context().get_node_id()], signal.SIGKILL)
    time.sleep(60)


def test_the_tasks_of_a_dead_node_are_retried_on_one_node_first(gate):
    with connected_fleet(1, cpus=0) as fleet:
        nodes = fleet.start(4, cpus=3)
        daemons = {node.node_id: node.pid for node in nodes}
        first = NodeAffinitySchedulingStrategy(nodes[0].node_id, soft=True)
        refs = [kill_the_node.options(scheduling_strategy=first).remote(gate, daemons) for _ in range(3)]
        gate.wait_for(3)
        gate.open()
        for ref in refs:
            with pytest.raises(RayError):
                treadle.get(ref, timeout=60)
        assert sum(node.is_running() for node in nodes) == 2
