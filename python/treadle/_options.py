"""The options of tasks, actors and methods: which exist, and which values they take.

As in Ray, a value of the wrong type is a `TypeError`, and a bad value or an unknown name is a `ValueError`.
"""

from __future__ import annotations

import os
from collections.abc import Callable, Mapping, Sequence
from types import ModuleType
from typing import Any, Literal, TypedDict

from treadle.exceptions import UnsupportedError
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

_SMALLEST_AMOUNT = 0.0001
_LARGEST_COUNT = 2**32 - 2
_LARGEST_NUMBER = 1e15


class _Placement(TypedDict, total=False):
    num_cpus: float | None
    num_gpus: float | None
    resources: Mapping[str, float] | None
    scheduling_strategy: Literal["DEFAULT", "SPREAD"] | NodeAffinitySchedulingStrategy | None
    runtime_env: Mapping[str, Any] | None


class _Call(TypedDict, total=False):
    name: str | None
    retry_exceptions: bool | Sequence[type[BaseException]] | None
    copies: Literal[1, 2] | None


class TaskOptions(_Placement, _Call, total=False):
    """All but `num_returns`, which changes the type of a call and so is spelled out wherever it is taken."""

    max_retries: int | None
    max_calls: int | None
    timeout: float | None


class MethodOptions(_Call, total=False):
    max_task_retries: int | None


class ActorOptions(_Placement, total=False):
    name: str | None
    namespace: str | None
    get_if_exists: bool | None
    lifetime: Literal["non_detached"] | None
    max_restarts: int | None
    max_task_retries: int | None
    max_concurrency: int | None
    copies: Literal[1, 2] | None


Options = dict[str, Any]
Check = Callable[[str, Any], None]


def _expect(name: str, value: object, *kinds: type) -> None:
    if not isinstance(value, kinds):
        expected = " or ".join(kind.__name__ for kind in kinds)
        raise TypeError(f"The option '{name}' must be of type {expected}, not {type(value).__name__}.")


def _of_type(kind: type) -> Check:
    return lambda name, value: _expect(name, value, kind)


def _count(least: int, most: int = _LARGEST_COUNT) -> Check:
    def check(name: str, value: Any) -> None:
        _expect(name, value, int)
        if not least <= value <= most:
            unlimited = " (which means no limit)" if least == -1 else ""
            raise ValueError(f"The option '{name}' must be from {least}{unlimited} to {most}, not {value}.")

    return check


def check_amount(name: str, value: Any) -> None:
    _expect(name, value, int, float)
    if not 0 <= value < _LARGEST_NUMBER:
        raise ValueError(f"The amount of '{name}' must be finite and not negative, not {value}.")
    if 0 < value < _SMALLEST_AMOUNT:
        raise ValueError(f"The amount of '{name}' must be 0 or at least {_SMALLEST_AMOUNT}, not {value}.")


def _gpus(name: str, value: Any) -> None:
    check_amount(name, value)
    if value > 1 and value != int(value):
        raise ValueError(f"Above 1, '{name}' must be a whole number, not {value}.")


def check_resources(name: str, value: Any) -> None:
    _expect(name, value, Mapping)
    for resource, amount in value.items():
        _expect(f"{name} key", resource, str)
        if resource in ("CPU", "GPU"):
            raise ValueError(f"Use 'num_{resource.lower()}s' instead of {resource!r} in '{name}'.")
        check_amount(resource, amount)


def _seconds(name: str, value: Any) -> None:
    _expect(name, value, int, float)
    if not 0 < value < _LARGEST_NUMBER:
        raise ValueError(f"The option '{name}' must be a positive number of seconds, not {value}.")


def _returns(name: str, value: Any) -> None:
    _expect(name, value, int, str)
    if value == "dynamic":
        raise UnsupportedError("Treadle does not support num_returns='dynamic'. Use num_returns='streaming'.")
    if isinstance(value, int):
        _count(0)(name, value)
    elif value != "streaming":
        raise ValueError(f"The option '{name}' must be a number or 'streaming', not {value!r}.")


def _retry_exceptions(name: str, value: Any) -> None:
    _expect(name, value, bool, list, tuple)
    for kind in () if isinstance(value, bool) else value:
        if not (isinstance(kind, type) and issubclass(kind, BaseException)):
            raise TypeError(f"The option '{name}' must be a bool or a list of exception classes, but has {kind!r}.")


def _strategy(name: str, value: Any) -> None:
    _expect(name, value, str, NodeAffinitySchedulingStrategy)
    if isinstance(value, str) and value not in ("DEFAULT", "SPREAD"):
        raise ValueError(f"The option '{name}' must be 'DEFAULT', 'SPREAD' or a node affinity, not {value!r}.")


def _lifetime(name: str, value: Any) -> None:
    _expect(name, value, str)
    if value == "detached":
        raise UnsupportedError(
            "Treadle does not support lifetime='detached'. Keep a handle to the actor in a process that stays alive."
        )
    if value != "non_detached":
        raise ValueError(f"The option '{name}' must be None or 'non_detached', not {value!r}.")


