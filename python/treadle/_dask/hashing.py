"""Makes equal objects in a data frame hash alike, so that a shuffle brings their rows together.

pandas hashes an object by its text. The text of a function has an address, which differs between processes. That of a
frozen set lists the members in the order of their own hashes. That order differs between nodes if a hash is an address,
as that of `None` is, and it can change when the set is stored and read again. Importing this module replaces the hash
that Dask uses.
"""

from __future__ import annotations

import re
from numbers import Number
from typing import Any

import numpy as np
import pandas as pd
from dask.dataframe.backends import hash_object_pandas
from dask.dataframe.dispatch import hash_object_dispatch

from treadle._dask import keys

_ADDRESS = re.compile(" at 0x[0-9a-f]+")


def _hash_rows(rows: Any, *arguments: Any, **options: Any) -> Any:
    keys.check_rows(rows)
    if isinstance(rows, pd.DataFrame):
        rows = rows.copy(deep=False)
        for position in np.flatnonzero(rows.dtypes == np.dtype(object)):
            rows.isetitem(position, _with_stable_text(rows.iloc[:, position]))
    elif rows.dtype == object and not isinstance(rows, pd.MultiIndex):
        rows = _with_stable_text(rows)
    return hash_object_pandas(rows, *arguments, **options)


def _with_stable_text(column: Any) -> Any:
    if all(map(keys.is_scalar, set(map(type, column.to_numpy())))):
        return column
    values = np.fromiter(map(_stable, column.to_numpy()), object, len(column))
    if isinstance(column, pd.Index):
        return pd.Index(values, dtype=object, tupleize_cols=False)
    return pd.Series(values, column.index, dtype=object)


def _stable(value: Any) -> Any:
    if isinstance(value, frozenset):
        return _text_of(value)
    if isinstance(value, tuple):
        return tuple(map(_stable, value))
    kind: type = type(value)
    if keys.is_scalar(kind) or not _ADDRESS.search(text := repr(value)):
        return value
    return _ADDRESS.sub("", text)


def _text_of(value: Any) -> str:
    """Returns a text that equal values share, even if their types differ, as those of 1, 1.0 and `True` do."""
    if isinstance(value, frozenset):
        return repr(sorted(map(_text_of, value)))
    if isinstance(value, tuple):
        return repr(tuple(map(_text_of, value)))
    if isinstance(value, Number | np.bool_):
        return str(hash(value)) if value == value else "nan"
    return str.__repr__(value) if isinstance(value, str) else repr(_stable(value))


hash_object_dispatch.register((pd.DataFrame, pd.Series, pd.Index), _hash_rows)
