"""Sends the arguments that a shuffle's reducers share once, and not with each of them."""

from __future__ import annotations

import inspect
import threading
from types import SimpleNamespace
from typing import Any

import treadle

# The arguments that all of one shuffle's reducers share.
_SHARED_ARGUMENTS = ("reduce_fn", "map_transformer", "data_context")


class _ReduceTask(threading.local):
    """Puts the shared arguments once, as Data does for its maps. They go with the thread of the dataset's execution."""

    def __init__(self, task: Any) -> None:
        self._task = task
        self._parameters = list(inspect.signature(task._definition.target).parameters)
        # Each value is kept beside its ref, so that no other takes its id.
        self._put: dict[int, tuple[object, treadle.ObjectRef[Any]]] = {}

    def options(self, **options: Any) -> Any:
        task = self._task.options(**options)
        return SimpleNamespace(remote=lambda *args: task.remote(*map(self._as_argument, self._parameters, args)))

    def _as_argument(self, parameter: str, value: object) -> object:
        if parameter not in _SHARED_ARGUMENTS or value is None:
            return value
        if id(value) not in self._put:
            self._put[id(value)] = value, treadle.put(value)
        return self._put[id(value)][1]


def _patch_reducers(module: Any) -> None:
    module._shuffle_reduce_task = _ReduceTask(module._shuffle_reduce_task)


PATCHES = {"ray.data._internal.execution.operators.shuffle_operators.shuffle_reduce_operator": _patch_reducers}
