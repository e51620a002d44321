"""Dask's `to_csv` writes over files that only their owner may read (mode 0600), in a folder that anyone may list. Another
user of the machine watches that folder meanwhile.

That user must get none of the rows (K4), as under Dask's own scheduler, which writes into the private files (L5).
`--control` uses Dask's own scheduler.

Cause: `StagingFolder.create` in python/treadle/_output/folder.py makes the hidden folder with the default mode, and
`Attempt.open` in attempt.py does the same for each staged file. The target's mode is copied only at the commit.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import dask
import dask.dataframe as dd
import pandas as pd

import treadle
from treadle.util.dask import ray_dask_get

STRANGER = 54321
WATCH = 'echo ready; while [ ! -e "$1/done" ]; do grep -r -h -s -m1 confidential "$1" && exit; done'

os.umask(0o022)
with tempfile.TemporaryDirectory(dir="/tmp") as name, treadle.init(num_cpus=2, object_store_memory=256 << 20):
    folder = Path(name)
    folder.chmod(0o755)
    targets = [folder / f"pay-{number}.csv" for number in range(4)]
    for target in targets:
        target.touch(0o600)
    rows = pd.DataFrame({"note": "confidential", "cents": range(2_000_000)})
    watcher = subprocess.Popen(
        ["sh", "-c", WATCH, "sh", name],
        user=STRANGER,
        group=STRANGER,
        extra_groups=[],
        cwd="/",
        env={"PATH": "/usr/bin:/bin"},
        stdout=subprocess.PIPE,
        text=True,
    )
    assert watcher.stdout.readline() == "ready\n"
    try:
        with dask.config.set(scheduler="threads" if "--control" in sys.argv else ray_dask_get):
            dd.from_pandas(rows, npartitions=4).to_csv(f"{name}/pay-*.csv", index=False)
    finally:
        (folder / "done").touch()
    seen = watcher.communicate(timeout=30)[0].split()
    assert sum(len(pd.read_csv(target)) for target in targets) == len(rows)
    modes = {oct(target.stat().st_mode & 0o777) for target in targets}
print(
    f"BUG: another user read {seen[0]!r}, of files with the mode {modes}" if seen else "ok: another user read nothing"
)
sys.exit(bool(seen))
