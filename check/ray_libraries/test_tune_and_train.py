"""Ray Tune and Ray Train give right results, and go on from their checkpoints when a node fails."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import ray
from ray import train, tune
from ray.train.v2.api.data_parallel_trainer import DataParallelTrainer
from ray.tune.integration.ray_train import TuneReportCallback

from bench.tune_and_train import boost, search
from faultkit import Fleet
from support import eventually
from support.signals import Gate, Log
from treadle.cluster_utils import Cluster


@pytest.fixture(autouse=True)
def poll_often(monkeypatch: pytest.MonkeyPatch) -> None:
    """Train's controller otherwise takes one report in two seconds."""
    monkeypatch.setenv("RAY_TRAIN_HEALTH_CHECK_INTERVAL_S", "0.1")


def all_is_free() -> bool:
    return bool(ray.available_resources().get("CPU") == ray.cluster_resources()["CPU"])


def run_with_fault(work: Callable[..., Any], fault: str, step: int, gate: Gate) -> Any:
    """Of four nodes, kills or freezes the first beside the driver's on which the work reaches `step`."""
    reached = Log(gate.path.with_suffix(".nodes"))

    def hold_on_victim(its_step: int) -> None:
        if its_step != step:
            return
        if (here := ray.get_runtime_context().get_node_id()) != drivers_node:
            reached.add(here)
        eventually(reached.lines, 120)  # The driver's node must leave the others some of the work.
        if here == reached.lines()[0]:
            gate.hold()

    with ThreadPoolExecutor() as threads, Fleet(cpus=2) as fleet:
        first, *others = fleet.start(4)
        drivers_node = first.node_id
        with ray.init(first.address):
            running = threads.submit(work, hold_on_victim)
            eventually(lambda: gate.arrivals() or running.done(), 120)
            assert gate.arrivals(), running.result()
            [victim] = (node for node in others if node.node_id == reached.lines()[0])
            fleet.kill(victim) if fault == "kill" else victim.freeze()
            result = running.result(150)
            eventually(lambda: {it["state"] for it in ray.util.placement_group_table().values()} <= {"REMOVED"})
    return result


@pytest.mark.parametrize("fault", [pytest.param("kill", marks=pytest.mark.short), "freeze"])
def test_a_search_resumes_the_trials_of_a_failed_node(fault: str, gate: Gate, tmp_path: Path) -> None:
    results = run_with_fault(partial(search, tmp_path, 8), fault, 2, gate)
    assert any(result.metrics["resumed"] for result in results)


@pytest.mark.parametrize("fault", [pytest.param("kill", marks=pytest.mark.short), "freeze"])
def test_training_goes_on_without_a_failed_node(fault: str, gate: Gate, tmp_path: Path) -> None:
    run_with_fault(partial(boost, tmp_path), fault, 10, gate)


def test_a_trials_tasks_run_in_its_group_or_are_refused_and_what_it_wrote_is_kept(
    cluster: Cluster, tmp_path: Path, home: Path
) -> None:
    def trial(_config: Any) -> dict[str, Any]:
        group_of_task = ray.get(ray.remote(lambda: ray.util.get_current_placement_group()).remote())
        Path("model").write_text("weights")
        return {"captured": group_of_task == ray.util.get_current_placement_group(), "folder": os.getcwd()}

    def run(bundles: int) -> Any:
        sized = tune.with_resources(trial, tune.PlacementGroupFactory([{"CPU": 1}] * bundles))
        return tune.Tuner(sized, run_config=tune.RunConfig(storage_path=str(tmp_path / str(bundles)))).fit()[0]

    cluster.add_node(num_cpus=2)
    with ray.init(cluster.address):
        assert "No trial resources are available" in str(run(bundles=1).error)
        metrics = run(bundles=2).metrics
        assert metrics["captured"]
        eventually(all_is_free)
    eventually(lambda: not os.path.exists(metrics["folder"]))
    assert [it.read_text() for it in home.glob("treadle-kept/**/model")] == ["weights"]


def test_a_search_whose_parameters_have_a_ref_is_restored_on_another_cluster(tmp_path: Path) -> None:
    def trial(config: Any) -> None:
        os.makedirs("state", exist_ok=True)
        Path("state/step").touch()
        tune.report({"inverse": 0}, checkpoint=tune.Checkpoint.from_directory(os.path.abspath("state")))
        tune.report({"inverse": 1 / ray.get(config["number"])})

    with ray.init(num_cpus=2):
        run = tune.RunConfig(name="search", storage_path=str(tmp_path))
        assert tune.Tuner(trial, param_space={"number": ray.put(0)}, run_config=run).fit().errors
    with ray.init(num_cpus=2):
        space = {"number": ray.put(2)}
        tuner = tune.Tuner.restore(str(tmp_path / "search"), trial, param_space=space, resume_errored=True)
        assert tuner.fit()[0].metrics["inverse"] == 0.5


def test_a_workers_error_reaches_the_driver_and_frees_the_group(job: None, tmp_path: Path) -> None:
    def work() -> None:
        raise ValueError(f"rank {train.get_context().get_world_rank()} gave up")

    scaling, run = train.ScalingConfig(num_workers=2), train.RunConfig(storage_path=str(tmp_path))
    with pytest.raises(train.WorkerGroupError, match="gave up"):
        DataParallelTrainer(work, scaling_config=scaling, run_config=run).fit()
    eventually(all_is_free)


def test_a_trial_may_be_a_training_run(job: None, tmp_path: Path) -> None:
    def trial(config: Any) -> None:
        run = train.RunConfig(name="inner", storage_path=str(tmp_path), callbacks=[TuneReportCallback()])
        DataParallelTrainer(lambda: train.report({"double": 2 * config["number"]}), run_config=run).fit()

    results = tune.Tuner(trial, param_space={"number": 21}, run_config=tune.RunConfig(storage_path=str(tmp_path))).fit()
    assert results[0].metrics["double"] == 42
