"""Pickles annotations and type parameters, which newer versions of Python evaluate only when they are read.

Cloudpickle drops a class's annotations unless something has read them, and fails on a function whose annotations name
what is not defined. It knows neither `type` aliases nor any type parameter but a plain `TypeVar`.
"""

from __future__ import annotations

import copy
import functools
import sys
import typing
from collections.abc import Callable, Iterator
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

ARE_DEFERRED = sys.version_info >= (3, 14)
# The formats of `annotationlib`: values, forward references and text.
_VALUE, _FORMATS = 1, (1, 3, 4)
_NO_DEFAULT = getattr(typing, "NoDefault", None)


def is_deferred_annotator(function: FunctionType) -> bool:
    return ARE_DEFERRED and function.__name__ == "__annotate__"


def reduce_annotator(annotate: Any, owner: object = None) -> tuple[Any, ...]:
    """Sends what the function answers, since its closure may be the whole namespace of a class."""
    answers: dict[int, Any] = {}
    if sys.version_info >= (3, 14):
        import annotationlib

        for number in _FORMATS:
            form = annotationlib.Format(number)
            answers[number] = _outcome(
                functools.partial(annotationlib.call_annotate_function, annotate, form, owner=owner)
            )
    return _Annotator, (), {"answers": answers}


def _outcome(evaluate: Callable[[], object]) -> Any:
    try:
        return evaluate()
    except Exception as error:  # An annotation may be any expression.
        return error.with_traceback(None)


def _value_of(outcome: Any) -> Any:
    if isinstance(outcome, Exception):
        raise copy.copy(outcome)
    return outcome


class _Annotator:
    """An `__annotate__` function that answers, or raises, as the original did."""

    answers: dict[int, Any]

    def __call__(self, form: int, /) -> dict[str, Any]:
        if form not in self.answers:
            raise NotImplementedError(form)
        return dict(_value_of(self.answers[form]))


class _Unevaluated:
    """Is unpickled as the `__annotate__` of a function or a class."""

    def __init__(self, owner: Any) -> None:
        self._owner = owner

    def __reduce__(self) -> tuple[Any, ...]:
        return reduce_annotator(self._owner.__annotate__, self._owner)


def reduce_function(function: Any, reduce: Callable[[Any], Any]) -> Any:
    """Completes what `reduce`, which is cloudpickle's, makes of a function."""
    if ARE_DEFERRED and function.__annotate__ and isinstance(_outcome(lambda: function.__annotations__), Exception):
        if cloudpickle._should_pickle_by_reference(function):
            return NotImplemented
        reduced = reduce(_without_annotations(function))
        del reduced[2][1]["__annotations__"]
        reduced[2][1]["__annotate__"] = _Unevaluated(function)
    else:
        reduced = reduce(function)
    if reduced is not NotImplemented and (parameters := getattr(function, "__type_params__", ())):
        reduced[2][1]["__type_params__"] = parameters
    return reduced


def _without_annotations(function: FunctionType) -> FunctionType:
    twin = FunctionType(function.__code__, function.__globals__, None, function.__defaults__, function.__closure__)
    for name in ("__name__", "__qualname__", "__module__", "__doc__", "__kwdefaults__", "__dict__"):
        setattr(twin, name, getattr(function, name))
    return twin


def add_annotations(kind: Any, members: dict[str, Any]) -> None:
    """Adds a class's annotations to its members, in the same form whether or not anything has read them."""
    if not ARE_DEFERRED or "__annotations__" in members:
        return
    members.pop("__annotate_func__", None)
    members.pop("__annotations_cache__", None)
    annotations = _outcome(lambda: vars(type)["__annotations__"].__get__(kind))
    if isinstance(annotations, Exception):
        members["__annotate__"] = _Unevaluated(kind)
    elif annotations:
        members["__annotations__"] = annotations


def reduce(hint: Any) -> Any:
    """Takes any object whose class is in one of `MODULES`. Returns None if it needs nothing special."""
    reducer = _REDUCERS.get(type(hint).__name__)
    if reducer is None or (reducer is not _reduce_forward_reference and _is_importable(hint)):
        return None
    return reducer(hint)


def _is_importable(hint: Any) -> bool:
    found = cloudpickle._lookup_module_and_qualname(hint, name=getattr(hint, "__qualname__", hint.__name__))
    return found is not None and not cloudpickle._is_registered_pickle_by_value(found[0])


