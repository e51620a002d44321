"""Gives a task whose operator has no seed, such as `random_sample` or `uuid()`, one that its retries repeat."""

from __future__ import annotations

import hashlib
import itertools
import secrets
import uuid
from types import SimpleNamespace
from typing import Any

from treadle._as_ray.data.retries import first_accepted

_KEY = "treadle_seed"


def _seed_of_task(bits: int = 32) -> int | None:
    from ray.data._internal.execution.interfaces import TaskContext

    if (task := TaskContext.get_current()) is None:
        return None
    if _KEY not in task.kwargs:
        task.kwargs[_KEY] = first_accepted(secrets.token_hex()), itertools.count()
    # Operators that are fused into one task must not share a seed, and one UUID must not reveal the next.
    secret, draws = task.kwargs[_KEY]
    return int.from_bytes(hashlib.blake2b(f"{secret} {next(draws)}".encode(), digest_size=bits // 8).digest())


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


def _patch_expressions(module: Any) -> None:
    evaluate = module.eval_random

    def evaluate_with_seed(*args: Any, seed: int | None = None, **kwargs: Any) -> Any:
        return evaluate(*args, seed=_seed_of_task(128) if seed is None else seed, **kwargs)

    def uuid4() -> uuid.UUID:
        return uuid.uuid4() if (bits := _seed_of_task(128)) is None else uuid.UUID(int=bits, version=4)

    module.eval_random, module.uuid = evaluate_with_seed, SimpleNamespace(uuid4=uuid4)


PATCHES = {
    "ray.data._internal.planner.plan_expression.synthetic_impl": _patch_expressions,
    "ray.data._internal.random_config": _patch_rows,
    "ray.data.datasource.file_based_datasource": _patch_files,
}
