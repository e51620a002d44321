"""Times the main job with tables as its pieces, in each of its settings, against its limits.

    python bench/table_job.py                    every setting, three times, on 32 local nodes
    python bench/table_job.py polars --runs 1    one of them, once

Prints a line of JSON for each setting. Every run has a fresh seed and a new driver, so its workers start anew too. A
limit is a multiple of the floor, and applies to the median.
"""

import argparse
import json
import statistics
import sys

from local import BENCH, output_of
from main_job import cluster

# Each setting's program, its options and its limit.
SETTINGS = {
    "arrow": ("tables.py", [], 2.6),
    "by_hand": ("tables_by_hand.py", [], None),
    "take": ("tables.py", ["--cut", "take"], 2),
    "polars": ("tables.py", ["--frames", "polars"], 2.7),
    "pandas": ("tables.py", ["--frames", "pandas", "--size", "1000"], 1.5),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("settings", nargs="*", default=list(SETTINGS), help=", ".join(SETTINGS))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=32)
    args = parser.parse_args()
    with cluster(args.nodes) as nodes:
        for name in args.settings:
            program, options, limit = SETTINGS[name]
            runs = []
            for _ in range(args.runs):
                lines = output_of(sys.executable, BENCH / program, "--address", nodes.address, *options)
                runs.append(json.loads(lines[-1]))
                nodes.await_idle()
            figures = {key: [run[key] for run in runs] for key in ("wall_s", "floor_s", "times_floor")}
            met = limit and statistics.median(figures["times_floor"]) <= limit
            print(json.dumps({"setting": name, **figures, "limit": limit, "met": met}), flush=True)


if __name__ == "__main__":
    main()
