"""A node is paused while it commits a job's chunks to a Zarr array. The stalled job is ended with SIGTERM. A second job
stores new values in the array on another node, succeeds, and they are read back. Then the first node resumes.

The array must keep the second job's values (L7: "a late attempt changes nothing"; docs/dataframes.md: "An attempt that
wakes later changes nothing"). The ended job's commit goes on, and puts its old chunks over the new ones with no error.
The user's own code has no thread and no effect. `--control` ends the first job with SIGINT.

Cause: only the removal of the hidden folder fences a commit, and only the first driver's `Staging.__exit__` in
python/treadle/_output/staging.py does that. A later write to the same output leaves an ended job's folder open, whereas on S3
it aborts the other uploads of its files. So `StagedFile._rename` in folder.py still finds its source, and `_commit` runs it
in threads, which are not held when their worker wakes.
"""

import os
import signal
import subprocess
import sys
import time

import psutil
import zarr
from faultkit import Fleet

CHUNKS = 1000
JOB = f"""
import signal, sys
import dask.array as da, zarr, treadle
from treadle.util.dask import enable_dask_on_treadle
signal.signal(signal.SIGINT, signal.default_int_handler)
treadle.init(address=sys.argv[1])
enable_dask_on_treadle()
da.store(da.full({CHUNKS * 10}, int(sys.argv[3]), chunks=-1), zarr.open_array(sys.argv[2]))
"""


def wait_for(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.001)
    return True


with Fleet() as fleet:
    (entry,), (paused,) = fleet.start(cpus=0), fleet.start()
    path = fleet.folder / "array"
    array = zarr.create_array(path, shape=(CHUNKS * 10,), chunks=(10,), dtype="i8")
    command = [sys.executable, "-c", JOB, entry.address, path]
    with subprocess.Popen([*command, "1"], stderr=subprocess.DEVNULL) as first:
        is_committing = wait_for(lambda: (path / "c").exists() and len(os.listdir(path / "c")) > 20)
        paused.freeze()
        first.send_signal(signal.SIGINT if "--control" in sys.argv else signal.SIGTERM)
        workers, committed = paused.workers(), is_committing and len(os.listdir(path / "c"))
    if not 0 < committed < CHUNKS:
        print("set-up failed: the pause missed the commit")
        sys.exit(2)
    fleet.start()
    if subprocess.run([*command, "2"], timeout=90).returncode or (array[:] != 2).any():
        print("set-up failed: the second job did not store its values")
        sys.exit(2)
    for worker in workers:
        worker.resume()
    time.sleep(0.05)  # A machine that resumes gets its waiting messages only when TCP sends them again.
    paused.thaw()
    psutil.wait_procs(workers, timeout=20)
    old = int((array[::10] != 2).sum())
if old:
    print(
        f"BUG: the second job's values were stored and read back; after the pause {old} of {CHUNKS} chunks are the ended job's"
    )
    sys.exit(1)
print("ok: the array keeps the second job's values")
