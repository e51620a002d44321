"""A node's further `--dir` is the mount point of a disk. The disk is unmounted, as when a volume is detached. The node makes a new
`spill` folder in the bare mount point, on a file system that it was never given, and spills there. All users can read those objects.

K4: "Other users cannot reach a node's files". S6: "A full or failing `--dir` is passed over". `--control` leaves the disk mounted.

A REGRESSION: 9677b56d passes the folder over, and spills to its other disk.

Cause: `SpillFiles::create` (daemon/spill_files.rs) calls `fs::create_dir` before each write, which gives mode 755 under the usual
umask, and does not check that the parent is still the folder that it locked and closed. Spill files have mode 644.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import treadle
from faultkit import Fleet

OK = "no other user could read a spilled object"


def main():
    os.umask(0o022)
    with tempfile.TemporaryDirectory(dir="/tmp") as mounts, Fleet(object_store_memory="4MiB") as fleet:
        os.chmod(mounts, 0o755)
        volume = Path(mounts, "disk2")
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m,mode=755", "disk2", volume], check=True)
        try:
            [node] = fleet.start(dir=[fleet.folder / "node", volume])
            if "--control" not in sys.argv:
                subprocess.run(["umount", "--lazy", volume], check=True)
            with treadle.init(node.address):
                refs = [treadle.put(b"private row " * 100_000) for _ in range(20)]
                treadle.wait(refs, num_returns=len(refs), fetch_local=False)
                assert fleet.total("store_spilled_bytes") > 0
                command = ["grep", "-rl", "private row", volume]
                read = subprocess.run(command, user=65534, group=65534, extra_groups=[], cwd="/", capture_output=True)
                count = len(read.stdout.split())
                return count and f"the user nobody read {count} objects that were spilled to the bare mount point"
        finally:
            subprocess.run(["umount", "--lazy", volume], capture_output=True)


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
