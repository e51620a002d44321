"""Runs Data's default shuffle in the place of its older one, whose maps hand their rows to aggregating actors.

Those actors cannot tell a retry from a new map, so they count its rows twice. They also die with their node.
"""

from __future__ import annotations

from typing import Any


def _patch_context(module: Any) -> None:
    chosen, strategies = module.DataContext.shuffle_strategy, module.ShuffleStrategy

    def without_actors(context: Any) -> Any:
        strategy = chosen.fget(context)
        return strategies.SHUFFLE_V2 if strategy == strategies.HASH_SHUFFLE else strategy

    module.DataContext.shuffle_strategy = chosen.getter(without_actors)


def _patch_planner(module: Any) -> None:
    def plan_join(join: Any, inputs: Any, context: Any) -> Any:
        """Under the sorting strategies too, a join would use those actors."""
        if join.condition is not None:
            raise module._unsupported_join_condition_error(join)
        return module._plan_join_shuffle_v2(join, inputs, context)

    module.Planner._DEFAULT_PLAN_FNS[module.Join] = plan_join


PATCHES = {"ray.data.context": _patch_context, "ray.data._internal.planner.planner": _patch_planner}