def _not_empty(name: str, value: Any) -> None:
    _expect(name, value, str)
    if not value:
        raise ValueError(f"The option '{name}' must not be an empty string.")


def check_runtime_env(name: str, value: Any) -> None:
    _expect(name, value, Mapping)
    for field, setting in value.items():
        if field not in _RUNTIME_ENV:
            raise UnsupportedError(
                f"Treadle does not support {field!r} in a runtime_env, only {', '.join(map(repr, _RUNTIME_ENV))}. "
                "Install the same packages on every node."
            )
        if setting is not None:
            _RUNTIME_ENV[field](field, setting)


def _variables(name: str, value: Any) -> None:
    _expect(name, value, Mapping)
    for variable, setting in value.items():
        _expect(f"{name} key", variable, str)
        _expect(f"{name}[{variable}]", setting, str)
        if not variable or "=" in variable or "\0" in variable + setting:
            raise ValueError(f"The variable {variable!r} in '{name}' is not one that an environment can hold.")


def _list_of(*kinds: type) -> Check:
    def check(name: str, value: Any) -> None:
        _expect(name, value, list, tuple)
        for item in value:
            _expect(f"{name} item", item, *kinds)

    return check


def _job_only(name: str, value: Any) -> None:
    check_runtime_env(name, value)
    if any(value.values()):
        raise UnsupportedError("Treadle does not support a runtime_env on a task or an actor. Give it to init().")


_RUNTIME_ENV: dict[str, Check] = {
    "working_dir": lambda name, value: _expect(name, value, str, os.PathLike),
    "py_modules": _list_of(str, os.PathLike, ModuleType),
    "excludes": _list_of(str),
    "env_vars": _variables,
}
_PLACEMENT: dict[str, Check] = {
    "num_cpus": check_amount,
    "num_gpus": _gpus,
    "resources": check_resources,
    "scheduling_strategy": _strategy,
    "runtime_env": _job_only,
}
# A task's event is a few bytes on its own node, so turning it off would save nothing.
_COMMON: dict[str, Check] = {"copies": _count(1, 2), "enable_task_events": _of_type(bool)}
_CALL: dict[str, Check] = {"name": _of_type(str), "num_returns": _returns, "retry_exceptions": _retry_exceptions}
_CHECKS: dict[str, dict[str, Check]] = {
    "task": _PLACEMENT | _COMMON | _CALL | {"max_retries": _count(-1), "max_calls": _count(0), "timeout": _seconds},
    "method": _COMMON | _CALL | {"max_task_retries": _count(-1)},
    "actor": _PLACEMENT
    | _COMMON
    | {
        "name": _not_empty,
        "namespace": _not_empty,
        "get_if_exists": _of_type(bool),
        "lifetime": _lifetime,
        "max_restarts": _count(-1),
        "max_task_retries": _count(-1),
        "max_concurrency": _count(1),
    },
}
_UNSUPPORTED = {
    "placement_group": "Use custom resources or NodeAffinitySchedulingStrategy.",
    "placement_group_bundle_index": "Use custom resources or NodeAffinitySchedulingStrategy.",
    "placement_group_capture_child_tasks": "Use custom resources or NodeAffinitySchedulingStrategy.",
    "accelerator_type": "Use a custom resource.",
    "label_selector": "Use a custom resource.",
    "fallback_strategy": "Use NodeAffinitySchedulingStrategy with soft=True.",
    "memory": "Use a custom resource.",
    "object_store_memory": "A full store spills to disk.",
    "concurrency_group": "Use max_concurrency, or a second actor.",
    "concurrency_groups": "Use max_concurrency, or a second actor.",
    "allow_out_of_order_execution": "Each caller's calls start in the order in which they were made.",
    "max_pending_calls": "Bound the calls in flight with wait().",
    "tensor_transport": "Tensors travel as other values do.",
    "_generator_backpressure_num_objects": "A generator runs ahead of its reader, and a full store spills to disk.",
}


def checked(subject: Literal["task", "actor", "method"], options: Mapping[str, Any]) -> Options:
    """The options as given, once each has passed. `None` passes, and stands for the default."""
    checks = _CHECKS[subject]
    for name, value in options.items():
        if name not in checks and name not in _UNSUPPORTED:
            raise ValueError(f"Invalid option keyword '{name}' for {subject}s. Valid ones are {sorted(checks)}.")
        if value is None:
            continue
        if name in _UNSUPPORTED:
            raise UnsupportedError(f"Treadle does not support the option '{name}'. {_UNSUPPORTED[name]}")
        checks[name](name, value)
    return dict(options)


def merged(base: Options, overrides: Options) -> Options:
    """`base` with `overrides` on top, and without the options that are left at their defaults."""
    return {name: _snapshot(value) for name, value in (base | overrides).items() if value is not None}


def _snapshot(value: object) -> object:
    """Options are read at the first call, and by then the caller may have changed a dict or a list of theirs."""
    if isinstance(value, Mapping):
        return dict(value)
    return tuple(value) if isinstance(value, list) else value
