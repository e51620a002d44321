"""Runs Daft's default shuffle in the place of its Flight shuffle.

That one writes rows to files that any user can read, under names that all jobs share, and serves them without the key.
The default's pieces are in the object store, which spills them to disk just as well.
"""

from __future__ import annotations

from types import SimpleNamespace
from typing import Any


def _adapt_runner(module: Any) -> None:
    plan = module.DistributedPhysicalPlan.from_logical_plan_builder

    def plan_without_flight(builder: Any, query_id: str, settings: Any) -> Any:
        if settings.shuffle_algorithm == "flight_shuffle":
            settings = settings.with_config_values(shuffle_algorithm="auto")
        return plan(builder, query_id, settings)

    module.DistributedPhysicalPlan = SimpleNamespace(from_logical_plan_builder=plan_without_flight)


PATCHES = {"daft.runners.ray_runner": _adapt_runner}
