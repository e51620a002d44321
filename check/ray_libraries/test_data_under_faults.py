"""A node fails while Ray Data's tasks have yielded some of their blocks. Each row is still written once."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import ray
import ray.data
from pyarrow import parquet

from faultkit import Fleet
from support import eventually
from support.signals import Gate

BLOCKS, BATCH_ROWS, BATCHES_PER_BLOCK = 12, 50_000, 6
ROWS = BLOCKS * BATCHES_PER_BLOCK * BATCH_ROWS
PAUSES = {"short pause": 8, "long pause": 18}


@pytest.mark.parametrize("fault", ["kill", *PAUSES])
@pytest.mark.parametrize("stage", ["tasks", "actors", "write"])
def test_each_row_is_written_once(stage: str, fault: str, gate: Gate, tmp_path: Path) -> None:
    def hold_on_victim(its_stage: str) -> None:
        if its_stage == stage and ray.get_runtime_context().get_node_id() == victim_id:
            gate.hold()
        elif its_stage == stage:  # The others must leave the victim some of the work.
            eventually(gate.arrivals, 120)

    def step(batch: Any, its_stage: str) -> Any:
        if batch["id"][0] // BATCH_ROWS % BATCHES_PER_BLOCK == BATCHES_PER_BLOCK - 1:
            hold_on_victim(its_stage)
        return batch | {its_stage: batch["id"] + 1}

    class Step:
        __call__ = staticmethod(step)

    def writers_options() -> dict[str, Any]:
        if ray.get_runtime_context().get_task_id():
            hold_on_victim("write")
        return {}

    with Fleet(cpus=2) as fleet, ThreadPoolExecutor() as threads:
        first, *_, victim = fleet.start(4)
        victim_id = victim.node_id
        with ray.init(first.address):
            rows = ray.data.range(ROWS, override_num_blocks=BLOCKS).materialize()
            rows.context.target_max_block_size, rows.context.default_hash_shuffle_parallelism = 8 * BATCH_ROWS, 16
            if stage == "actors":
                how = {"fn": Step, "compute": ray.data.ActorPoolStrategy(size=4), "scheduling_strategy": "SPREAD"}
            else:
                how = {"fn": step}
            mapped = rows.map_batches(**how, fn_args=[column := stage.replace("write", "tasks")], batch_size=BATCH_ROWS)
            write = mapped.random_shuffle().sort("id").write_parquet
            written = threads.submit(write, str(tmp_path / "output"), arrow_parquet_args_fn=writers_options)
            eventually(lambda: gate.arrivals() or written.done(), 120)
            if fault == "kill":
                fleet.kill(victim)
            else:
                victim.freeze()
                gate.open()
                time.sleep(PAUSES[fault])
                victim.thaw()
            written.result(120)
    assert gate.arrivals()
    table = parquet.read_table(tmp_path / "output").sort_by("id")
    assert np.array_equal(table["id"], np.arange(ROWS)) and np.array_equal(table[column], np.arange(ROWS) + 1)


def test_a_lost_block_is_ready_to_a_library_but_an_error_to_the_program() -> None:
    with Fleet(cpus=1) as fleet, ray.init(fleet.start(1)[0].address):
        [holder] = fleet.start(1)
        there = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(holder.node_id, soft=False)
        lost = ray.remote(copies=1, max_retries=0, scheduling_strategy=there)(lambda: bytes(1 << 20)).remote()
        ray.wait([lost])
        fleet.kill(holder)
        with pytest.raises(ray.exceptions.ObjectLostError):
            ray.get(lost)
        refs = [ray.put(1), lost, ray.put(2)]
        assert ray.data.dataset.ray.wait(refs, num_returns=3) == (refs, [])
        with pytest.raises(ray.exceptions.ObjectLostError):
            ray.wait(refs, num_returns=3)
