"""Replaces the calls that Dask makes before and after nearly every step with faster ones that give the same results."""

from __future__ import annotations

import functools
import operator
import sys
from typing import Any

from treadle._serialization.imports import import_module


def faster(function: Any) -> Any:
    if function is operator.getitem:
        return _getitem
    shuffles = sys.modules.get("dask.dataframe.dask_expr._shuffle")
    if shuffles and function is shuffles.AssignPartitioningIndex.operation:
        return functools.partial(_assign_partitions, function)
    return function


def _getitem(container: Any, key: Any, /) -> Any:
    selected = _columns().select(container, key) if type(key) is list and _is_frame(container) else None
    return container[key] if selected is None else selected


def _assign_partitions(original: Any, /, *arguments: Any, **keywords: Any) -> Any:
    match arguments:
        case frame, list(keys), str(name), count, meta, False | None if _is_frame(frame) and not keywords:
            if (assigned := _columns().with_partitions(frame, keys, name, count, meta)) is not None:
                return assigned
    return original(*arguments, **keywords)


def _is_frame(value: object) -> bool:
    return "dask.dataframe" in sys.modules and type(value) is getattr(sys.modules.get("pandas"), "DataFrame", None)


def _columns() -> Any:
    return import_module("treadle._dask.columns")
