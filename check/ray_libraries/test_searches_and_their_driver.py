"""What a search or a training run keeps does not depend on the node or the folders of its driver."""

import os
import tempfile
from pathlib import Path
from typing import Any

import pyarrow.fs
import pytest
import ray
from ray import train, tune
from ray.experimental import internal_kv
from ray.train.v2.api.data_parallel_trainer import DataParallelTrainer

from support import eventually
from support.signals import Log
from treadle._as_ray.core import keeper

pytestmark = [pytest.mark.short, pytest.mark.usefixtures("job")]


@pytest.mark.parametrize("is_local", [True, False])
def test_what_a_trial_writes_in_its_own_folder_is_kept(is_local: bool, tmp_path: Path) -> None:
    def fit(_config: Any) -> None:
        Path(tune.get_context().get_trial_dir(), "model").write_text("weights")

    other = pyarrow.fs.SubTreeFileSystem(str(tmp_path), pyarrow.fs.LocalFileSystem())
    storage = (
        {"storage_path": f"{tmp_path}/runs"} if is_local else {"storage_path": "runs", "storage_filesystem": other}
    )
    [result] = tune.Tuner(fit, run_config=tune.RunConfig(**storage)).fit()
    assert (tmp_path / result.path / "model").read_text() == "weights"


@pytest.mark.parametrize("name", ["", "checkpoint_{:06}"])
def test_a_checkpoint_from_the_trials_folder_has_its_own_model_only(name: str, tmp_path: Path) -> None:
    def fit(_config: Any) -> None:
        for epoch in range(3):
            (folder := Path(tune.get_context().get_trial_dir(), name.format(epoch))).mkdir(exist_ok=True)
            (folder / "model").write_text(str(epoch))
            tune.report({}, checkpoint=tune.Checkpoint.from_directory(folder))

    [result] = tune.Tuner(fit, run_config=tune.RunConfig(storage_path=str(tmp_path))).fit()
    assert [it.read_text() for it in sorted(Path(result.path).glob("checkpoint_*/**/model"))] == ["0", "1", "2"]


def test_what_the_driver_has_registered_outlasts_the_keepers_process() -> None:
    for key in ("kept", "deleted"):
        internal_kv._internal_kv_put(key, "value")
    internal_kv._internal_kv_del("deleted")
    life = ray.get((actor := keeper.find()).restore.remote({}))
    ray.kill(actor, no_restart=False)
    eventually(lambda: ray.get(actor.restore.remote({})) != life)
    assert [internal_kv._internal_kv_get(key) for key in ("kept", "deleted")] == [b"value", None]


def test_training_goes_on_from_its_checkpoint_when_its_controller_dies(tmp_path: Path, log: Log) -> None:
    class DiesOnce(train.UserCallback):  # type: ignore[misc]
        def after_report(self, run_context: Any, metrics: Any, checkpoint: Any) -> None:
            if metrics == [{"resumed": False}]:
                os._exit(1)

    def loop() -> None:
        log.add(resumed := train.get_checkpoint() is not None)
        with tempfile.TemporaryDirectory() as state:
            train.report({"resumed": resumed}, checkpoint=train.Checkpoint.from_directory(state))

    failures = train.FailureConfig(controller_failure_limit=1)
    settings = train.RunConfig(storage_path=str(tmp_path), callbacks=[DiesOnce()], failure_config=failures)
    assert DataParallelTrainer(loop, run_config=settings).fit().metrics == {"resumed": True}
    assert log.lines() == ["False", "True"]
