"""The options of tasks, actors and methods: which exist, and how options given at different times are merged.

`checks` has the check for each option's value. `treadle._submission` turns checked options into a template.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any, Literal, TypedDict

from treadle._group_handle import PlacementGroup
from treadle._options import checks, groups, labels
from treadle._options.checks import Check
from treadle.exceptions import UnsupportedError
from treadle.util.scheduling_strategies import (
    NodeAffinitySchedulingStrategy,
    NodeLabelSchedulingStrategy,
    PlacementGroupSchedulingStrategy,
)


class _Placement(TypedDict, total=False):
    num_cpus: float | None
    num_gpus: float | None
    memory: float | None
    resources: Mapping[str, float] | None
    scheduling_strategy: (
        Literal["DEFAULT", "SPREAD"]
        | NodeAffinitySchedulingStrategy
        | NodeLabelSchedulingStrategy
        | PlacementGroupSchedulingStrategy
        | None
    )
    # These three are Ray's older form of `PlacementGroupSchedulingStrategy`.
    placement_group: PlacementGroup | Literal["default"] | None
    placement_group_bundle_index: int | None
    placement_group_capture_child_tasks: bool | None
    accelerator_type: str | None
    label_selector: Mapping[str, str] | None
    fallback_strategy: Sequence[Mapping[str, Mapping[str, str]]] | None
    runtime_env: Mapping[str, Any] | None


class _Call(TypedDict, total=False):
    name: str | None
    # This lets a call outlast a passing error of its own. The gain was not measured. It is off by default, as in Ray,
    # because most exceptions would only recur, and a retry repeats the call's side effects. Turn it on for calls that
    # are safe to repeat. Its only journal entry is promise D95 in journal/runs/promises.md.
    retry_exceptions: bool | Sequence[type[BaseException]] | None
    _generator_backpressure_num_objects: int | None
    # `copies=1` saves the second copy's memory, which is 7.6 GiB in the main job, and no time that could be measured.
    # It is off by default because the loss of one node can then lose the object. Turn it on when memory is short and
    # the result is cheap to compute again. See journal/second-copy.md.
    copies: Literal[1, 2] | None


class TaskOptions(_Placement, _Call, total=False):
    """A task's options, except `num_returns`. That one changes a call's type, so each signature spells it out."""

    max_retries: int | None
    # This starts a task again after 2 s of silence instead of 15 s, and beside an attempt on a slow machine. It is off
    # by default because a short pause would then repeat the task's effects. Turn it on for a task that may run twice at
    # once and be stopped at any point, or for a whole job with TREADLE_IDEMPOTENT=1. See journal/one-attempt.md.
    idempotent: bool | None
    # In a named run, `True` lets a later life take the task's stored result in place of running it. It is off by
    # default because nothing can tell what else a task reads or does. Turn it on for a costly task whose result depends
    # only on its arguments. `False` overrules `init(resume_tasks=...)`. See journal/resume-marks.md.
    resume: bool | None
    max_calls: int | None
    timeout: float | None


class MethodOptions(_Call, total=False):
    concurrency_group: str | None
    max_task_retries: int | None


class ActorOptions(_Placement, total=False):
    name: str | None
    namespace: str | None
    get_if_exists: bool | None
    lifetime: Literal["non_detached"] | None
    # This lets an actor outlast its process or its node. The gain was not measured. It is off by default because a
    # restart resets the actor's state, even if its node was only paused. Turn it on for an actor whose constructor can
    # rebuild its state. See journal/actor-leases.md.
    max_restarts: int | None
    # This lets a call outlast its actor's restart. The gain was not measured. It is off by default because the call may
    # then run twice. Turn it on for methods that are safe to repeat. See promise D22 in journal/runs/promises.md.
    max_task_retries: int | None
    max_concurrency: int | None
    concurrency_groups: Mapping[str, int] | None
    max_pending_calls: int | None
    _actor_generator_backpressure_num_objects: int | None
    # This lets later calls pass one that waits for an input, which can prevent a deadlock. No gain in speed was
    # measured. It is off by default for an actor that runs one call at a time, whose callers rely on their order. Turn
    # it on if the calls do not depend on one another. See journal/actor-call-order.md.
    allow_out_of_order_execution: bool | None
    copies: Literal[1, 2] | None


Options = dict[str, Any]

_PLACEMENT: dict[str, Check] = {
    "num_cpus": checks.amount,
    "num_gpus": checks.gpus,
    "memory": checks.amount,
    "resources": checks.resources,
    "scheduling_strategy": checks.strategy,
    "placement_group": groups.check_group,
    "placement_group_bundle_index": checks.count(-1),
    "placement_group_capture_child_tasks": checks.of_type(bool),
    "accelerator_type": checks.of_type(str),
    "label_selector": labels.check_selector,
    "fallback_strategy": labels.check_fallbacks,
    "runtime_env": checks.runtime_env,
}
# `enable_task_events` is accepted and ignored. A task's event takes only a few bytes on its own node.
# So is `_labels`, by which Ray's dashboard groups tasks.
_COMMON: dict[str, Check] = {
    "copies": checks.count(1, 2),
    "enable_task_events": checks.of_type(bool),
    "_labels": checks.of_type(dict),
}
_CALL: dict[str, Check] = {
    "name": checks.of_type(str),
    "num_returns": checks.returns,
    "retry_exceptions": checks.retry_exceptions,
    "_generator_backpressure_num_objects": checks.limit,
}
_TASK: dict[str, Check] = {
    "max_retries": checks.count(-1),
    "max_calls": checks.count(0),
    "timeout": checks.seconds,
    "idempotent": checks.of_type(bool),
    "resume": checks.of_type(bool),
}
_METHOD: dict[str, Check] = {"max_task_retries": checks.count(-1)}
_ACTOR: dict[str, Check] = {
    "name": checks.not_empty,
    "namespace": checks.not_empty,
    "get_if_exists": checks.of_type(bool),
    "lifetime": checks.lifetime,
    "max_restarts": checks.count(-1),
    "max_concurrency": checks.count(1),
    "concurrency_groups": checks.concurrency_groups,
    "max_pending_calls": checks.count(-1),
    "_actor_generator_backpressure_num_objects": checks.limit,
    "allow_out_of_order_execution": checks.of_type(bool),
}
_CHECKS = {
    "task": _COMMON | _PLACEMENT | _CALL | _TASK,
    "method": _COMMON | _CALL | _METHOD | {"concurrency_group": checks.of_type(str)},
    "actor": _COMMON | _PLACEMENT | _METHOD | _ACTOR,
}
_UNSUPPORTED = {
    "object_store_memory": "A full store spills to disk.",
    "tensor_transport": "Tensors travel as other values do.",
}


def checked(subject: Literal["task", "actor", "method"], options: Mapping[str, Any]) -> Options:
    """Checks each option, and returns them all as given. `None` is always valid, and stands for the default."""
    valid = _CHECKS[subject]
    for name, value in options.items():
        if name not in valid and name not in _UNSUPPORTED:
            raise ValueError(f"Invalid option keyword '{name}' for {subject}s. Valid ones are {sorted(valid)}.")
        if value is None:
            continue
        if name in _UNSUPPORTED:
            raise UnsupportedError(f"Treadle does not support the option '{name}'. {_UNSUPPORTED[name]}")
        valid[name](name, value)
    return dict(options)


def merged(base: Options, overrides: Options) -> Options:
    """Returns `base` with `overrides` on top, without the options that are left at their defaults."""
    options = base | overrides
    # Here alone `None` is not the default: it takes a task out of the group that would capture it.
    if options.get("placement_group", "default") is None and options.get("scheduling_strategy") is None:
        options["scheduling_strategy"] = "DEFAULT"
    return {name: _snapshot(value) for name, value in options.items() if value is not None}


def _snapshot(value: object) -> object:
    """Copies a dict or a list, because its owner may change it before the first call reads the options."""
    if isinstance(value, Mapping):
        return {name: _snapshot(item) for name, item in value.items()}
    return tuple(map(_snapshot, value)) if isinstance(value, list) else value