def _reduce_forward_reference(reference: Any) -> Any:
    """Leaves out the whole namespace in which the name was not found."""
    if not ARE_DEFERRED:
        return None
    left_out = ("__weakref__", "__globals__", "__cell__", "__stringifier_dict__", "__ast_node__", "__code__", "__arg__")
    slots = {name: getattr(reference, name) for name in reference.__slots__ if name not in left_out}
    return type(reference), (reference.__forward_arg__,), (None, {k: v for k, v in slots.items() if "cache" not in k})


def _reduce_parameter(parameter: Any) -> tuple[Any, ...]:
    def read(name: str, absent: object) -> Any:
        outcome = _outcome(lambda: getattr(parameter, f"__{name}__", absent))
        return outcome.name if isinstance(outcome, NameError) else _value_of(outcome)

    absent = {
        "bound": None,
        "covariant": False,
        "contravariant": False,
        "infer_variance": False,
        "default": _NO_DEFAULT,
    }
    options = {name: value for name, usual in absent.items() if (value := read(name, usual)) is not usual}
    constraints = read("constraints", ())
    if isinstance(constraints, str):
        constraints, options["bound"] = (), constraints
    if type(parameter) is not typing.TypeVar and options.get("bound") is type(None):
        del options["bound"]  # `ParamSpec` turns its own default into this.
    tracking_id = cloudpickle._get_or_create_tracker_id(parameter) if type(parameter) is typing.TypeVar else None
    return _make_parameter, (type(parameter), parameter.__name__, constraints, options, tracking_id)


def _make_parameter(kind: Any, name: str, constraints: Any, options: dict[str, Any], tracking_id: str | None) -> Any:
    return cloudpickle._lookup_class_or_track(tracking_id, kind(name, *constraints, **options))


def _reduce_alias(alias: Any) -> tuple[Any, ...]:
    value = _outcome(lambda: alias.__value__)
    if not isinstance(value, Exception) and not any(part is alias for part in _parts_of(value, set())):
        return _make_alias, (alias.__module__, alias.__name__, value, alias.__type_params__)
    later: list[object] = []
    return (
        _make_lazy_alias,
        (alias.__module__, alias.__name__, alias.__type_params__, later),
        (later, value),
        None,
        None,
        _fill,
    )


def _parts_of(hint: Any, seen: set[int]) -> Iterator[object]:
    yield hint
    if type(hint).__name__ != "TypeAliasType":
        parts = hint if type(hint) is list else filter(None, (typing.get_origin(hint), *typing.get_args(hint)))
    elif id(hint) in seen:
        return
    else:
        seen.add(id(hint))
        parts = [_outcome(lambda: hint.__value__)]
    for part in parts:
        yield from _parts_of(part, seen)


def _make_alias(module: str, name: str, value: object, parameters: tuple[Any, ...]) -> Any:
    """An alias takes its module from the frame that makes it."""
    namespace = {"__name__": module, "typing": typing, "name": name, "value": value, "parameters": parameters}
    return eval("(lambda: typing.TypeAliasType(name, value, type_params=parameters))()", namespace)


def _make_lazy_alias(module: str, name: str, parameters: tuple[Any, ...], later: list[object]) -> Any:
    """Only the statement can make an alias whose value refers to the alias itself, or is not defined."""
    stars = {typing.TypeVarTuple: "*", typing.ParamSpec: "**"}
    names = ", ".join(stars.get(type(each), "") + each.__name__ for each in parameters)
    namespace: dict[str, Any] = {"__name__": module, "__value__": lambda: _value_of(later[0])}
    exec(f"type {name}{names and f'[{names}]'} = __value__()", namespace)
    return namespace[name]


def _fill(_alias: object, state: tuple[list[object], object]) -> None:
    later, value = state
    later.append(value)


def _reduce_new_type(new_type: Any) -> tuple[Any, ...]:
    return type(new_type), (new_type.__qualname__, None), vars(new_type)


MODULES = ("typing", "annotationlib")
_REDUCERS: dict[str, Callable[[Any], Any]] = {
    "ForwardRef": _reduce_forward_reference,
    "NewType": _reduce_new_type,
    "ParamSpec": _reduce_parameter,
    "TypeAliasType": _reduce_alias,
    "TypeVar": _reduce_parameter,
    "TypeVarTuple": _reduce_parameter,
}
