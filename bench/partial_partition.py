"""Measures what a partition between two machines costs the programs that have to cross it.

    python bench/partial_partition.py --address HOST:PORT --reader HOST --holder HOST --seconds 60

The driver must be on a third machine. Once this prints "ready", partition the reader's machine from the holder's, for
example with a firewall rule. Processes on the reader's machine keep reading objects whose only copy is on the holder's,
and keep calling an actor there. For each kind of request, a line of JSON gives the median time, every request that took
more than a second, and the errors.
"""

import argparse
import json
import statistics
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import treadle
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

SMALL_BYTES, LARGE_BYTES = 200 << 10, 4 << 20
SMALL_EVERY_S, LARGE_EVERY_S = 0.25, 10
OBJECTS_IN_A_LARGE_READ = 8


@treadle.remote(num_cpus=0)
class Holder:
    def make(self, size: int) -> bytes:
        return bytes(size)


@treadle.remote(num_cpus=0)
class Reader:
    def get_each(self, batches: list[list[Any]], every_s: float, seconds: float) -> dict[str, Any]:
        """Each batch is read once, so no read is answered from a cache."""
        return repeat(lambda: treadle.get(batches.pop()), every_s, seconds)

    def call(self, holder: Any, every_s: float, seconds: float) -> dict[str, Any]:
        return repeat(lambda: treadle.get(holder.make.remote(1)), every_s, seconds)


def repeat(request: Callable[[], object], every_s: float, seconds: float) -> dict[str, Any]:
    began = time.monotonic()
    times: list[tuple[float, float]] = []
    errors: Counter[str] = Counter()
    while (asked := time.monotonic()) - began < seconds:
        try:
            request()
        except treadle.exceptions.RayError as error:
            errors[type(error).__name__] += 1
        times.append((asked - began, time.monotonic() - asked))
        time.sleep(every_s)
    return {
        "requests": len(times),
        "median_ms": round(1000 * statistics.median(took for _, took in times), 1),
        "slow": [{"at_s": round(at, 1), "took_s": round(took, 2)} for at, took in times if took > 1],
        "errors": errors,
        "ms": [round(1000 * took) for _, took in times] if every_s > 1 else None,
    }


def on(host: str) -> NodeAffinitySchedulingStrategy:
    node = next(node for node in treadle.nodes() if node["NodeManagerAddress"] == host)
    return NodeAffinitySchedulingStrategy(node["NodeID"], soft=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in ("--address", "--reader", "--holder"):
        parser.add_argument(name, required=True)
    parser.add_argument("--seconds", type=float, default=60)
    args = parser.parse_args()
    treadle.init(address=args.address)

    holder = Holder.options(scheduling_strategy=on(args.holder), copies=1).remote()

    def batches(size: int, count: int, every_s: float) -> list[list[Any]]:
        made = [[holder.make.remote(size) for _ in range(count)] for _ in range(int(args.seconds / every_s) + 1)]
        refs = [ref for batch in made for ref in batch]
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        return made

    small, large = batches(SMALL_BYTES, 1, SMALL_EVERY_S), batches(LARGE_BYTES, OBJECTS_IN_A_LARGE_READ, LARGE_EVERY_S)
    readers = [Reader.options(scheduling_strategy=on(args.reader)).remote() for _ in range(3)]
    print("ready", flush=True)
    reports = {
        "get of 200 KiB": readers[0].get_each.remote(small, SMALL_EVERY_S, args.seconds),
        "get of 32 MiB": readers[1].get_each.remote(large, LARGE_EVERY_S, args.seconds),
        "actor call": readers[2].call.remote(holder, SMALL_EVERY_S, args.seconds),
    }
    for kind, report in reports.items():
        print(json.dumps({"kind": kind} | treadle.get(report)), flush=True)


if __name__ == "__main__":
    main()
