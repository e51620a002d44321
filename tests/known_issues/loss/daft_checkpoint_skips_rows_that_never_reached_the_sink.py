# venv: .venv-libraries
"""A Daft query reads with `checkpoint=CheckpointConfig(...)` and ends in `write_sql`. The database refuses the first insert, and the write
raises. The database is mended and the query is run again, which is what the checkpoint is for. It succeeds and writes nothing: every
key is marked as done, though no row has reached the table. With `--control` the database refuses nothing.

Broken: L7 ("Daft ... write output once") and L8 ("Modin and Daft run unchanged").

Cause: `_write_here` in python/treadle/_as_ray/daft/writers.py runs the query on the cluster without its sink, and only then writes the
rows from the driver. Daft seals a task's keys when the task ends, so all are sealed before the first row is written. The same holds
for any data sink, and for any folder or store that is not staged.
"""

import contextlib
import sqlite3
import sys
import tempfile
from pathlib import Path

import treadle

treadle.install_as_ray()
treadle.init(num_cpus=4)
import daft
import pyarrow as pa
from pyarrow import parquet

FILES, ROWS = 4, 100


def sql(statement):
    with contextlib.closing(sqlite3.connect(top / "db")) as database, database:
        return database.execute(statement).fetchall()


def load():
    settings = daft.KeyFilteringSettings(num_workers=1, cpus_per_worker=0.5)
    checkpoint = daft.CheckpointConfig(daft.CheckpointStore(f"file://{top}/checkpoint"), on="id", settings=settings)
    daft.read_parquet(f"{top}/in", checkpoint=checkpoint).write_sql("sales", f"sqlite:///{top}/db")


daft.set_runner_ray(noop_if_initialized=True)
with tempfile.TemporaryDirectory() as folder:
    ((top := Path(folder)) / "in").mkdir()
    for number in range(FILES):
        parquet.write_table(
            pa.table({"id": range(number * ROWS, (number + 1) * ROWS)}), top / "in" / f"{number}.parquet"
        )
    sql("create table sales(id integer)")
    if "--control" not in sys.argv:
        sql("create trigger refuse before insert on sales begin select raise(abort, 'closed for maintenance'); end")
        try:
            load()
        except Exception as error:
            if "closed for maintenance" not in str(error):
                print(f"set-up: {error!r}")
                sys.exit(2)
        sql("drop trigger refuse")
    load()
    [[found]] = sql("select count(distinct id) from sales")

print(
    f"{'ok' if found == FILES * ROWS else 'BUG'}: the load succeeded, and the table has {found} of {FILES * ROWS} rows"
)
sys.exit(int(found != FILES * ROWS))
