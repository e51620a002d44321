# venv: .venv-ray
"""Ray Data writes ten files, 121 MiB in all, to an empty disk of 130 MiB, with a store of 200 MiB and four CPUs. The commit fails with ENOSPC,
and leaves some of the files. This needs root.

The write must finish. `--control` has a store of 1 GiB.
"""

import os
import subprocess
import sys
import tempfile

import numpy as np

import treadle

treadle.install_as_ray()


def write(folder):
    import ray.data

    def widen(batch):
        return {"id": batch["id"], "x": np.random.rand(len(batch["id"]), 1_200_000)}

    try:
        ray.data.range(10, override_num_blocks=10).map_batches(widen, batch_size=None).write_parquet(folder)
    except OSError as error:
        return f"the write left {len(os.listdir(folder))} of 10 files: {error}"


store = (1024 if "--control" in sys.argv else 200) << 20
with tempfile.TemporaryDirectory() as top, treadle.init(num_cpus=4, object_store_memory=store):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=130m", "none", top], check=True)
    try:
        bug = write(top)
    finally:
        subprocess.run(["umount", "-l", top], check=True)
print(f"BUG: {bug}" if bug else "ok: the write fitted")
sys.exit(1 if bug else 0)
