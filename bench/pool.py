"""Times `util.multiprocessing.Pool.map` against the other ways to build it: `python bench/pool.py [PROCESSES]`.

The rivals are one task for each chunk, actors that are dealt the chunks in turn (as in Ray), and the standard library's
pool. Each line gives the median seconds of five alternating runs of one workload.
"""

import json
import multiprocessing
import random
import statistics
import sys
import time

import treadle
from treadle.util.multiprocessing import Pool


def work(seconds):
    if seconds:
        time.sleep(seconds)
    return seconds


def run_chunk(function, chunk):
    return [function(item) for item in chunk]


@treadle.remote(num_cpus=0)
class Runner:
    def run(self, function, chunk):
        return run_chunk(function, chunk)


def map_with(submitters):
    def map_chunks(function, items, size):
        function, starts = treadle.put(function), range(0, len(items), size)
        refs = [submitters[at // size % len(submitters)].remote(function, items[at : at + size]) for at in starts]
        return [result for chunk in treadle.get(refs) for result in chunk]

    return map_chunks


def main(processes):
    uneven = random.Random(1)
    workloads = {
        "200,000 empty calls in 4 chunks for each process": ([0] * 200_000, 50_000 // processes),
        "5,000 empty calls, one to a chunk": ([0] * 5_000, 1),
        "400 calls of 2 ms, one to a chunk": ([0.002] * 400, 1),
        "64 calls of 0 to 0.2 s, one to a chunk": ([uneven.random() ** 4 * 0.2 for _ in range(64)], 1),
    }
    with multiprocessing.Pool(processes) as standard, treadle.init("local", num_cpus=processes), Pool() as pool:
        maps = {
            "pool": pool.map,
            "tasks": map_with([treadle.remote(run_chunk)]),
            "actors_in_turn": map_with([Runner.remote().run for _ in range(processes)]),
            "standard_library": standard.map,
        }
        for workload, (items, size) in workloads.items():
            seconds = {name: [] for name in maps}
            for _ in range(5):
                for name, map_items in maps.items():
                    started = time.perf_counter()
                    assert map_items(work, items, size) == items
                    seconds[name].append(time.perf_counter() - started)
            medians = {name: round(statistics.median(runs), 3) for name, runs in seconds.items()}
            print(json.dumps({"workload": workload, **medians}), flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 8)
