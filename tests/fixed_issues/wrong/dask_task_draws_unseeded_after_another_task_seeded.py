"""One delayed call seeds a shared generator, and a later one, which depends on it, draws. The draw ignores the seed, in silence.

docs/dataframes.md: tasks that share a generator raise `UnsupportedError`, and otherwise the answer is Dask's own.
`--control` seeds in the task that draws.
"""

import random
import sys

import dask
import numpy as np

import treadle
from faultkit import Fleet
from treadle.exceptions import UnsupportedError
from treadle.util.dask import ray_dask_get

CONTROL = "--control" in sys.argv


def graph(make):
    shared = make(0)

    def set_up(seed):
        if not CONTROL:
            shared.seed(seed)
        return {"seed": seed}

    def sample(settings):
        if CONTROL:
            shared.seed(settings["seed"])
        return shared.random()

    settings = dask.delayed(set_up)(42)
    return dask.delayed(sample)(settings), dask.delayed(str)(settings)


wrong = []
with Fleet() as fleet, treadle.init(fleet.start(1, cpus=2)[0].address):
    for make in (np.random.RandomState, random.Random):
        right = dask.compute(*graph(make), scheduler="threads")
        try:
            if (got := dask.compute(*graph(make), scheduler=ray_dask_get)) != right:
                wrong.append(f"{make.__name__} gave {got[0]}, not {right[0]}")
        except UnsupportedError:
            print("refused")
print(f"BUG: {wrong}" if wrong else "ok: right or refused")
sys.exit(1 if wrong else 0)
