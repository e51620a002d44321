"""Each Dask task draws from a generator of its own, which another task has made. A machine dies in silence (it is frozen for good).
`compute` may raise a transient error, but computing again must finish.

Promise: docs/dataframes.md, "A node can die without failing the computation", and "after that error you can compute again".

`--control` passes seeds instead, with the same fault, and passes.
"""

import contextlib
import sys
import tempfile
import threading
import time
from pathlib import Path

import dask
import numpy as np

import treadle
from faultkit import Fleet
from treadle.util.dask import get

CONTROL = "--control" in sys.argv


def make(number):
    return number if CONTROL else np.random.default_rng(number)


def draw(number, generator, home, sign):
    while treadle.get_runtime_context().get_node_id() == home and not sign.exists():
        time.sleep(0.05)  # The first task that draws is to be on another node.
    time.sleep(0.5)
    np.random.default_rng(generator).random()
    with contextlib.suppress(FileExistsError), sign.open("x") as file:
        file.write(treadle.get_runtime_context().get_node_id())
        return number
    time.sleep(2)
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
        made = [dask.delayed(make)(number) for number in range(12)]
        # A second reader keeps the two tasks from being fused.
        calls = [
            dask.delayed(lambda it, _: it)(dask.delayed(draw)(at, it, home, sign), it) for at, it in enumerate(made)
        ]
        (thread := threading.Thread(target=compute, args=[calls], daemon=True)).start()
        while not sign.exists():
            time.sleep(0.05)
        time.sleep(1)
        [listed] = [it for it in treadle.nodes() if it["NodeID"] == sign.read_text()]
        [holder] = [it for it in nodes[1:] if it.address.rpartition(":")[2] in str(listed.values())]
        holder.freeze()
        thread.join(90)
        seen = list(outcome)
if seen[-1:] != [tuple(range(12))]:
    print(f"BUG: 90 s after a machine went silent, the computation has given {seen or 'nothing'}")
    sys.exit(1)
print("ok: the computation outlived the machine")
