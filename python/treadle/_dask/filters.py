"""Importing this lets a filter of Parquet's rows ask for NaN, which Dask knows by an identity that a pickle loses."""

from __future__ import annotations

from typing import Any

import numpy as np
from dask.dataframe.io.parquet import arrow

_to_expression = arrow._filters_to_expression


def _with_numpys_nan(filters: Any) -> Any:
    match filters:
        case [str(column), "is" | "is not" as operator, float(value)] if np.isnan(value):
            return column, operator, np.nan
        case [[*_], *_]:
            return list(map(_with_numpys_nan, filters))
    return filters


def _to_expression_with_nan(filters: Any, *arguments: Any, **options: Any) -> Any:
    return _to_expression(_with_numpys_nan(filters), *arguments, **options)


arrow._filters_to_expression = _to_expression_with_nan
