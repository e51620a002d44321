"""An initializer fills its argument, which is also a global. The method of an item reads that global, and sees it unfilled.
With `--control` the standard pool runs the same program.
"""

import multiprocessing
import sys

import treadle
from treadle.util.multiprocessing import Pool

SETTINGS = {}


class Job:
    def run(self):
        return SETTINGS.get("rate")


def load(settings):
    settings["rate"] = 2


def run(job):
    return job.run(), SETTINGS.get("rate")


if "--control" in sys.argv:
    Pool = multiprocessing.Pool
else:
    treadle.init(num_cpus=1)
with Pool(1, load, [SETTINGS]) as pool:
    (found,) = pool.map(run, [Job()])
print("ok: both saw the rate" if found == (2, 2) else f"BUG: {found}, and not (2, 2)")
sys.exit(int(found != (2, 2)))
