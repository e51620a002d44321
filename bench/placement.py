"""Measures how well tasks are placed on 32 nodes of one CPU: alone, with one slow node, and with 40 jobs at once.

    python placement.py

Tasks of uneven length use the CPU for a known time, so each figure is given as a multiple of the time that they would
take if no slot were ever idle. Every answer is checked. The last line printed is the result, as JSON.
"""

import json
import math
import multiprocessing
import random
import time

from throttle import SPEED, slowed

import treadle
from treadle.cluster_utils import Cluster

NODES, JOBS = 32, 40


@treadle.remote
def compute(number: int, seconds: float) -> int:
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass
    return number + 1


def run_batch(count: int, mean_s: float) -> float:
    """Returns the seconds of work that were done."""
    lengths = [random.lognormvariate(0, 0.5) * mean_s / math.exp(0.125) for _ in range(count)]
    assert treadle.get([compute.remote(*each) for each in enumerate(lengths)]) == list(range(1, count + 1))
    return sum(lengths)


def times_ideal(stages: int, count: int, mean_s: float, slots: float) -> float:
    started = time.perf_counter()
    work = sum(run_batch(count, mean_s) for _ in range(stages))
    return round((time.perf_counter() - started) / (work / slots), 2)


def one_job(slots: float) -> dict[str, float]:
    return {
        "1_ms": times_ideal(1, 30_000, 0.001, slots),
        "50_ms": times_ideal(1, 1200, 0.05, slots),
        "stages_of_10_ms": times_ideal(10, 320, 0.01, slots),
    }


def job(address: str, count: int, mean_s: float, together, reports) -> None:
    treadle.init(address=address)
    run_batch(1, 0)
    together.wait()
    started = time.perf_counter()
    work = run_batch(count, mean_s)
    reports.put((work, time.perf_counter() - started))
    together.wait()
    treadle.shutdown()


def many_jobs(address: str, count: int, mean_s: float) -> dict[str, float]:
    context = multiprocessing.get_context("spawn")
    together, reports = context.Barrier(JOBS, timeout=120), context.Queue()
    drivers = [context.Process(target=job, args=(address, count, mean_s, together, reports)) for _ in range(JOBS)]
    for driver in drivers:
        driver.start()
    work, seconds = zip(*(reports.get(timeout=120) for _ in drivers), strict=True)
    for driver in drivers:
        driver.join()
    ideal = sum(work) / NODES
    return {"first": round(min(seconds) / ideal, 2), "last": round(max(seconds) / ideal, 2)}


def round_trip_us(count: int = 2000) -> int:
    started = time.perf_counter()
    for _ in range(count):
        run_batch(1, 0)
    return round((time.perf_counter() - started) / count * 1e6)


def main() -> None:
    with Cluster() as cluster:
        nodes = [cluster.add_node(num_cpus=1) for _ in range(NODES)]
        cluster.wait_for_nodes()
        cluster.connect()
        run_batch(4 * NODES, 0.05)
        report = {"round_trip_us": round_trip_us(), "alone": one_job(NODES)}
        with slowed(nodes[-1].pid):
            report["slow_node"] = one_job(NODES - 1 + SPEED)
        report["jobs_of_2_ms"] = many_jobs(cluster.address, 1000, 0.002)
        report["jobs_of_50_ms"] = many_jobs(cluster.address, 50, 0.05)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
