"""Times how long a second life takes to adopt the maps of a shuffle whose driver was killed.

python adoption.py [--size 10000] [--nodes 4]
"""

import argparse
import json
import multiprocessing
import os
import signal
import time

import treadle
from treadle.cluster_utils import Cluster


def live(address: str, size: int, is_first: bool) -> None:
    started, cpu_started = time.perf_counter(), time.process_time()
    treadle.init(address, resume="adoption")
    cut = treadle.remote(num_returns=size, resume=True)(lambda _row: [None] * size)
    rows = [cut.remote(row) for row in range(size)]
    treadle.wait([row[0] for row in rows], num_returns=size, fetch_local=False)
    figures = {"wall_s": time.perf_counter() - started, "driver_cpu_s": time.process_time() - cpu_started}
    adopted = sum("was adopted" in treadle.why(row[0]) for row in rows)
    assert treadle.get([row[-1] for row in rows]) == [None] * size
    print(json.dumps({"adopted": adopted} | {name: round(it, 3) for name, it in figures.items()}), flush=True)
    if is_first:
        os.kill(os.getpid(), signal.SIGKILL)
    treadle.shutdown()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=10_000, help="the number of maps, and of each map's returns")
    parser.add_argument("--nodes", type=int, default=4)
    args = parser.parse_args()
    with Cluster() as cluster:
        for _ in range(args.nodes):
            cluster.add_node(object_store_memory=(1 << 30) + 50 * args.size**2 // args.nodes)
        for is_first in (True, False):
            life = multiprocessing.get_context("spawn").Process(
                target=live, args=(cluster.address, args.size, is_first)
            )
            life.start()
            life.join()


if __name__ == "__main__":
    main()
