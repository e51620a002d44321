"""A Dask job is paused once it has committed a file. Another job's append raises, and the files that its error lists are
deleted, as it advises. Then the first job wakes.

If that job succeeds, all its rows must be there. With `--control` no other job writes.
"""

import os
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import dask.dataframe as dd
import pandas as pd

import treadle
from support import eventually
from treadle.exceptions import UnfinishedWriteError
from treadle.util.dask import enable_dask_on_treadle


def write(top, name):
    def wait_unless_first(rows):
        if rows.number.iloc[0] and name == "paused":
            eventually(Path(top, "woken").exists, within_s=300)
        return rows

    with treadle.init("local", num_cpus=2), enable_dask_on_treadle():
        rows = dd.from_pandas(pd.DataFrame({"number": range(20)}), npartitions=2)
        rows = rows.map_partitions(wait_unless_first, meta=rows)
        rows.to_parquet(f"{top}/rows", name_function=f"{name}-{{}}.parquet".format)


def main():
    with tempfile.TemporaryDirectory() as top, subprocess.Popen([sys.executable, __file__, "--job", top]) as job:
        try:
            eventually(Path(top, "rows/paused-0.parquet").exists, within_s=120)
            eventually(lambda: list(Path(top).glob("rows/*.pulse")))
            job.send_signal(signal.SIGSTOP)
            if "--control" not in sys.argv:
                try:
                    write(top, "other")
                    return "an append went past an unfinished write"
                except UnfinishedWriteError as error:
                    os.remove(*error.files)
        finally:
            Path(top, "woken").touch()
            job.send_signal(signal.SIGCONT)
        if job.wait(120):
            assert "--control" not in sys.argv
            return None
        count = len(pd.read_parquet(f"{top}/rows"))
        return count != 20 and f"the write returned, and the folder has {count} of its 20 rows"


if __name__ == "__main__" and "--job" in sys.argv:
    write(sys.argv[2], "paused")
elif __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: no write returned without its rows")
    sys.exit(1 if problem else 0)
