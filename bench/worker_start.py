"""Measures what new workers cost when their tasks use pyarrow and pandas.

    python bench/worker_start.py [--cpus 32] [--jobs 4]

Several jobs run one after another on one node, and each needs a new worker for every CPU. The first job finds the node
as it was started. The last line is the result, as JSON: the seconds that the first job and the median later job took,
the CPU seconds of the node's Python processes for each job, and their proportional memory during the last.
"""

import argparse
import json
import statistics
import time

import pandas as pd
import psutil
import pyarrow as pa

import treadle
from treadle.cluster_utils import Cluster


@treadle.remote(num_cpus=1)
class Summer:
    def total(self, count: int) -> int:
        return int(pd.Series(pa.array(range(count))).sum())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cpus", type=int, default=psutil.cpu_count())
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    cluster, seconds = Cluster(), []
    try:
        node = psutil.Process(cluster.add_node(num_cpus=options.cpus).pid)
        for _ in range(options.jobs):
            with treadle.init(cluster.address):
                started = time.perf_counter()
                actors = [Summer.remote() for _ in range(options.cpus)]
                totals = treadle.get([actor.total.remote(count) for count, actor in enumerate(actors, 1)])
                seconds.append(time.perf_counter() - started)
                assert totals == [sum(range(count)) for count in range(1, options.cpus + 1)]
                memory = sum(process.memory_full_info().pss for process in node.children(recursive=True))
            while any(zygote.children() for zygote in node.children()):  # A zygote's CPU time includes reaped workers.
                time.sleep(0.05)
        cpu_seconds = sum(sum(zygote.cpu_times()[:4]) for zygote in node.children())
    finally:
        cluster.shutdown()
    figures = {"first_s": seconds[0], "later_s": statistics.median(seconds[1:]), "cpu_s": cpu_seconds / options.jobs}
    print(json.dumps({name: round(figure, 3) for name, figure in figures.items()} | {"memory_mib": memory >> 20}))


if __name__ == "__main__":
    main()
