"""Selects a frame's columns by their positions, where that is sure to give what selecting by their names does.

pandas takes longer to look up a list of names than a small partition's own work takes, and Dask selects columns before
and after nearly every step.
"""

from __future__ import annotations

import operator
import sys
from typing import Any


def faster(function: Any) -> Any:
    """Returns a function that gives the same results."""
    if function is operator.getitem:
        return _getitem
    shuffles = sys.modules.get("dask.dataframe.dask_expr._shuffle")
    if shuffles and function is shuffles.AssignPartitioningIndex.operation:
        return lambda *arguments, **keywords: function(*_with_keys_selected(*arguments), **keywords)
    return function


def _getitem(container: Any, key: Any, /) -> Any:
    positions = _positions(container, key)
    return container[key] if positions is None else container.take(positions, axis=1)


def _with_keys_selected(*arguments: Any) -> tuple[Any, ...]:
    """Given names, Dask casts the keys by the dtypes that it expects. Given the keys, it goes by their own dtypes."""
    match arguments:
        case frame, keys, _, _, meta, False | None if (own := _positions(frame, keys)) and (
            due := _positions(meta, keys)
        ):
            if list(frame.dtypes.to_numpy()[own]) == list(meta.dtypes.to_numpy()[due]):
                return frame, frame.take(own, axis=1).set_axis(range(len(own)), axis=1), *arguments[2:]
    return arguments


def _positions(frame: Any, names: Any) -> list[int] | None:
    """Returns `None` unless this is a plain frame, and these are distinct strings that each name one of its columns."""
    if type(names) is not list or not names or (pandas := sys.modules.get("pandas")) is None:
        return None
    if type(frame) is not pandas.DataFrame or not isinstance(frame.columns.dtype, pandas.StringDtype):
        return None
    places = {label: position for position, label in enumerate(frame.columns.tolist())}
    if len(places) < len(frame.columns) or set(map(type, names)) != {str} or len(places.keys() & names) < len(names):
        return None
    return [places[name] for name in names]
