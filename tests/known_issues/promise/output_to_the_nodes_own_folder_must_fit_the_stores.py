# venv: .venv-ray
"""Ray Data writes 275 MiB to a folder that only the node mounts, and the node may store and spill 164 MiB. This needs root.

The write must finish, as a direct one does. It fails for want of room. `--control` lets the node spill 1 GiB.

Cause: `set_aside` in python/treadle/_output/staging.py can hide files only on a disk that the driver sees.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from faultkit import Fleet

DRIVER = """
import sys, numpy as np, treadle
treadle.install_as_ray()
import ray.data
treadle.init(sys.argv[1], key_file=sys.argv[2])
widen = lambda batch: {"id": batch["id"], "x": np.random.rand(len(batch["id"]), 300_000)}
try:
    ray.data.range(120, override_num_blocks=120).map_batches(widen, batch_size=None).write_parquet(sys.argv[3])
    print("written")
except Exception as error:
    if "OutOfDisk" not in f"{type(error)} {error}":
        raise
    print(type(error).__name__)
"""

limit = "1GiB" if "--control" in sys.argv else "64MiB"
with tempfile.TemporaryDirectory() as top, Fleet(cpus=2, object_store_memory=100 << 20, spill_limit=limit) as fleet:
    mount = 'mount -t tmpfs none "$0" && exec "$@"'
    driver = [sys.executable, "-c", DRIVER, fleet.start(1)[0].address, fleet.key_file, output := Path(top, "output")]
    done = subprocess.run(["unshare", "--mount", "sh", "-c", mount, top, *driver], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    outcome, files = done.stdout.splitlines()[-1], len(list(output.glob("*.parquet")))
if (outcome, files) != ("written", 120):
    print(f"BUG: the write left {files} of 120 files: {outcome}")
    sys.exit(1)
print("ok: all 120 files are written")
