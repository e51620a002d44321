"""Times several shuffles at once on this machine's nodes, and checks every answer.

    python bench/sharing.py equal        ten equal jobs that start together, on one cluster of 100 nodes
    python bench/sharing.py separate     the same jobs, each on a cluster of ten nodes of its own
    python bench/sharing.py mixed        twelve jobs of mixed sizes that arrive over a few seconds, on 100 nodes

Prints a line of JSON for each round. The first round on a cluster is cold, and is marked so.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import local
from local import BENCH, TREADLE, output_of

MIXED_SIZES = [1400, 1400, 1000, 1000, 1000, 700, 700, 700, 400, 400, 200, 200]
ARRIVALS_OVER_S = 4
IDLE_BETWEEN_ROUNDS_S = 1
COUNTERS = ["workers_started", "bytes_pushed", "bytes_fetched"]


@dataclass
class Job:
    address: str
    home: str
    size: int
    delay: float
    seed: int

    def command(self, *options: str) -> list[str]:
        return [sys.executable, str(BENCH / "shuffle.py"), f"--size={self.size}", f"--seed={self.seed}", *options]

    def run(self) -> dict:
        time.sleep(self.delay)
        printed = subprocess.check_output(
            self.command(f"--address={self.address}", "--defer-check"), env=environment(self.home)
        )
        return json.loads(printed.splitlines()[-1])

    def check(self, report: dict) -> None:
        expected = json.loads(output_of(*self.command("--runtime=none"))[-1])
        assert report["digest"] == expected["digest"], f"{self} gave a wrong answer"


@contextlib.contextmanager
def cluster(nodes: int, args: argparse.Namespace) -> Iterator[tuple[str, str]]:
    """Yields a cluster's address and state folder. A node's store is the same size however the nodes are grouped."""
    store = f"--object-store-memory={local.fields('/proc/meminfo', 'MemTotal') // 2 // args.nodes}"
    with local.cluster(nodes, store) as address:
        yield address, os.environ["TREADLE_HOME"]


def environment(home: str) -> dict[str, str]:
    return os.environ | {"TREADLE_HOME": home}


def counters(homes: set[str]) -> Counter[str]:
    totals: Counter[str] = Counter()
    for home in homes:
        for node in json.loads(subprocess.check_output([TREADLE, "status", "--json"], env=environment(home)))["nodes"]:
            totals.update({name: node["usage"]["counters"][name] for name in COUNTERS})
    return totals


def play(jobs: list[Job]) -> tuple[list[dict], dict]:
    homes = {job.home for job in jobs}
    before = counters(homes)
    with ThreadPoolExecutor(len(jobs)) as pool:
        reports = list(pool.map(Job.run, jobs))
    grown = counters(homes) - before
    seconds = [report["wall_s"] for report in reports]
    return reports, {
        "slowest_s": max(seconds),
        "mean_s": round(statistics.mean(seconds), 2),
        "fastest_s": min(seconds),
        "workers_started": grown["workers_started"],
        "fetched_over_pushed": round(grown["bytes_fetched"] / max(1, grown["bytes_pushed"]), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("traffic", choices=["equal", "separate", "mixed"])
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=10)
    parser.add_argument("--size", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=4)
    args = parser.parse_args()

    played = []
    with contextlib.ExitStack() as stack:
        if args.traffic == "separate":
            addresses = [stack.enter_context(cluster(args.nodes // args.jobs, args)) for _ in range(args.jobs)]
        else:
            addresses = [stack.enter_context(cluster(args.nodes, args))] * max(args.jobs, len(MIXED_SIZES))
        for nth in range(args.rounds):
            if args.traffic == "mixed":
                plan = [(size, random.uniform(0, ARRIVALS_OVER_S)) for size in MIXED_SIZES]
            else:
                plan = [(args.size, 0.0)] * args.jobs
            jobs = [Job(*addresses[place], *entry, random.randrange(2**32)) for place, entry in enumerate(plan)]
            reports, figures = play(jobs)
            played += zip(jobs, reports, strict=True)
            print(json.dumps({"traffic": args.traffic, "cold": nth == 0} | figures), flush=True)
            time.sleep(IDLE_BETWEEN_ROUNDS_S)
    for job, report in played:
        job.check(report)


if __name__ == "__main__":
    main()
