"""The checks for the value of each option. Each check is also given the option's name, for its error message.

As in Ray, a value of the wrong type is a `TypeError`, and a bad value is a `ValueError`.
"""

import os
from collections.abc import Callable, Mapping
from types import ModuleType
from typing import Any

from treadle.exceptions import UnsupportedError
from treadle.util.scheduling_strategies import (
    NodeAffinitySchedulingStrategy,
    NodeLabelSchedulingStrategy,
    PlacementGroupSchedulingStrategy,
)

_SMALLEST_AMOUNT = 0.0001
_LARGEST_COUNT = 2**32 - 2
_LARGEST_NUMBER = 1e15

Check = Callable[[str, Any], None]


def _expect(name: str, value: object, *kinds: type) -> None:
    if not isinstance(value, kinds):
        expected = " or ".join(kind.__name__ for kind in kinds)
        raise TypeError(f"The option '{name}' must be of type {expected}, not {type(value).__name__}.")


def of_type(kind: type) -> Check:
    return lambda name, value: _expect(name, value, kind)


def count(least: int, most: int = _LARGEST_COUNT) -> Check:
    def check(name: str, value: Any) -> None:
        _expect(name, value, int)
        if not least <= value <= most:
            unlimited = " (which means no limit)" if least == -1 else ""
            raise ValueError(f"The option '{name}' must be from {least}{unlimited} to {most}, not {value}.")

    return check


def limit(name: str, value: Any) -> None:
    _expect(name, value, int)
    if value != -1 and not 0 < value <= _LARGEST_COUNT:
        raise ValueError(f"The option '{name}' must be > 0, or -1 for no limit. {name}={value} is not allowed.")


def concurrency_groups(name: str, value: Any) -> None:
    if value == []:  # Ray accepts a list too, but only an empty one.
        return
    _expect(name, value, Mapping)
    for group, concurrency in value.items():
        _expect(f"{name} key", group, str)
        count(1)(f"{name}[{group}]", concurrency)


def amount(name: str, value: Any) -> None:
    _expect(name, value, int, float)
    if not 0 <= value < _LARGEST_NUMBER:
        raise ValueError(f"The amount of '{name}' must be finite and not negative, not {value}.")
    if 0 < value < _SMALLEST_AMOUNT:
        raise ValueError(f"The amount of '{name}' must be 0 or at least {_SMALLEST_AMOUNT}, not {value}.")


def gpus(name: str, value: Any) -> None:
    amount(name, value)
    if value > 1 and value != int(value):
        raise ValueError(f"Above 1, '{name}' must be a whole number, not {value}.")


def resources(name: str, value: Any) -> None:
    _expect(name, value, Mapping)
    for resource, given in value.items():
        _expect(f"{name} key", resource, str)
        if resource in ("CPU", "GPU"):
            raise ValueError(f"Use 'num_{resource.lower()}s' instead of {resource!r} in '{name}'.")
        amount(resource, given)


def seconds(name: str, value: Any) -> None:
    _expect(name, value, int, float)
    if not 0 < value < _LARGEST_NUMBER:
        raise ValueError(f"The option '{name}' must be a positive number of seconds, not {value}.")


def returns(name: str, value: Any) -> None:
    _expect(name, value, int, str)
    if isinstance(value, int):
        count(0)(name, value)
    elif value not in ("streaming", "dynamic"):
        raise ValueError(f"The option '{name}' must be a number, 'streaming' or 'dynamic', not {value!r}.")


def retry_exceptions(name: str, value: Any) -> None:
    _expect(name, value, bool, list, tuple)
    for kind in () if isinstance(value, bool) else value:
        if not (isinstance(kind, type) and issubclass(kind, BaseException)):
            raise TypeError(f"The option '{name}' must be a bool or a list of exception classes, but has {kind!r}.")


def strategy(name: str, value: Any) -> None:
    _expect(
        name, value, str, NodeAffinitySchedulingStrategy, NodeLabelSchedulingStrategy, PlacementGroupSchedulingStrategy
    )
    if isinstance(value, str) and value not in ("DEFAULT", "SPREAD"):
        raise ValueError(f"The option '{name}' must be 'DEFAULT', 'SPREAD' or a strategy object, not {value!r}.")


def lifetime(name: str, value: Any) -> None:
    _expect(name, value, str)
    if value not in ("detached", "non_detached"):
        raise ValueError(f"The option '{name}' must be None, 'detached' or 'non_detached', not {value!r}.")


def not_empty(name: str, value: Any) -> None:
    _expect(name, value, str)
    if not value:
        raise ValueError(f"The option '{name}' must not be an empty string.")


def runtime_env(name: str, value: Any) -> None:
    _expect(name, value, Mapping)
    for field, setting in value.items():
        if field not in _RUNTIME_ENV:
            raise UnsupportedError(
                f"Treadle does not support {field!r} in a runtime_env, only {', '.join(map(repr, _RUNTIME_ENV))}. "
                "List packages under 'pip', or install them on every node."
            )
        if setting is not None:
            _RUNTIME_ENV[field](field, setting)
    if value.get("pip") and value.get("uv"):
        raise ValueError(f"The option '{name}' may have 'pip' or 'uv', but not both.")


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


def _fields(name: str, value: Any, valid: Mapping[str, Check]) -> None:
    _expect(name, value, Mapping)
    for field, setting in value.items():
        if field not in valid:
            raise UnsupportedError(f"Treadle does not support {field!r} in '{name}', only {sorted(valid)}.")
        valid[field](field, setting)


def _package_list(name: str, value: Any) -> None:
    """Accepts a list of requirements, or the path of a requirements file."""
    if not isinstance(value, str | os.PathLike):
        _list_of(str)(name, value)


def _packages(install_options: str) -> Check:
    def check(name: str, value: Any) -> None:
        if not isinstance(value, Mapping):
            return _package_list(name, value)
        _fields(
            name, value, {"packages": _package_list, f"{name}_check": of_type(bool), install_options: _list_of(str)}
        )
        if "packages" not in value:
            raise ValueError(f"The option '{name}' must have the field 'packages'.")

    return check


def _setup_timeout(name: str, value: Any) -> None:
    count(-1)(name, value)
    if value == 0:
        raise ValueError(f"The option '{name}' must be a positive number of seconds, or -1 for no limit.")


# `eager_install` is accepted and has no effect: a machine installs packages when its first task needs them.
_CONFIG: dict[str, Check] = {"setup_timeout_seconds": _setup_timeout, "eager_install": of_type(bool)}
_RUNTIME_ENV: dict[str, Check] = {
    "working_dir": lambda name, value: _expect(name, value, str, os.PathLike),
    "py_modules": _list_of(str, os.PathLike, ModuleType),
    "excludes": _list_of(str),
    "env_vars": _variables,
    "pip": _packages("pip_install_options"),
    "uv": _packages("uv_pip_install_options"),
    "config": lambda name, value: _fields(name, value, _CONFIG),
}
