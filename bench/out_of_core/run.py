"""Times jobs whose data does not fit in memory, and counts what they cost the disk. It needs root.

    python bench/out_of_core/run.py                         every case
    python bench/out_of_core/run.py 2KiB tall --cloud-disk  some, on a volume of 3,000 operations and 125 MB a second
    python bench/out_of_core/run.py sort --runtime ray      the same job on Ray

Out of core means 7.6 GiB of data, four nodes of one CPU, and 4 GiB for all of them. A case's floor is the greater of
the same job in memory and the disk's own time for three times the data. Each run has a fresh seed and a new cluster,
and prints a line of JSON. The machine's own disk counts every program's reads, so keep it quiet.
"""

import argparse
import json
import random
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import Any

import rig
from jobs import Shuffle, Sort
from rig import GIB, Shape
from volume import CLOUD_BYTES_A_SECOND, seconds_to_store_twice_and_read_once

KIB = 1 << 10
OUT_OF_CORE = Shape(store=384 << 20)
IN_MEMORY = Shape(memory=64 * GIB, store=12 * GIB)
CASES: dict[str, tuple[Shuffle | Sort, Shape]] = {
    "2KiB": (Shuffle(2000, 2000, 2 * KIB, 0), OUT_OF_CORE),
    "32KiB": (Shuffle(500, 500, 32 * KIB, 0), OUT_OF_CORE),
    "1MiB": (Shuffle(88, 88, 1024 * KIB, 0), OUT_OF_CORE),
    "tall": (Shuffle(20_000, 200, 2 * KIB, 0), OUT_OF_CORE),
    "ragged": (Shuffle(2000, 2000, 2 * KIB, 0, reader="ragged"), OUT_OF_CORE),
    "batches": (Shuffle(2000, 2000, 2 * KIB, 0, reader="batches"), OUT_OF_CORE),
    "stream": (Shuffle(2000, 2000, 2 * KIB, 0, reader="stream"), OUT_OF_CORE),
    # The stores are small, but the kernel's cache has room for all that they spill.
    "cached": (Shuffle(4000, 4000, 64, 0), replace(IN_MEMORY, store=64 << 20)),
    "chain": (Shuffle(400, 400, 32 * KIB, 0, stages=3), OUT_OF_CORE),
    "sort": (Sort(200, 200, 200 * KIB, 0), OUT_OF_CORE),
}


def measure(job: Shuffle | Sort, runtime: str, shape: Shape, under: Path) -> dict[str, Any]:
    with rig.start(runtime, shape, under) as cluster:
        ray = cluster.runtime
        warm_up = ray.remote(lambda: (job.random_words(0, 1), time.sleep(0.2)))
        ray.get([warm_up.remote() for _ in range(shape.nodes)])
        with cluster.measuring() as figures:
            results = job.run(ray)
    return figures | {"correct": job.is_right(results)}


def report(job: Shuffle | Sort, shape: Shape, args: argparse.Namespace) -> dict[str, Any]:
    found = measure(job, args.runtime, replace(shape, is_cloud_disk=args.cloud_disk), args.dir)
    for name in ("disk_read", "nodes_read", "disk_written", "peak_disk_bytes", "pushed_bytes", "fetched_bytes"):
        found[f"{name.removesuffix('_bytes')}_over_data"] = found.pop(name, 0) / job.data_bytes
    found["mean_read_kib"] = found["disk_read_over_data"] * job.data_bytes / max(found["disk_reads"], 1) / KIB
    if not args.no_floor:
        in_memory = measure(job, args.runtime, IN_MEMORY, args.dir)
        on_cloud = 3 * job.data_bytes / CLOUD_BYTES_A_SECOND
        disk_s = on_cloud if args.cloud_disk else seconds_to_store_twice_and_read_once(args.dir, job.data_bytes)
        found |= {"in_memory_s": in_memory["seconds"], "disk_s": disk_s}
        found["times_floor"] = found["seconds"] / max(in_memory["seconds"], disk_s)
        found["correct"] &= in_memory["correct"]
    return {name: round(value, 2) if isinstance(value, float) else value for name, value in found.items()}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(CASES)}")
    parser.add_argument("--runtime", choices=["treadle", "ray"], default="treadle")
    parser.add_argument("--cloud-disk", action="store_true")
    parser.add_argument("--dir", type=Path, default=Path(tempfile.gettempdir()), help="where the nodes spill")
    parser.add_argument("--size", type=int, help="the number of maps and of reduces, for the same data in other pieces")
    parser.add_argument("--scale", type=float, default=1, help="of each piece, for a quick try")
    parser.add_argument("--shrink", type=int, default=1, help="divides the maps and the memory, for the same pieces")
    parser.add_argument("--no-floor", action="store_true")
    args = parser.parse_args()
    if unknown := set(args.cases) - CASES.keys():
        parser.error(f"there is no case called {unknown.pop()}")
    are_right = []
    for name in args.cases or CASES:
        job, shape = CASES[name]
        maps, reduces = (args.size, args.size) if args.size else (job.maps, job.reduces)
        piece_bytes = int(job.data_bytes * args.scale / maps / reduces) // 8 * 8
        shape = replace(shape, memory=shape.memory // args.shrink, store=shape.store // args.shrink)
        job = replace(
            job, maps=maps // args.shrink, reduces=reduces, piece_bytes=piece_bytes, seed=random.randrange(2**32)
        )
        found = report(job, shape, args)
        print(json.dumps({"case": name, "runtime": args.runtime, **vars(job), **found}), flush=True)
        are_right.append(found["correct"])
    return int(not all(are_right))


if __name__ == "__main__":
    sys.exit(main())
