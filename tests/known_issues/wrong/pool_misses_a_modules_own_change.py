"""A pool's process lacks what a module's function had set in the driver. With `--control`, the initializer sets it."""

import importlib
import os
import sys
import tempfile
from pathlib import Path

import treadle
from treadle.util.multiprocessing import Pool

IS_CONTROL = "--control" in sys.argv


def start():
    if IS_CONTROL:
        settings.load()


def read():
    return settings.RATE


with tempfile.TemporaryDirectory() as folder:
    Path(folder, "settings.py").write_text("RATE = 1\ndef load():\n    global RATE\n    RATE = 2\n")
    sys.path.append(folder)
    os.environ["PYTHONPATH"] = folder
    settings = importlib.import_module("settings")
    settings.load()
    with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1, start) as pool:
        found = pool.apply(read)
if found != 2:
    print(f"BUG: the process read {found}, where a fork reads 2")
    sys.exit(1)
print("ok: the process read what a fork does")
