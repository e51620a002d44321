"""A script's function counts its calls in a mutable default argument. A standard pool's process keeps that count from
chunk to chunk. With `--control` all the calls are in one chunk.
"""

import sys

from support.fleets import connected_fleet
from treadle.util.multiprocessing import Pool


def count(item, seen=[]):  # noqa: B006
    seen.append(item)
    return len(seen)


with connected_fleet(1), Pool(1) as pool:
    counts = pool.map(count, range(3), 3 if "--control" in sys.argv else 1)
is_right = counts == [1, 2, 3]
print("ok: the list was kept" if is_right else f"BUG: the counts are {counts}")
sys.exit(int(not is_right))
