"""Loads whose own Python is nearly free, so that their time is that of the links. The last line is JSON.

    python transfers.py pieces MAPS REDUCES BYTES    a shuffle
    python transfers.py objects COUNT MIB            large results, each of which gets a second copy
    python transfers.py trips COUNT BYTES            calls of an actor on another node, one at a time, with answers of that size
"""

import argparse
import json
import statistics
import time

import numpy as np

import treadle
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def pieces(maps: int, reduces: int, size: int) -> dict:
    make = treadle.remote(num_returns=reduces)(lambda nth: [bytes([nth % 256]) * size] * reduces)
    take = treadle.remote(lambda *column: sum(len(piece) + piece[-1] for piece in column))
    rows = [make.remote(nth) for nth in range(maps)]
    sums = treadle.get([take.remote(*column) for column in zip(*rows, strict=True)])
    return {"correct": sums == [sum(size + nth % 256 for nth in range(maps))] * reduces}


def objects(count: int, mib: int) -> dict:
    make = treadle.remote(lambda nth: np.full(mib << 20, nth % 256, np.uint8))
    began, refs = time.perf_counter(), [make.remote(nth) for nth in range(count)]
    treadle.wait(refs, num_returns=count, fetch_local=False)
    seconds = round(time.perf_counter() - began, 3)
    # The driver's node has a copy of each, which it has either made or received.
    return {"wall_s": seconds, "correct": all(treadle.get(ref)[-1] == nth % 256 for nth, ref in enumerate(refs))}


def trips(count: int, size: int) -> dict:
    class Echo:
        def answer(self, nth: int) -> bytes:
            return bytes([nth % 256]) * size

    here = treadle.get_runtime_context().get_node_id()
    other = next(node["NodeID"] for node in treadle.nodes() if node["NodeID"] != here)
    echo = treadle.remote(Echo).options(scheduling_strategy=NodeAffinitySchedulingStrategy(other, soft=False)).remote()
    times, is_correct = [], True
    for nth in range(count):
        began = time.perf_counter()
        is_correct &= treadle.get(echo.answer.remote(nth))[-1] == nth % 256
        times.append(1000 * (time.perf_counter() - began))
    median, p99 = statistics.median(times), statistics.quantiles(times[1:], n=100)[-1]
    return {"correct": is_correct, "median_ms": round(median, 2), "p99_ms": round(p99, 2)}


def main() -> None:
    loads = {load.__name__: load for load in (pieces, objects, trips)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("load", choices=loads)
    parser.add_argument("numbers", type=int, nargs="+")
    parser.add_argument("--address")
    args = parser.parse_args()
    treadle.init(address=args.address)
    start_worker = treadle.remote(lambda: time.sleep(0.2) or int(np.ones(1)[0]))
    treadle.get([start_worker.remote() for _ in range(2 * int(treadle.cluster_resources()["CPU"]))])
    began = time.perf_counter()
    results = loads[args.load](*args.numbers)
    print(json.dumps({"wall_s": round(time.perf_counter() - began, 3), **results}))


if __name__ == "__main__":
    main()
