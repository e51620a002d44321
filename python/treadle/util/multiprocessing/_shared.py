"""Keeps the identity of the objects that a pool's initializer can fill, as a fork does.

A function may reach such an object by another way than its global's name: through a bound method, another global or a
default argument. So the objects travel once, with the initializer, and a function's pickle refers to them by number.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from functools import partial
from types import BuiltinMethodType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from treadle._serialization.imports import loads
from treadle._serialization.pickling import SubstitutingPickler, has_python_reducer

_UNCHANGING = {str, bytes, int, float, complex, bool, type(None), ModuleType}

# In a pool's process, this has the copies of `Shared.objects`.
received: list[object] = []


class Shared:
    """The objects that a script's initializer leads to, through the script's own objects and plain containers."""

    def __init__(self, initializer: object) -> None:
        self.objects: list[object] = []
        pending, seen = [initializer.func if type(initializer) is partial else initializer], set[int]()
        pending = list(filter(_travels_by_value, pending))
        while pending:
            kind = type(found := pending.pop())
            if kind in _UNCHANGING or issubclass(kind, type) or id(found) in seen:
                continue
            seen.add(id(found))
            pending += _parts_of(found)
            if kind not in (FunctionType, tuple, frozenset):
                self.objects.append(found)
        self._numbers = {id(found): number for number, found in enumerate(self.objects)}

    def link(self, function: Any) -> Any:
        """Returns what to send in place of the function. The arguments of a `partial` are copied, as any others are."""
        if self.objects and type(function) is partial and _is_top_level(function.func):
            return partial(self.link(function.func), *function.args, **function.keywords)
        return _Linked(function, self._stand_in) if self.objects and _is_top_level(function) else function

    def _stand_in(self, value: object) -> object:
        number = self._numbers.get(id(value))
        return None if number is None else _Received(number)


class _Linked:
    """Is unpickled as the function, with the process's own copies of the shared objects."""

    def __init__(self, function: FunctionType, stand_in: Callable[[object], object]) -> None:
        self._function, self._stand_in = function, stand_in

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        return self._function(*arguments, **keywords)

    def __reduce__(self) -> tuple[Any, ...]:
        pickled, *buffers = SubstitutingPickler(self._stand_in).parts(self._function)
        return loads, (pickled, buffers)


class _Received:
    def __init__(self, number: int) -> None:
        self._number = number

    def __reduce__(self) -> tuple[Any, ...]:
        return _received_object, (self._number,)


def _received_object(number: int) -> object:
    return received[number]


def _travels_by_value(function: object) -> bool:
    return type(function) is FunctionType and not cloudpickle._should_pickle_by_reference(function)


def _is_top_level(function: Any) -> bool:
    """The standard pool refuses a lambda or a local function. As in Ray, that is sent with its present variables."""
    return _travels_by_value(function) and "<" not in function.__qualname__


def _is_pickled_as_its_attributes(kind: Any) -> bool:
    return kind.__reduce__ is object.__reduce__ and not has_python_reducer(kind)


def _parts_of(value: Any) -> Iterable[object]:
    """Returns only objects that are sure to be in the value's pickle, since any other may not be picklable."""
    if _travels_by_value(value):
        return [*cloudpickle._function_getstate(value)[1]["__globals__"].values(), value.__defaults__]
    if type(value) is BuiltinMethodType:
        return [value.__self__] if type(value.__self__) in (dict, list, set) else ()
    if type(value).__module__ == "__main__" and _is_pickled_as_its_attributes(type(value)):
        return list(dict.values(getattr(value, "__dict__", {})))
    if type(value) is dict:
        return list(value.values())
    return list(value) if type(value) in (list, tuple) else ()
