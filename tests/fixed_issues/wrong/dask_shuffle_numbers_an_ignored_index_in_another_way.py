"""`shuffle(ignore_index=True)` gave other labels than Dask's own shuffle by tasks. The rows are the same.

Cause: Treadle numbered each new partition from 0, and Dask each piece of its last stage. `--control` keeps the index.
"""

import sys

import dask.dataframe as dd
import pandas as pd

import treadle
from treadle.util.dask import enable_dask_on_treadle


def labels():
    frame = dd.from_pandas(pd.DataFrame({"a": range(12)}), npartitions=3)
    shuffled = frame.shuffle("a", ignore_index="--control" not in sys.argv, shuffle_method="tasks")
    return shuffled.compute().sort_values("a").index.tolist()


wanted = labels()
with treadle.init(num_cpus=2, object_store_memory=128 << 20), enable_dask_on_treadle():
    found = labels()
print("ok: the labels are Dask's" if found == wanted else f"BUG: got {found}, where Dask gives {wanted}")
sys.exit(int(found != wanted))
