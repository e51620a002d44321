"""The driver's node is drained while a graph runs that holds a random generator, as a fitted model may. `compute` raises.

Cause: the record of draws is lost with that node, so the driver cannot tell that no task has drawn. With `--control`, the
graph holds no generator.
"""

import sys
import tempfile
import threading
import time
from pathlib import Path

import dask
import numpy as np

import treadle
from support import eventually
from treadle.cluster_utils import Cluster
from treadle.exceptions import UnsupportedError
from treadle.util.dask import enable_dask_on_treadle


def predict(_model, folder):
    Path(folder, "started").touch()
    while not Path(folder, "drained").exists():
        time.sleep(0.05)
    return 1


def drain():
    eventually(Path(folder, "started").exists)
    cluster.remove_node(drivers)
    Path(folder, "drained").touch()


with Cluster() as cluster, tempfile.TemporaryDirectory() as folder:
    drivers, _, _ = (cluster.add_node(num_cpus=it) for it in (0, 1, 1))
    model = None if "--control" in sys.argv else np.random.default_rng(0)
    with treadle.init(drivers.address), enable_dask_on_treadle():
        threading.Thread(target=drain, daemon=True).start()
        try:
            assert dask.delayed(predict)(model, folder).compute() == 1
        except UnsupportedError as error:
            print(f"BUG: {error}")
            sys.exit(1)
print("ok: the graph outlived the drain")
