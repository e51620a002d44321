# venv: .venv-ray
"""Four blocks of 24 MB are grouped on one node with two CPUs. The key is int64 in two blocks and double in two, as when pandas or a CSV
reader has met a missing value in only some files. There are three keys, and 200 partitions.

Right: three groups of 2,000,000 rows, as on Ray 2.61 (`--ray`). Treadle gave each key twice, with half its count, and no error.
`--control` has small blocks with the same types.

Cause: a node's batch of 32 MiB or more was cut into several maps. Data promotes the blocks of one map to one type before it
hashes them, and hashes 1 and 1.0 apart.
"""

import logging
import sys
import traceback

import numpy as np
import pyarrow as pa

CONTROL, ON_RAY = "--control" in sys.argv, "--ray" in sys.argv
if not ON_RAY:
    import treadle

    treadle.install_as_ray()
import ray
import ray.data

ROWS = 1_500 if CONTROL else 1_500_000
OK = "each key has one group"


def main():
    ray.init(num_cpus=2, **({"include_dashboard": False, "_node_ip_address": "127.0.0.1"} if ON_RAY else {}))
    logging.getLogger("ray.data").setLevel(logging.CRITICAL)
    rows = np.arange(ROWS)
    blocks = [pa.table({"shop": (rows % 3 + 1).astype(it), "cents": rows}) for it in (int, int, float, float)]
    groups = ray.data.from_arrow(blocks).groupby("shop", num_partitions=200).count().take_all()
    found = sorted((it["shop"], it["count()"]) for it in groups)
    return found != [(shop, 4 * ROWS // 3) for shop in (1, 2, 3)] and f"the groups are {found}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
