"""Refuses the keys by which rows cannot be matched on a cluster.

Each task has its own copies of its rows. So a key that is not equal to its copy, such as a plain instance or a function
of the user's script, would make a group of its own in each partition, and would join nothing.
"""

from __future__ import annotations

import functools
import itertools
import numbers
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping
from typing import Any

from dask.utils import methodcaller

from treadle._serialization.imports import loads
from treadle._serialization.pickling import dumps
from treadle.exceptions import UnsupportedError

_SCALARS = {str, int, float, complex, bytes, bool, type(None)}
# Some of these libraries' scalars stand for missing values, and are not even equal to themselves.
_LIBRARIES = {"datetime", "decimal", "numpy", "pandas", "uuid"}


@functools.lru_cache(maxsize=256)
def is_scalar(kind: type) -> bool:
    is_function = any("__call__" in vars(base) for base in kind.__mro__)
    return not is_function and (kind in _SCALARS or str(kind.__module__).partition(".")[0] in _LIBRARIES)


def _may_be_nan(kind: type) -> bool:
    return kind is not int and (issubclass(kind, numbers.Number) or kind.__name__ == "datetime64")


def check(keys: Collection[Any], *, matches_nan: bool = False) -> None:
    """pandas takes all NaNs for one key. A bag goes by their identity, which a copy does not keep."""
    suspects = [*{id(key): key for key in _suspects_in(keys, matches_nan)}.values()]
    for key, copy in zip(suspects, loads(dumps(suspects)) if suspects else (), strict=True):
        if copy not in {key}:
            kind: type = type(key)
            advice = "Use its name or a number as the key, or give its class `__eq__` and `__hash__`."
            raise UnsupportedError(
                f"{key!r} cannot be a key on a cluster, because a copy of it is not equal to it, so its rows would not "
                f"be brought together. {'Use `None` in its place.' if is_scalar(kind) else advice}"
            )


def _suspects_in(keys: Collection[Any], matches_nan: bool) -> Iterator[Any]:
    hashable = {kind for kind in set(map(type, keys)) if kind.__hash__ is not None}
    if not matches_nan and (inexact := {*filter(_may_be_nan, hashable)}):
        yield from (key for key in keys if type(key) in inexact and key != key)
    kinds = {kind for kind in hashable if not is_scalar(kind)}
    nested = {kind for kind in kinds if issubclass(kind, tuple | frozenset)}
    if nested:
        yield from _suspects_in([member for key in keys if type(key) in nested for member in key], matches_nan)
    if kinds := kinds - nested:
        yield from (key for key in keys if type(key) in kinds)


def check_rows(rows: Any) -> None:
    """Checks the values of a data frame, a series or an index."""
    if hasattr(type(rows), "columns"):
        columns = [column for _, column in rows.items()]
    else:
        columns = rows.levels if hasattr(type(rows), "levels") else [rows]
    for column in columns:
        values = getattr(column.dtype, "categories", column)
        if values.dtype == object:
            check(values.to_numpy(), matches_nan=True)


def _name_of(function: Any) -> str:
    if type(function) is functools.partial:
        return _name_of(function.func)
    if type(function) is methodcaller:
        return f"method.{function.method}"
    named = function if isinstance(getattr(function, "__qualname__", None), str) else type(function)
    return f"{getattr(named, '__module__', '')}.{named.__qualname__}".removeprefix("cy")


def checking(function: Any) -> Any:
    """If this is one of Dask's functions that match rows by their keys, returns one that also checks those keys."""
    name = _name_of(function)
    caller = _call_checking_index if name.startswith(_OF_GROUPS) else _CALLERS.get(name)
    return function if caller is None else functools.partial(caller, function)


def _call_reduction(function: Any, reduction: Any, /, *arguments: Any, **keywords: Any) -> Any:
    return function(checking(reduction), *arguments, **keywords)


def _call_checking_items(function: Any, /, *arguments: Any, **keywords: Any) -> Any:
    check(result := function(*arguments, **keywords))
    return result


def _call_checking_index(function: Any, /, *arguments: Any, **keywords: Any) -> Any:
    result = function(*arguments, **keywords)
    for part in result if type(result) is tuple else [result]:
        if hasattr(part, "iloc"):
            check_rows(part.index)
    return result


def _call_checking_rows(function: Any, /, *arguments: Any, **keywords: Any) -> Any:
    result, subset = function(*arguments, **keywords), keywords.get("subset")
    if subset is not None and hasattr(type(result), "columns"):
        labels = [subset, *subset] if type(subset) is tuple else _listed(subset)
        _check_columns(result, labels)
        _check_foreign_nans(result.loc[:, [label in labels for label in result.columns]])
    else:
        check_rows(result)
        _check_foreign_nans(result)
    return result


def _check_foreign_nans(rows: Any) -> None:
    """In a lone column of objects, pandas finds duplicates of a NaN by its identity, unless it is Python's own."""
    column = rows.iloc[:, 0] if rows.shape[1:] == (1,) else rows
    if column.ndim == 1 and column.dtype == object:
        values = column.to_numpy()
        if kinds := {*filter(_may_be_nan, set(map(type, values)))} - {float, complex}:
            check([value for value in values if type(value) in kinds])


