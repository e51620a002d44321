# venv: .venv-ray
"""A driver on a machine with no node gives Ray Data `local://` paths, which mean the driver's own disk. With no fault and no error,
`read_csv` gives the rows of a file at the same path on a node's machine, and `write_parquet` leaves the driver's folder empty, since
the files went to that node's disk. With `--control` the driver and the node see the same folder.

Broken: L1 ("A missing one raises, and is never silently ignored") and L9. Ray refuses `local://` with a `ValueError` for a driver that
is not on a node.

Cause: that refusal asks `ray.util.client.ray.is_connected()`, which `_STAND_INS` in python/treadle/_as_ray/core/__init__.py always
answers with false. Data then ties its tasks to `get_node_id()`, which for such a driver is a node on another machine.
"""

import ctypes
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import treadle

treadle.install_as_ray()
import ray.data

from faultkit import Fleet

CLONE_NEWNS = 0x20000


def unless_refused(step, right):
    try:
        return step()
    except (ValueError, treadle.exceptions.UnsupportedError):
        return right


def write():
    ray.data.range(100, override_num_blocks=1).write_parquet(f"local://{folder}/out")
    return len(list(Path(folder).glob("out/*.parquet")))


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, Fleet(networked=True, cpus=2) as fleet:
    Path(folder, "rates.csv").write_text("rate\n1\n")  # The node's machine has an old copy.
    [node] = fleet.start()
    if "--control" not in sys.argv:
        if ctypes.CDLL(None).unshare(CLONE_NEWNS):
            print("set-up: cannot make a mount namespace")
            sys.exit(2)
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", folder], check=True)
    Path(folder, "rates.csv").write_text("rate\n2\n")
    os.environ.update(fleet.remote_environment())
    ray.init(node.address)
    rate = unless_refused(lambda: ray.data.read_csv(f"local://{folder}/rates.csv").take_all()[0]["rate"], 2)
    files = unless_refused(write, 1)
    ray.shutdown()

is_wrong = (rate, files) != (2, 1)
print(
    f"{'BUG' if is_wrong else 'ok'}: the driver's file has rate 2, and was read as {rate}; its write left {files} of 1 files on its disk"
)
sys.exit(int(is_wrong))
