"""Selects, hashes and adds a frame's columns by their positions.

pandas keeps labels as Arrow's strings, and takes longer to look up, take or extend a few of them than a small
partition's own work takes. This module uses the internals of pandas. Each function returns `None` unless it is sure to
give what pandas and Dask give, and so for any release of pandas that it was not tested with.
"""

from __future__ import annotations

import functools
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
from dask.dataframe.dask_expr._shuffle import _is_numeric_cast_type

from treadle._serialization.pandas_frames import _IS_SUPPORTED, _arrow_strings

if _IS_SUPPORTED:
    from pandas._libs.internals import BlockPlacement
    from pandas.core.dtypes.astype import astype_array_safe
    from pandas.core.internals.blocks import new_block_2d
    from pandas.core.internals.managers import BlockManager
    from pandas.core.util.hashing import combine_hash_arrays, hash_array


def select(frame: Any, names: list[Any]) -> Any:
    """Returns `frame[names]`."""
    if (places := _places(frame, names)) is None:
        return None
    positions = np.array([places[name] for name in names], np.intp)
    return _like(frame, frame._mgr.reindex_indexer(_labels(frame, *names), positions, axis=0, allow_dups=True))


def with_partitions(frame: Any, keys: list[Any], name: str, count: int, meta: Any) -> Any:
    """Adds a column with the new partition of each row, as Dask's `AssignPartitioningIndex` does."""
    places, expected = _places(frame, keys), _places(meta, keys)
    if places is None or expected is None or name in places:
        return None
    hashes = []
    for key in keys:
        values = frame._mgr.iget_values(places[key])
        if getattr(values.dtype, "categories", values).dtype == object:
            return None  # `hashing` must see these.
        if _is_numeric_cast_type(meta._mgr.iget_values(expected[key]).dtype):
            values = astype_array_safe(values, np.float64, errors="ignore")
        hashes.append(hash_array(values))
    targets = (combine_hash_arrays(iter(hashes), len(hashes)) % int(count)).astype(np.min_scalar_type(-count - 1))
    added = new_block_2d(targets[np.newaxis], BlockPlacement(slice(len(places), len(places) + 1)))
    own = frame._mgr.copy(deep=False)
    return _like(frame, BlockManager((*own.blocks, added), [_labels(frame, *places, name), own.axes[1]], False))


def _places(frame: Any, names: list[Any]) -> dict[str, int] | None:
    """Returns the position of every label, if the labels are distinct, and the names are distinct ones among them."""
    if not _IS_SUPPORTED or type(frame) is not pd.DataFrame or set(map(type, names)) != {str}:
        return None
    if type(labels := frame.columns) is not pd.Index or type(labels._data) is not pd.arrays.ArrowStringArray:
        return None
    places = {label: position for position, label in enumerate(labels._data._pa_array.to_pylist())}
    return places if len(places) == len(labels) and len(places.keys() & names) == len(names) else None


def _labels(frame: Any, *names: str) -> Any:
    [labels] = _arrow_strings([_strings(names)], frame.columns.dtype.na_value is pd.NA)
    return pd.Index._simple_new(labels, frame.columns.name)


@functools.lru_cache(maxsize=256)
def _strings(names: tuple[str, ...]) -> Any:
    return pa.chunked_array([names], pa.large_string())


def _like(frame: Any, manager: Any) -> Any:
    return pd.DataFrame._from_mgr(manager, None).__finalize__(frame)
