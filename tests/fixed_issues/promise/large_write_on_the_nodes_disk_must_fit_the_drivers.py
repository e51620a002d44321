# venv: .venv-ray
"""A driver whose TMPDIR has 16 MiB has Ray Data write 92 MiB to a folder that only the nodes mount. The nodes have room to store all of it twice,
and so has the folder. The write fails with ENOSPC, in the driver. So a laptop can no longer have a cluster write more than fits on its own disk. This needs root.

The write must finish. `--control` gives TMPDIR 256 MiB.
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
    ray.data.range(40, override_num_blocks=40).map_batches(widen, batch_size=None).write_parquet(sys.argv[3])
    print("written")
except OSError as error:
    print(error)
"""

size = 256 if "--control" in sys.argv else 16
with tempfile.TemporaryDirectory() as top, Fleet(cpus=1, object_store_memory=100 << 20) as fleet:
    mount = f'mount -t tmpfs -o size={size}m none "$0" && TMPDIR="$0" exec "$@"'
    driver = [sys.executable, "-c", DRIVER, fleet.start(2)[0].address, fleet.key_file, output := Path(top, "output")]
    done = subprocess.run(["unshare", "--mount", "sh", "-c", mount, top, *driver], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    outcome, files = done.stdout.splitlines()[-1], len(list(output.glob("*.parquet")))
if (outcome, files) != ("written", 40):
    print(f"BUG: the write left {files} of 40 files: {outcome}")
    sys.exit(1)
print("ok: all 40 files are written")
