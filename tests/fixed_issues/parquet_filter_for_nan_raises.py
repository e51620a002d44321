"""`dd.read_parquet(path, filters=[("a", "is not", np.nan)])`, a form that Dask's own tests use, drops the missing rows.

It must give the rows that Dask's own scheduler gives (L5). It raises `ValueError: "('a', 'is not', nan)" is not a valid
operator in predicates`. `--control` writes the filter with `None`.

Cause: Dask's `_filters_to_expression` knows `np.nan` by its identity. `Siblings.pack` in python/treadle/_dask/siblings.py
pickles it as any other float, so the task gets another object.
"""

import sys
import tempfile

import dask.dataframe as dd
import numpy as np
import pandas as pd

import treadle
from treadle.util.dask import enable_dask_on_treadle


def rows(path):
    return (
        dd.read_parquet(path, filters=[("a", "is not", None if "--control" in sys.argv else np.nan)])
        .a.compute()
        .tolist()
    )


with tempfile.TemporaryDirectory() as root, treadle.init(num_cpus=1, object_store_memory=128 << 20):
    pd.DataFrame({"a": [1, None, 2, None]}).to_parquet(path := f"{root}/a.parquet")
    if rows(path) != [1, 2]:
        sys.exit(2)
    enable_dask_on_treadle()
    try:
        got = rows(path)
    except ValueError as error:
        got = str(error).strip().splitlines()[-1]
if got != [1, 2]:
    print(f"BUG: Dask's own scheduler gives [1, 2], and Treadle gives {got}")
    sys.exit(1)
print("ok: the filter gives the same rows")
