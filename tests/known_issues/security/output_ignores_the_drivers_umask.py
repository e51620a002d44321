"""A job whose umask is 077 writes new CSV and Parquet files with Dask, on a running node that was started with the usual
umask of 022. Another user of the machine then tries to read them.

The files must be private, as under Dask's own scheduler (L5: "Dask gives its own scheduler's results, under the caller's
settings"; K4). They are readable by everyone, for good. `--control` uses Dask's own scheduler.

Cause: `Attempt.open` in python/treadle/_output/attempt.py creates each file under the worker's umask, which is the
node's, and `StagedFile._rename` in folder.py makes the partitions' folders under it too, and sets a mode only if the
target already exists. python/treadle/_dask/settings.py does not carry the umask.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import dask.dataframe as dd
import pandas as pd

from treadle.cluster_utils import Cluster
from treadle.util.dask import enable_dask_on_treadle

STRANGER = 54321


def is_readable(path):
    run = subprocess.run(
        ["/bin/cat", path], user=STRANGER, group=STRANGER, extra_groups=[], cwd="/", capture_output=True
    )
    return run.returncode == 0


os.umask(0o022)
with tempfile.TemporaryDirectory(dir="/tmp") as name, Cluster() as cluster:
    folder = Path(name)
    folder.chmod(0o755)
    (folder / "table").mkdir()
    cluster.add_node(num_cpus=2, object_store_memory=128 << 20)
    os.umask(0o077)
    cluster.connect()
    if "--control" not in sys.argv:
        enable_dask_on_treadle()
    pay = dd.from_pandas(pd.DataFrame({"year": [1, 1, 2, 2], "salary": [10, 20, 30, 40]}), npartitions=2)
    pay.to_csv(f"{folder}/salaries.csv", single_file=True)
    pay.to_parquet(folder / "table", partition_on=["year"])
    files = sorted(path for path in folder.rglob("*") if path.is_file())
    if len(files) != 3:
        print(f"set-up failed: {files}")
        sys.exit(2)
    exposed = [f"{path.relative_to(folder)} ({path.stat().st_mode & 0o777:o})" for path in files if is_readable(path)]
if exposed:
    print(f"BUG: the job's umask is 077, and another user reads {', '.join(exposed)}")
    sys.exit(1)
print("ok: another user can read none of the files")
