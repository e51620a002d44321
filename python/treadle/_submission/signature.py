"""Checks a call's arguments when the call is submitted, so that a mistake is raised where it was made."""

from __future__ import annotations

import inspect
import sys
from collections.abc import Callable
from inspect import Parameter
from typing import Any

_MOST_SHAPES = 64
_UNEVALUATED: dict[str, Any] = {}
if sys.version_info >= (3, 14):
    import annotationlib

    # An annotation may name what is defined later, or only for a type checker.
    _UNEVALUATED["annotation_format"] = annotationlib.Format.STRING


class Signature:
    """A function's parameters. Their defaults and annotations are left out, because those may not be picklable."""

    def __init__(self, name: str, function: Callable[..., object], skip_self: bool = False) -> None:
        try:
            parameters = list(inspect.signature(function, **_UNEVALUATED).parameters.values())
        except (TypeError, ValueError):  # A native function may not declare its parameters.
            parameters = [Parameter("args", Parameter.VAR_POSITIONAL), Parameter("kwargs", Parameter.VAR_KEYWORD)]
        if skip_self and parameters and parameters[0].kind != Parameter.VAR_POSITIONAL:
            del parameters[0]
        self._name = name
        self.yields = yields(function)
        self._parameters = [(each.name, int(each.kind), each.default is not Parameter.empty) for each in parameters]
        self._accepted: set[tuple[object, ...]] = set()

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_accepted": set()}

    def check(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        shape = (len(args), *kwargs)
        if shape in self._accepted:
            return
        try:
            inspect.Signature([_parameter(*each) for each in self._parameters]).bind(*args, **kwargs)
        except TypeError as error:
            raise TypeError(f"{self._name}.remote(): {error}") from None
        if len(self._accepted) < _MOST_SHAPES:
            self._accepted.add(shape)


def _parameter(name: str, kind: Any, has_default: bool) -> Parameter:
    return Parameter(name, kind, default=None if has_default else Parameter.empty)


def yields(function: object) -> bool:
    return inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function)


def is_async(function: object) -> bool:
    return inspect.iscoroutinefunction(function) or inspect.isasyncgenfunction(function)
