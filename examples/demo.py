"""Starts a few nodes on this machine, runs the shuffle of bench/shuffle.py at a size that fits, and reports on it."""

import json
import math
import os
import subprocess
import sys
from pathlib import Path

from treadle.cluster_utils import Cluster

SHUFFLE = Path(__file__).resolve().parent.parent / "bench" / "shuffle.py"
NODES = 4
FULL_SIZE = 2000
PIECE_BYTES = 2048
# Each piece is stored twice, and the stores should stay far from full.
MEMORY_PER_PIECE = 8 * PIECE_BYTES
PIECES_PER_CORE = 250_000


def size_that_fits(cores: int) -> int:
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    pieces = min(memory // MEMORY_PER_PIECE, cores * PIECES_PER_CORE)
    return min(FULL_SIZE, max(100, math.isqrt(pieces) // 100 * 100))


def main() -> int:
    cores = len(os.sched_getaffinity(0))
    cpus, size = max(1, cores // NODES), size_that_fits(cores)
    with Cluster() as cluster:
        addresses = [cluster.add_node(num_cpus=cpus).address for _ in range(NODES)]
        cluster.wait_for_nodes()
        print(f"Started {NODES} nodes, each with CPU={cpus}: {', '.join(addresses)}")
        print(f"Shuffling between {size:,} maps and {size:,} reduces, then checking without Treadle...", flush=True)
        options = [f"--address={cluster.address}", f"--size={size}", f"--mean-bytes={PIECE_BYTES}"]
        printed = subprocess.run([sys.executable, SHUFFLE, *options], stdout=subprocess.PIPE, text=True).stdout
    if not printed:
        print("The job failed, with the error above.")
        return 1
    report = json.loads(printed.splitlines()[-1])
    print(f"Moved {size**2:,} objects, about {size**2 * PIECE_BYTES / 2**30:.1f} GiB, in {report['wall_s']:.1f} s.")
    print(f"The job's own Python takes {report['floor_s']:.1f} s on these {cores} cores, with no data moved.")
    print(f"The driver peaked at {report['driver_peak_mib']} MiB.")
    print("Every byte was right." if report["correct"] else "THE ANSWER WAS WRONG.", "The nodes have been stopped.")
    return 0 if report["correct"] else 1


if __name__ == "__main__":
    sys.exit(main())
