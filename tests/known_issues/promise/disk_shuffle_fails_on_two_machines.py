# venv: .venv-ray
"""With `use_disk_based_hash_shuffle`, a Ray Data `groupby` fails with no fault, as soon as the nodes do not share their temporary folder,
as separate machines never do. Every node's file server has been started on the driver's node, where the others' files are not. With
`--control` the nodes share that folder, as they do on one machine.

Broken: L9 and L1 (docs/ray.md: Ray's own libraries "run unchanged", and it lists that setting as one that works).

Cause: each map starts its `ShuffleFileServer` as a detached actor, tied to its own node. `_LibraryActorClass._prepare` in
python/treadle/_as_ray/core/library_actors.py has the keeper create every detached actor, and `_create_here` replaces its scheduling
strategy with the keeper's own node.
"""

import ctypes
import os
import subprocess
import sys
import tempfile

import treadle

treadle.install_as_ray()
import ray.data
import pyarrow as pa

from faultkit import Fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

ROWS, KEYS, CLONE_NEWNS = 200_000, 10, 0x20000


def get_a_temporary_folder_of_its_own():
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        print("set-up: cannot make a mount namespace")
        sys.exit(2)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", os.environ["TMPDIR"]], check=True)


@ray.remote(copies=1)
def block():
    return pa.table({"key": [row % KEYS for row in range(ROWS)], "row": range(ROWS)})


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, Fleet(networked=True, cpus=2) as fleet:
    os.environ["TMPDIR"] = tempfile.tempdir = folder
    for _ in range(3):
        if "--control" not in sys.argv:
            get_a_temporary_folder_of_its_own()
        fleet.start()
    ray.init(fleet.members[0].address, key_file=str(fleet.key_file))
    context = ray.data.DataContext.get_current()
    context.use_disk_based_hash_shuffle, context.default_hash_shuffle_parallelism = True, 4
    blocks = [
        block.options(scheduling_strategy=NodeAffinitySchedulingStrategy(it.node_id, soft=False)).remote()
        for it in fleet.members
    ]
    try:
        outcome = [row["count()"] for row in ray.data.from_arrow_refs(blocks).groupby("key").count().take_all()]
    except Exception as error:
        outcome = f"{type(error).__name__}: {str(error).strip().splitlines()[-1][:200]}"
    ray.shutdown()

is_wrong = outcome != [len(blocks) * ROWS // KEYS] * KEYS
print(f"{'BUG' if is_wrong else 'ok'}: the counts are {outcome}")
sys.exit(int(is_wrong))
