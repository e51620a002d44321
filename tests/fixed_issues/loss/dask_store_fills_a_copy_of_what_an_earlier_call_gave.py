# also: --database
# also: --buffer
"""One delayed call picks one of the program's Zarr stores, a `dict`, and another creates the target of `da.store` in it.
The store succeeds, and the program's `dict` is empty. With `--database` the call picks a handle that connects at its first use: the
program commits, and the table has no rows. With `--buffer` it picks a `bytearray`, which stays zero.

It must be filled or refused. `--control` passes the target itself.
"""

import sqlite3
import sys
import tempfile

import dask
import dask.array as da
import numpy as np
import zarr

import treadle
from treadle.util.dask import enable_dask_on_treadle


class Database:
    def __init__(self, path):
        self.path, self._connection = path, None

    def connection(self):
        self._connection = self._connection or sqlite3.connect(self.path, check_same_thread=False)
        return self._connection


class Table:
    def __init__(self, database):
        self.database = database

    def __setitem__(self, _, values):
        self.database.connection().executemany("insert into t values (?)", [(int(it),) for it in values])


def store(output, create):
    pick = {"sales": output}.get
    if "--control" in sys.argv:
        target = create(pick("sales"))
    else:
        target = dask.delayed(create)(dask.delayed(pick)("sales"))
    da.store(da.arange(1, 5, chunks=2), target)


with tempfile.TemporaryDirectory() as top, treadle.init(num_cpus=2, object_store_memory=100 << 20):
    enable_dask_on_treadle()
    try:
        if "--database" in sys.argv:
            sqlite3.connect(path := f"{top}/db").execute("create table t (a)")
            store(database := Database(path), Table)
            database.connection().commit()
            found = sorted(row[0] for row in sqlite3.connect(path).execute("select a from t"))
        elif "--buffer" in sys.argv:
            store(buffer := bytearray(32), lambda it: np.frombuffer(it, int))
            found = np.frombuffer(buffer, int).tolist()
        else:
            store(files := {}, lambda it: zarr.create_array(it, shape=(4,), chunks=(2,), dtype=int))
            found = zarr.open_array(files)[:].tolist() if files else []
    except treadle.exceptions.UnsupportedError:
        found = None
if found not in (None, [1, 2, 3, 4]):
    print(f"BUG: the store succeeded, and the output holds {found}, not [1, 2, 3, 4]")
    sys.exit(1)
print("ok: the output is filled" if found else "ok: the store is refused")
