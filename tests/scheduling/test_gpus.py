"""GPUs are counted and named, never touched, so these tests need none."""

import os

import pytest

import treadle
from support.tasks import Keeper, stays_pending
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@pytest.fixture(autouse=True)
def _three_gpus(cluster, monkeypatch):
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    cluster.add_node(num_cpus=4)
    cluster.add_node(num_cpus=4, num_gpus=3)
    treadle.init(address=cluster.address)


@treadle.remote
def devices(gate):
    gate.hold()
    visible = os.environ["CUDA_VISIBLE_DEVICES"].split(",")
    assert visible == [str(gpu) for gpu in treadle.get_gpu_ids()]
    return visible


def test_tasks_that_run_together_see_different_gpus(gate):
    refs = [devices.options(num_gpus=count).remote(gate) for count in (2, 1)]
    gate.wait_for(2)
    extra = devices.options(num_gpus=1).remote(gate)
    assert stays_pending(extra)
    assert len(gate.arrivals()) == 2
    gate.open()
    two, one, _ = treadle.get([*refs, extra])
    assert sorted(two + one) == ["0", "1", "2"]


def test_fractions_share_the_gpu_that_an_actor_left(gate):
    keeper = Keeper.options(num_gpus=2).remote()
    held = treadle.get(keeper.call.remote(lambda _: os.environ["CUDA_VISIBLE_DEVICES"].split(",")))
    refs = [devices.options(num_gpus=0.5).remote(gate) for _ in range(2)]
    gate.wait_for(2)
    gate.open()
    first, second = treadle.get(refs)
    assert first == second
    assert sorted(held + first) == ["0", "1", "2"]


def test_a_worker_never_sees_two_values_of_cuda_visible_devices():
    """CUDA reads the variable only once in each process."""
    look = treadle.remote(max_calls=0)(lambda: (os.getpid(), os.environ.get("CUDA_VISIBLE_DEVICES", "")))
    gpu_node = next(node["NodeID"] for node in treadle.nodes() if "GPU" in node["Resources"])
    there = NodeAffinitySchedulingStrategy(gpu_node, soft=False)
    seen = {treadle.get(look.options(num_gpus=count, scheduling_strategy=there).remote()) for count in (0, 1, 0, 1)}
    assert len({pid for pid, _ in seen}) == len(seen)
    assert {bool(visible) for _, visible in seen} == {False, True}


@pytest.mark.differs_from_ray("Ray promises only to keep GPU tasks and other tasks apart")
def test_a_worker_is_reused_for_the_same_gpus_and_for_no_others():
    look = treadle.remote(max_calls=0)(lambda: (os.getpid(), os.environ["CUDA_VISIBLE_DEVICES"]))
    seen = {treadle.get(look.options(num_gpus=count).remote()) for count in (1, 2, 1, 2)}
    assert len({pid for pid, _ in seen}) == len(seen) == 2
