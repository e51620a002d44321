"""Gives a task whose operator has no seed, such as `random_sample`, a random one that its retries repeat."""

from __future__ import annotations

import random
import secrets
from typing import Any

from treadle._as_ray.data.retries import first_accepted

_KEY = "treadle_seed"


def _seed_of_task() -> int | None:
    from ray.data._internal.execution.interfaces import TaskContext

    if (task := TaskContext.get_current()) is None:
        return None
    if _KEY not in task.kwargs:
        task.kwargs[_KEY] = random.Random(first_accepted(secrets.token_hex()))
    seed: int = task.kwargs[_KEY].getrandbits(32)  # Operators that are fused into one task must not share a seed.
    return seed


def _patch_rows(module: Any) -> None:
    get_seeds = module.RandomSeedConfig.get_seed_tuple

    def get_or_draw(config: Any, *, data_context: Any) -> Any:
        if config.seed is None and (seed := _seed_of_task()) is not None:
            return module.SeedTuple(seed=seed, execution_idx=None)
        return get_seeds(config, data_context=data_context)

    module.RandomSeedConfig.get_seed_tuple = get_or_draw


def _patch_files(module: Any) -> None:
    get_seed = module.FileShuffleConfig.get_seed

    def get_or_draw(config: Any, execution_idx: int = 0) -> Any:
        return _seed_of_task() if config.seed is None else get_seed(config, execution_idx)

    module.FileShuffleConfig.get_seed = get_or_draw


PATCHES = {"ray.data._internal.random_config": _patch_rows, "ray.data.datasource.file_based_datasource": _patch_files}