def _call_distinct(function: Any, items: Any, /) -> Any:
    result, key = function(items), getattr(function, "keywords", {}).get("key")
    check(result if key is None else [*map(_getter(key), result)])
    return result


def _call_join(function: Any, left_key: Any, left: Any, /, *arguments: Any) -> Any:
    check([*map(_getter(left_key), items := list(left))])
    return function(left_key, items, *arguments)


def _call_merge(function: Any, left: Any, /, *arguments: Any, **keywords: Any) -> Any:
    if hasattr(type(left), "columns"):
        labels = _listed(keywords.get("left_on"))
        _check_columns(left, labels)
        if keywords.get("left_index") or any(name in left.index.names for name in labels if isinstance(name, str)):
            check_rows(left.index)
    return function(left, *arguments, **keywords)


def _call_lookup(function: Any, /, *arguments: Any, **keywords: Any) -> Any:
    """Checks the keys that `isin`, `map` or `replace` looks for. Of the NaNs, only Python's own matches a copy."""
    if len(arguments) > 1 and _has_objects(rows := arguments[0]):
        sought = _sought_by(_name_of(function), arguments[1], frame=rows if hasattr(type(rows), "columns") else None)
        check([key for key in _flattened(sought) if type(key) not in (float, complex)])
    return function(*arguments, **keywords)


def _sought_by(method: str, argument: Any, *, frame: Any) -> Iterator[Any]:
    if method == "method.isin" and hasattr(type(argument), "iloc"):
        yield from argument.to_numpy().ravel() if _has_objects(argument) else ()
    elif hasattr(type(argument), "iloc"):
        yield from argument.index if _has_objects(argument.index) else ()
    elif isinstance(argument, Mapping):
        yield from argument
        for label, of_column in argument.items() if frame is not None else ():
            if label in frame.columns and not _has_objects(frame[label]):
                continue
            if method == "method.isin" or isinstance(of_column, Mapping | list):
                yield from _sought_by(method, of_column, frame=None)
    elif method != "method.map" and (_has_objects(argument) or not hasattr(argument, "dtype")):
        if isinstance(argument, Collection) and not isinstance(argument, str | bytes):
            yield from argument
        else:
            yield argument


def _flattened(keys: Iterable[Any]) -> Iterator[Any]:
    for key in keys:
        yield from _flattened(key) if isinstance(key, tuple) else (key,)


def _call_comparison(function: Any, /, *arguments: Any, **keywords: Any) -> Any:
    """Checks what a column of objects is compared with. A lone NaN equals nothing, and so neither does its copy."""
    for rows, other in itertools.permutations(arguments[:2], 2):
        if _has_objects(rows):
            kind: type = type(other)
            if not hasattr(kind, "iloc"):
                check([] if is_scalar(kind) else [other])
            elif rows is arguments[0]:
                check_rows(other)
    return function(*arguments, **keywords)


def _has_objects(rows: Any) -> bool:
    """Whether this is a frame, a column or an array that holds Python's objects, or has them as categories."""
    dtypes = rows.dtypes if hasattr(type(rows), "iloc") and rows.ndim == 2 else [getattr(rows, "dtype", None)]
    plain = (getattr(getattr(dtype, "categories", None), "dtype", dtype) for dtype in dtypes)
    return any(str(dtype) == "object" for dtype in plain)


def _check_columns(frame: Any, labels: list[Any]) -> None:
    for label in labels:
        if isinstance(label, Hashable) and label in frame.columns:
            check_rows(frame[label])


def _listed(labels: Any) -> list[Any]:
    if labels is None:
        return []
    return [*labels] if type(labels).__hash__ is None else [labels]


def _getter(key: Any) -> Callable[[Any], Any]:
    if callable(key):
        return key  # type: ignore[no-any-return]
    return lambda item: tuple(item[index] for index in _listed(key))


_OF_GROUPS = ("dask.dataframe.groupby.", "dask.dataframe.dask_expr._groupby.")
_CALLERS: dict[str, Callable[..., Any]] = {
    "_operator.eq": _call_comparison,
    "_operator.ne": _call_comparison,
    "dask.bag.core.chunk_distinct": _call_distinct,
    "dask.bag.core.empty_safe_apply": _call_reduction,
    "dask.dataframe.dask_expr._reductions.ReductionConstantDim.chunk": _call_checking_index,
    "dask.dataframe.methods.unique": _call_checking_rows,
    "dask.dataframe.multi.merge_chunk": _call_merge,
    "method.drop_duplicates": _call_checking_rows,
    "method.eq": _call_comparison,
    "method.isin": _call_lookup,
    "method.map": _call_lookup,
    "method.ne": _call_comparison,
    "method.replace": _call_lookup,
    "toolz.itertoolz.frequencies": _call_checking_items,
    "toolz.itertoolz.groupby": _call_checking_items,
    "toolz.itertoolz.join": _call_join,
    "toolz.itertoolz.reduceby": _call_checking_items,
}
