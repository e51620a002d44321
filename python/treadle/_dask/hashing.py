"""Makes equal frozen sets in a data frame hash alike, so that a shuffle brings their rows together.

pandas hashes such a value by its text, which lists the members in the order of their own hashes. That order differs
between nodes if a hash is an address, as that of `None` is, and it can change when the set is stored and read again.
Importing this module replaces the hash that Dask uses.
"""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from dask.dataframe.backends import hash_object_pandas
from dask.dataframe.dispatch import hash_object_dispatch


def _hash_rows(rows: Any, *arguments: Any, **options: Any) -> Any:
    if isinstance(rows, pd.DataFrame):
        rows = rows.copy(deep=False)
        for position in np.flatnonzero(rows.dtypes == np.dtype(object)):
            rows.isetitem(position, _with_ordered_sets(rows.iloc[:, position]))
    elif rows.dtype == object and not isinstance(rows, pd.MultiIndex):
        rows = _with_ordered_sets(rows)
    return hash_object_pandas(rows, *arguments, **options)


def _with_ordered_sets(column: Any) -> Any:
    if not any(issubclass(kind, frozenset | tuple) for kind in set(map(type, column.to_numpy()))):
        return column
    values = np.fromiter(map(_ordered, column.to_numpy()), object, len(column))
    if isinstance(column, pd.Index):
        return pd.Index(values, dtype=object, tupleize_cols=False)
    return pd.Series(values, column.index, dtype=object)


def _ordered(value: Any) -> Any:
    if isinstance(value, frozenset):
        return repr(sorted(repr(_ordered(member)) for member in value))
    return tuple(map(_ordered, value)) if isinstance(value, tuple) else value


hash_object_dispatch.register((pd.DataFrame, pd.Series, pd.Index), _hash_rows)
