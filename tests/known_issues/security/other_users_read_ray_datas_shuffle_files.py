# venv: .venv-ray
"""Ray Data sorts rows that are only in memory, under `use_disk_based_hash_shuffle`. The workers write them to `ray_shuffle_disk_*` in the temporary
folder, where every user of the machine can read them. docs/ray.md admits only that Data's port is unprotected, which a firewall cures.

K4: "Other users cannot reach a node's files, socket or memory". `--control` uses the default shuffle.

Cause: python/treadle/_as_ray/data/shuffles.py leaves `disk_shuffle_runtime` to use `tempfile.gettempdir()` with the default modes, whereas Train's adapter
moves such files to `task_folder.scratch_folder()`.
"""

import os
import subprocess
import sys
import tempfile
import traceback

import treadle

STRANGER = 54321


def main(folder):
    os.chmod(folder, 0o1777)  # It stands for /tmp.
    os.environ["TMPDIR"] = tempfile.tempdir = folder
    treadle.install_as_ray()
    treadle.init(num_cpus=2, object_store_memory=128 << 20)
    import ray.data

    def look_as_another_user(batch):
        found = subprocess.run(
            ["grep", "-rls", "confidential", folder],
            user=STRANGER,
            group=STRANGER,
            extra_groups=[],
            cwd="/",
            env={"PATH": "/usr/bin:/bin"},
            capture_output=True,
            text=True,
        )
        return {"found": [found.stdout]}

    ray.data.DataContext.get_current().use_disk_based_hash_shuffle = "--control" not in sys.argv
    rows = ray.data.from_items([{"key": key, "note": "confidential"} for key in range(1000)], override_num_blocks=4)
    looks = rows.sort("key").map_batches(look_as_another_user, batch_size=None).take_all()
    found = [path for look in looks for path in look["found"].split()]
    return (
        (1, f"BUG: another user read the rows in {os.path.relpath(found[0], folder)}")
        if found
        else (0, "ok: another user read nothing")
    )


os.umask(0o022)
with tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True) as name:
    try:
        status, verdict = main(name)
    except Exception:
        traceback.print_exc()
        status, verdict = 2, "the set-up failed"
    treadle.shutdown()
print(verdict)
sys.exit(status)
