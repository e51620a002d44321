"""What Data's disk shuffle does when a node that has its files is lost."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
import ray.data

from faultkit import Fleet
from support import eventually
from support.signals import Gate


@pytest.mark.xfail(strict=True, raises=ray.exceptions.RayError, reason="the shuffle's files have no copies")
def test_a_disk_shuffle_outlives_a_node(gate: Gate) -> None:
    def held(batch: Any) -> Any:
        gate.hold()
        return batch

    with ThreadPoolExecutor() as threads, Fleet(cpus=2) as fleet:
        (entry,), (victim,) = fleet.start(cpus=0), fleet.start()
        with ray.init(entry.address):
            rows = ray.data.range(1000, override_num_blocks=2)
            rows.context.use_disk_based_hash_shuffle = True
            running = threads.submit(rows.repartition(20, keys=["id"]).map_batches(held, batch_size=None).take_all)
            eventually(gate.arrivals, 120)
            fleet.start()
            fleet.kill(victim)
            gate.open()
            assert len(running.result(120)) == 1000
