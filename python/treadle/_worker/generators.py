"""Wraps a generator function for the options that change how its items are produced."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn

from treadle import _native
from treadle._objects.generator import DynamicObjectRefGenerator
from treadle._serialization import errors
from treadle._submission.templates import CallDetails, DynamicReturns


def adapted(function: Callable[..., Any], details: CallDetails) -> Callable[..., Any]:
    """Returns what to call for a task with these details. For most tasks that is `function` itself."""
    if details.dynamic is not None:
        return partial(_collect_items, function, details.dynamic, details.retried)
    return function


def _collect_items(
    function: Callable[..., Any],
    options: DynamicReturns,
    retried: tuple[type[BaseException], ...],
    /,
    *args: Any,
    **kwargs: Any,
) -> DynamicObjectRefGenerator:
    """Stores each item with `put`, and returns their refs. An exception that is not retried becomes the last ref."""
    task = _native.current_task()
    assert task is not None
    refs = []
    try:
        for item in function(*args, **kwargs):
            value = _Boxed(item) if isinstance(item, _native.ObjectRef) else item
            refs.append(_native.put(value, options.second_copy))
    except Exception as error:
        has_retry = options.retries < 0 or task.attempt < options.retries
        if errors.interruption_behind(error) or (has_retry and isinstance(error, retried)):
            raise
        refs.append(_native.put(_Raising(errors.encode(task.name, error)), options.second_copy))
    return DynamicObjectRefGenerator(refs)


class _Boxed:
    """Is unpickled as the ref that it holds, since `put` refuses a bare ref."""

    def __init__(self, ref: _native.ObjectRef[Any]) -> None:
        self._ref = ref

    def __reduce__(self) -> tuple[Any, ...]:
        return list.pop, ([self._ref],)


class _Raising:
    """Raises a task's error in whoever unpickles it."""

    def __init__(self, encoded_error: bytes) -> None:
        self._encoded_error = encoded_error

    def __reduce__(self) -> tuple[Any, ...]:
        return _raise, (self._encoded_error,)


def _raise(encoded_error: bytes) -> NoReturn:
    raise errors.decode(encoded_error)
