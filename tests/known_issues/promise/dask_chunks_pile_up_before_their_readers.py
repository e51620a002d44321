# shows: sometimes
"""Each of a graph's 200 chunks has two readers, so it must be stored. Their copies together are 800 MiB, of which under 300
may be stored at once. The first few readers are slow, except with `--control`.
"""

import sys
import time

import dask
import numpy as np

from support import MIB, metrics
from support.fleets import connected_fleet
from treadle.util.dask import enable_dask_on_treadle

DELAY_S = 0 if "--control" in sys.argv else 2


def read(chunk):
    time.sleep(DELAY_S if chunk[0] < 5 else 0)
    return metrics.stored_bytes(urls)


with connected_fleet(3, cpus=2), enable_dask_on_treadle():
    urls = metrics.metrics_urls()
    chunks = [dask.delayed(np.full)(MIB // 4, number) for number in range(200)]
    readings = [dask.delayed(read)(chunk) for chunk in chunks]
    most = max(dask.compute([chunk[0] for chunk in chunks], readings)[1]) // MIB
print(f"{'ok' if most < 300 else 'BUG'}: up to {most:.0f} MiB were stored")
sys.exit(int(most >= 300))
