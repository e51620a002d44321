"""Times the repair, or the drain, of one of four nodes whose shuffle has been spilled. It needs root.

    python bench/out_of_core/repair.py --cloud-disk
    python bench/out_of_core/repair.py --cloud-disk --drain --piece-kib 32

A killed node's clock starts with the first copy, so it leaves out the time until the node is given up on.
"""

import argparse
import json
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import rig
from jobs import Shuffle, row_sums
from volume import device_counts

MAP_BYTES = 4 << 20


def wait_until(is_so: Callable[[], bool]) -> None:
    while not is_so():
        time.sleep(0.2)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cloud-disk", action="store_true")
    parser.add_argument("--drain", action="store_true")
    parser.add_argument("--maps", type=int, default=500, help="each makes 4 MiB")
    parser.add_argument("--piece-kib", type=int, default=2)
    parser.add_argument("--dir", type=Path, default=Path(tempfile.gettempdir()), help="where the nodes spill")
    args = parser.parse_args()
    job = Shuffle(args.maps, MAP_BYTES // (args.piece_kib << 10), args.piece_kib << 10, time.time_ns())
    with rig.start(
        "treadle", rig.Shape(memory=1280 << 20, store=128 << 20, is_cloud_disk=args.cloud_disk), args.dir
    ) as cluster:
        ray, fleet = cluster.runtime, cluster.fleet
        assert fleet
        split = ray.remote(num_returns=job.reduces)(lambda index: [row.tobytes() for row in job.words(index)])
        rows = [split.remote(index) for index in range(job.maps)]
        ray.wait([row[0] for row in rows], num_returns=job.maps, fetch_local=False)
        victim = fleet.members[-1]
        if not args.drain:
            fleet.kill(victim)
            pushed = fleet.total("pushed_bytes_total")
            wait_until(lambda: fleet.total("pushed_bytes_total") > pushed)
        before, started = device_counts(cluster.disk), time.perf_counter()
        if args.drain:
            victim.drain()
        else:
            wait_until(lambda: fleet.total("under_replicated_bytes") == 0)
        seconds, counts = time.perf_counter() - started, device_counts(cluster.disk) - before
        correct = all(
            np.array_equal(row_sums(ray.get(rows[it])), job.words(it).sum(1)) for it in range(0, job.maps, 50)
        )
    copied = 2 * job.data_bytes / len(fleet.members)
    figures = {"seconds": seconds, "read_over_copied": counts["read"] / copied, "disk_reads": counts["reads"]}
    print(json.dumps({name: round(figure, 2) for name, figure in figures.items()} | {"correct": correct}))
    return int(not correct)


if __name__ == "__main__":
    sys.exit(main())
