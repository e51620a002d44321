"""A machine dies in silence (it is frozen for good) while its Dask task holds a `SerializableLock`. `compute` raises a transient
`OwnerDiedError`, and computing again does not finish either, long after the node was given up on.

Promise: docs/dataframes.md, "A node can die without failing the computation", and "after that error you can compute again".

Cause: `_JobLock._try_to_hold` in python/treadle/_dask/locks.py needs the name of an actor that the silent
worker has created. `--control` kills the node, so that its death is known, and passes. So does a freeze without the lock.
"""

import sys
import tempfile
import threading
import time
from pathlib import Path

import dask
from dask.utils import SerializableLock

import treadle
from faultkit import Fleet
from treadle.util.dask import get

LOCK = SerializableLock()


def work(number, home, sign):
    with LOCK:
        if (node := treadle.get_runtime_context().get_node_id()) != home and not sign.exists():
            sign.write_text(node)
            time.sleep(5)
        time.sleep(0.3)
    return number


def compute(calls):
    while treadle.is_initialized():
        try:
            return outcome.append(dask.compute(*calls, scheduler=get))
        except treadle.exceptions.ObjectLostError as error:  # The documents say to compute again.
            outcome.append(type(error).__name__)
            time.sleep(1)


outcome = []
with tempfile.TemporaryDirectory() as folder, Fleet() as fleet:
    nodes, sign = fleet.start(3), Path(folder, "holder")
    with treadle.init(nodes[0].address):
        home = treadle.get_runtime_context().get_node_id()
        calls = [dask.delayed(work)(number, home, sign) for number in range(12)]
        (thread := threading.Thread(target=compute, args=[calls], daemon=True)).start()
        while not sign.exists():
            time.sleep(0.05)
        time.sleep(1)
        [listed] = [it for it in treadle.nodes() if it["NodeID"] == sign.read_text()]
        [holder] = [it for it in nodes[1:] if it.address.rpartition(":")[2] in str(listed.values())]
        fleet.kill(holder) if "--control" in sys.argv else holder.freeze()
        thread.join(50)
        seen = list(outcome)
if seen[-1:] != [tuple(range(12))]:
    print(f"BUG: 50 s after the holder's machine went silent, the computation has given {seen or 'nothing'}")
    sys.exit(1)
print("ok: the computation outlived the lock's holder")
