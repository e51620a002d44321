"""Times Ray Tune and Ray Train on Treadle or on Ray, and checks their results.

python bench/tune_and_train.py --engine treadle tune
"""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STEPS, ROUNDS = 8, 20


def search(folder, trials, before_step=lambda step: None):
    """Each trial adds its own number to a total at each step. The worse ones are stopped early."""
    from ray import tune

    def read(checkpoint):
        with checkpoint.as_directory() as saved:
            return json.loads(Path(saved, "state").read_text())

    def trial(config):
        checkpoint = tune.get_checkpoint()
        state = read(checkpoint) if checkpoint else {"step": 0, "total": 0}
        for step in range(state["step"] + 1, STEPS + 1):
            before_step(step)
            state = {"step": step, "total": state["total"] + config["number"]}
            with tempfile.TemporaryDirectory() as saved:
                Path(saved, "state").write_text(json.dumps(state))
                tune.report(state | {"resumed": bool(checkpoint)}, checkpoint=tune.Checkpoint.from_directory(saved))

    stopper = tune.schedulers.ASHAScheduler("step", max_t=STEPS, grace_period=2, reduction_factor=2)
    results = tune.Tuner(
        trial,
        param_space={"number": tune.grid_search(sorted(range(trials), key=lambda number: number * 0.618 % 1))},
        tune_config=tune.TuneConfig(metric="total", mode="max", scheduler=stopper),
        run_config=tune.RunConfig(storage_path=str(folder), verbose=0, failure_config=tune.FailureConfig(3)),
    ).fit()
    assert not results.errors and sorted(it.config["number"] for it in results) == list(range(trials))
    for result in results:
        step = result.metrics["step"]
        assert read(result.checkpoint) == {"step": step, "total": step * result.config["number"]}
    assert results.get_best_result().metrics["total"] == STEPS * (trials - 1)
    return results


def boost(folder, after_round=lambda done: None):
    """Four workers train one XGBoost model on their shards of a dataset, and save it after every fifth round."""
    import numpy
    import ray.data
    import xgboost
    from ray import train
    from ray.train.xgboost import RayTrainReportCallback, XGBoostTrainer

    class AfterRound(xgboost.callback.TrainingCallback):
        def after_iteration(self, model, epoch, evals_log):
            after_round(model.num_boosted_rounds())

    def work():
        checkpoint = train.get_checkpoint()
        model = RayTrainReportCallback.get_model(checkpoint) if checkpoint else None
        rows = numpy.concatenate([batch["data"] for batch in train.get_dataset_shard("train").iter_batches()])
        assert xgboost.collective.allreduce(numpy.array([len(rows)]), xgboost.collective.Op.SUM)[0] == 100_000
        xgboost.train(
            {"objective": "binary:logistic", "nthread": 1},
            xgboost.DMatrix(rows, rows[:, 0] > rows[:, 1]),
            ROUNDS - (model.num_boosted_rounds() if model else 0),
            xgb_model=model,
            callbacks=[RayTrainReportCallback(frequency=5), AfterRound()],
        )

    points = numpy.random.default_rng(0).random((110_000, 8))
    result = XGBoostTrainer(
        work,
        datasets={"train": ray.data.from_numpy(numpy.split(points[:100_000], 8))},
        scaling_config=train.ScalingConfig(num_workers=4, placement_strategy="SPREAD"),
        run_config=train.RunConfig(storage_path=str(folder), failure_config=train.FailureConfig(max_failures=3)),
    ).fit()
    model, unseen = RayTrainReportCallback.get_model(result.checkpoint), points[100_000:]
    assert model.num_boosted_rounds() == ROUNDS
    assert numpy.mean((model.predict(xgboost.DMatrix(unseen)) > 0.5) == (unseen[:, 0] > unseen[:, 1])) > 0.98


def boost_and_lose_a_node(folder, cluster, victim):
    import ray

    halfway, victim_id = Path(folder, "halfway"), victim.node_id

    def stall_on_victim(done):
        if done == ROUNDS // 2 and ray.get_runtime_context().get_node_id() == victim_id:
            halfway.touch()
            time.sleep(600)

    with ThreadPoolExecutor() as threads:
        training = threads.submit(boost, folder, stall_on_victim)
        while not (halfway.exists() or training.done()):
            time.sleep(0.05)
        cluster.remove_node(victim, allow_graceful=False)
        training.result()
    assert halfway.exists()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--engine", choices=["treadle", "ray"], default="treadle")
    parser.add_argument("--trials", type=int, default=200)
    parser.add_argument("library", choices=["tune", "train"])
    options = parser.parse_args()
    if options.engine == "treadle":
        import treadle

        treadle.install_as_ray()
    import ray
    from ray.cluster_utils import Cluster

    cluster = Cluster()
    try:
        cpus = [4] if options.library == "tune" else [2] * 4
        nodes = [cluster.add_node(num_cpus=each, object_store_memory=256 << 20) for each in cpus]
        with ray.init(cluster.address), tempfile.TemporaryDirectory() as folder:
            began = time.perf_counter()
            if options.library == "tune":
                search(folder, options.trials)
            else:
                boost_and_lose_a_node(folder, cluster, nodes[-1])
            print(f"{options.library} on {options.engine}: {time.perf_counter() - began:.1f} s", flush=True)
    finally:
        cluster.shutdown()


if __name__ == "__main__":
    main()
