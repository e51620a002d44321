"""Restarts Train's controller elsewhere when its node fails, after which it goes on from the run's last checkpoint.

Train ties it to the driver's node for good, since on Ray a driver dies with its node. Treadle's moves to another.
"""

from __future__ import annotations

import threading
from typing import Any

import treadle
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def _patch_trainer(module: Any) -> None:
    class TrainController(module.TrainController):  # type: ignore[misc]
        async def run_for_result(self) -> Any:
            """This is one call, since a life that had not run would have no result."""
            await self.run()
            return self.get_result()

    def run(trainer: Any, **arguments: Any) -> Any:
        quiet = {
            module.RAY_WARN_BLOCKING_GET_INSIDE_ASYNC_ENV_VAR: module.DEFAULT_RAY_WARN_BLOCKING_GET_INSIDE_ASYNC_VALUE
        }
        # By default the controller's own limit is endless, since Train applies it only to errors that pass.
        limits = trainer.run_config.failure_config
        restarts = limits.max_failures if limits.controller_failure_limit == -1 else limits.controller_failure_limit
        controller = module.ray.remote(
            num_cpus=0,
            max_restarts=restarts,
            max_task_retries=restarts,
            runtime_env={"env_vars": quiet | module.get_env_vars_to_propagate()},
            scheduling_strategy=NodeAffinitySchedulingStrategy(treadle.get_runtime_context().get_node_id(), soft=True),
        )(TrainController).remote(**arguments)
        if threading.current_thread() is threading.main_thread():
            trainer._register_sigint_handler(controller)
        return treadle.get(controller.run_for_result.remote())

    module.DataParallelTrainer._initialize_and_run_controller = run


PATCHES = {"ray.train.v2.api.data_parallel_trainer": _patch_trainer}
